#pragma once

#include <span>

#include "rebuild/range_replay.h"

namespace zonestore {

// Returns the buckets that exist according to `ranges`, in name order, each with a generation that no range has closed.
//
// A bucket with objects is never dropped: if its
// definition is missing or another bucket has its name, it is named "recovered-" and its id.
std::vector<pb::Bucket> select_buckets(std::span<const RebuiltRange> ranges);

// Returns the logged version of the bucket catalog, or 0 if there is none.
uint64_t find_catalog_version(std::span<const RebuiltRange> ranges);

}  // namespace zonestore
