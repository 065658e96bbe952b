#pragma once

#include "controller/cluster_state.h"
#include "protocol/coding_policy.h"

namespace zonestore {

// Stores a new policy in etcd and in `state`, from which heartbeat replies distribute it. See
// pb::SetCodingPolicyRequest.
Task<Result<pb::SetCodingPolicyResponse>> set_coding_policy(ClusterState& state,
                                                            CoordinatorTransaction::Comparison term_comparison,
                                                            CodingPolicy policy);

}  // namespace zonestore
