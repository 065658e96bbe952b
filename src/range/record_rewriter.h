#pragma once

#include <span>
#include <vector>

#include "range/recovery_plan.h"
#include "segment/segment_allocator.h"

namespace zonestore {

// Copies each record that has rewrite_sources to new log segments, inside the targets, and updates its location.
// The segments are sealed, and are garbage unless the caller lists them in the root.
Task<Result<std::vector<AllocatedSegment>>> rewrite_records(SegmentServices& services, SegmentAllocator& allocator,
                                                            std::span<RecoveredRecord> records);

// Resets the zones written by recoveries of this range that never updated the root, the caller's earlier attempts
// included, so that repeated failures cannot use up a full cluster's reserve.
// Requires: the caller has not yet sent its own root update, and holds no segment that it will list.
Task<> reset_abandoned_rewrites(SegmentServices& services, pb::RangeRoot root);

}  // namespace zonestore
