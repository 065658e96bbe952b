#pragma once

#include "protocol/key_watch.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

inline constexpr Duration kWatchRenewalInterval = 10s;
inline constexpr Duration kWatchDuration = 25s;

inline constexpr RpcMethod<pb::WatchKeyRequest, pb::WatchKeyResponse> kWatchKey{270, RpcLane::kBulk};
inline constexpr RpcMethod<pb::NotifyChangesRequest, pb::NotifyChangesResponse> kNotifyChanges{271, RpcLane::kBulk};

}  // namespace zonestore
