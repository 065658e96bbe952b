#pragma once

#include "protocol/key_check.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// Returns KeyLoader::get_stale_reason() and the id of the configured key. A gateway's first thread answers it.
inline constexpr RpcMethod<pb::CheckKeysRequest, pb::CheckKeysResponse> kCheckKeys{402, RpcLane::kBulk};
inline constexpr Duration kKeyCheckTimeout = 2s;

}  // namespace zonestore
