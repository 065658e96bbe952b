#pragma once

#include "protocol/kept_objects.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

inline constexpr RpcMethod<pb::ListKeptObjectsRequest, pb::ListKeptObjectsResponse> kListKeptObjects{240,
                                                                                                     RpcLane::kBulk};
inline constexpr RpcMethod<pb::RestoreObjectRequest, pb::RestoreObjectResponse> kRestoreObject{241, RpcLane::kBulk};
inline constexpr RpcMethod<pb::PurgeObjectsRequest, pb::PurgeObjectsResponse> kPurgeObjects{242, RpcLane::kBulk};
inline constexpr RpcMethod<pb::SetBucketRequest, pb::SetBucketResponse> kSetBucket{243, RpcLane::kBulk};

}  // namespace zonestore
