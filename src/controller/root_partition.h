#pragma once

#include <span>

#include "protocol/segment.pb.h"

namespace zonestore {

// Returns the closed root that continues the keys of `parents` in `interval`. This one operation is a split, a merge or
// both. Requires: `parents` are closed, adjacent and in key order, and they cover `interval`.
pb::RangeRoot derive_root(std::span<const pb::RangeRoot> parents, const pb::KeyInterval& interval, uint64_t range_id);

}  // namespace zonestore
