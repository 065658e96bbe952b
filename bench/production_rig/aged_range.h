#pragma once

#include "cluster/node_environment.h"
#include "production_rig/aged_dataset.h"

namespace zonestore::bench {

// Writes the indexes and segment tables that describe the aged zones. See load_ranges().
Task<Result<void>> load_aged_ranges(NodeEnvironment environment, AgedDataset dataset, uint64_t part_index,
                                    uint64_t part_count);

}  // namespace zonestore::bench
