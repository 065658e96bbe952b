#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "protocol/quota.pb.h"

namespace zonestore {

// In an error of survey_ranges(): the missing ranges are counting, so a later call will get further.
inline constexpr uint64_t kCountingDetail = 1;

// Sends `request` to the owners of the keys with its prefix, once per thread and attempt. Returns answers that cover
// each such key exactly once, although ranges may split, merge and move meanwhile. Errors: kUnavailable.
Task<Result<std::vector<pb::PollQuotaRangesResponse::Range>>> survey_ranges(NodeEnvironment environment,
                                                                            ClusterView& view,
                                                                            pb::PollQuotaRangesRequest request);

}  // namespace zonestore
