#pragma once

#include "protocol/relayed_copy.pb.h"
#include "protocol/target_messages.h"
#include "rpc/rpc.h"

namespace zonestore {

inline constexpr RpcMethod<pb::RelayCopyRequest, SpaceResponse> kRelayCopy{141, RpcLane::kAppend};

}  // namespace zonestore
