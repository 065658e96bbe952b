#pragma once

#include "protocol/forwarding.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// kNotOwner means that the request did not execute.
inline constexpr RpcMethod<pb::ForwardedRequest, pb::ForwardedResponse> kExecuteRequest{200, RpcLane::kAppend, false};
// From an owner to the sender of a mutation. The stamp has the owner's current time. Errors: kFenced.
inline constexpr RpcMethod<pb::MutationStamp, pb::ConfirmMutationResponse> kConfirmMutation{220, RpcLane::kControl};

}  // namespace zonestore
