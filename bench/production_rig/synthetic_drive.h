#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "production_rig/aged_dataset.h"
#include "runtime/event_loop.h"

// A synthetic drive generates its aged zones, and stores the others compressed in a directory. One extra thread per
// target does both, and applies the timing of a ZNS SSD, so that the target's own threads do only the product's work.
namespace zonestore::bench {

// Opens the drives of one target in `directory`, or creates them empty.
std::vector<std::unique_ptr<ZonedDrive>> open_synthetic_drives(EventLoop& loop, const std::filesystem::path& directory,
                                                               const AgedDataset& dataset, uint32_t target_index);

// Adds the aged zones to those drives. Requires: a target has formatted them, and is not running.
Task<Result<void>> age_synthetic_drives(EventLoop& loop, std::filesystem::path directory, AgedDataset dataset,
                                        uint32_t target_index);

}  // namespace zonestore::bench
