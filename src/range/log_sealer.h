#pragma once

#include <vector>

#include "range/range_config.h"
#include "range/recovery_plan.h"
#include "segment/segment_services.h"

namespace zonestore {

// Seals every log segment of `root`, which fences earlier owners, and returns the summaries once they are sure to list
// every committed record. The witness timeouts count from `start_time`.
// Errors: kUnavailable, naming a segment that has no sufficient witness yet.
Task<Result<std::vector<SealedSegment>>> seal_log_segments(SegmentServices& services, const RangeConfig& config,
                                                           pb::RangeRoot root, TimePoint start_time, bool is_retry);

}  // namespace zonestore
