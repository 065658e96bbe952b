#pragma once

#include "protocol/key_check.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// Returns KeyLoader::get_stale_reason() and the id of the configured key. Every gateway thread answers it.
inline constexpr RpcMethod<pb::CheckKeysRequest, pb::CheckKeysResponse> kCheckKeys{402, RpcLane::kBulk};
inline constexpr Duration kKeyCheckTimeout = 2s;

// Returns the node's copy of the log, or an empty message if that has `known_position`. Gateway threads and controllers
// answer it without etcd. It needs Feature::kPeerRevocations.
inline constexpr RpcMethod<pb::ReadKeyLogRequest, pb::KeyLog> kReadKeyLog{403};
inline constexpr Duration kReadKeyLogTimeout = 5s;
inline constexpr Duration kKeyPollInterval = 500ms;

}  // namespace zonestore
