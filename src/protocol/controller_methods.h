#pragma once

#include "protocol/coding_policy.pb.h"
#include "protocol/controller.pb.h"
#include "protocol/upgrade.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// A controller that is not the active one answers these with kNotOwner.
inline constexpr RpcMethod<pb::RegisterNodeRequest, pb::RegisterNodeResponse> kRegisterNode{300};
inline constexpr RpcMethod<pb::HeartbeatRequest, pb::HeartbeatResponse> kHeartbeat{301};
inline constexpr RpcMethod<pb::GetClusterStatusRequest, pb::ClusterStatus> kGetClusterStatus{302, RpcLane::kBulk};
inline constexpr RpcMethod<pb::AdministerNodeRequest, pb::AdministerNodeResponse> kAdministerNode{
    303, RpcLane::kControl, false};
inline constexpr RpcMethod<pb::FinalizeUpgradeRequest, pb::FinalizeUpgradeResponse> kFinalizeUpgrade{330};
inline constexpr RpcMethod<pb::SetCodingPolicyRequest, pb::SetCodingPolicyResponse> kSetCodingPolicy{335};
inline constexpr RpcMethod<pb::FetchMapRequest, pb::UpdateMapRequest> kFetchMap{342, RpcLane::kBulk};

// Served by every gateway thread, target and controller.
inline constexpr RpcMethod<pb::ProbeNodeRequest, pb::ProbeNodeResponse> kProbeNode{304};
// The same method on its own connection. LinkMonitor adds a payload, which the reply repeats.
inline constexpr RpcMethod<pb::ProbeNodeRequest, pb::ProbeNodeResponse> kProbeLink{kProbeNode.id, RpcLane::kProbe};
// Served by every gateway thread and target.
inline constexpr RpcMethod<pb::TestLinksRequest, pb::TestLinksResponse> kTestLinks{320};
inline constexpr RpcMethod<pb::RelayCallRequest, pb::RelayCallResponse> kRelayCall{321, RpcLane::kBulk, false};
inline constexpr RpcMethod<pb::UpdateMapRequest, pb::UpdateMapResponse> kUpdateMap{305};
// Served by every gateway thread, for the others of its process.
inline constexpr RpcMethod<pb::CollectHeartbeatRequest, pb::HeartbeatRequest> kCollectHeartbeat{340, RpcLane::kControl,
                                                                                                false};
inline constexpr RpcMethod<pb::ShareResponseRequest, pb::ShareResponseResponse> kShareResponse{341, RpcLane::kControl,
                                                                                               false};
// Version 0.3.0 also calls the methods 306 to 308, and tolerates kNotImplemented.

// The Error::detail of a refused command that lacks only the reports of ranges that are changing their owner.
inline constexpr uint64_t kAwaitsReportsDetail = 1;

}  // namespace zonestore
