#pragma once

#include "segment/target_monitor.h"

namespace zonestore {

// Returns all pages of a replica's summary as one. `timeout` applies to each page.
Task<Result<pb::ReadSummaryResponse>> fetch_summary(TargetMonitor& targets, pb::ReadSummaryRequest request,
                                                    Duration timeout);

}  // namespace zonestore
