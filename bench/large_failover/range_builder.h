#pragma once

#include "bulk_load/bulk_loader.h"
#include "dataset.h"

namespace zonestore::bench {

// Each range gets its sampled records, its index and its manifest. The result refers to `dataset`.
BulkLoad make_bulk_load(const Dataset& dataset);

}  // namespace zonestore::bench
