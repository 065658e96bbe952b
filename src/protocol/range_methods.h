#pragma once

#include "protocol/range.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// The largest payload of one WriteRequest.
inline constexpr size_t kMaxRequestPayloadSize = size_t{1152} * 1024;

inline constexpr RpcMethod<pb::OpenRangeRequest, pb::OpenRangeResponse> kOpenRange{201, RpcLane::kControl};
inline constexpr RpcMethod<pb::CloseRangeRequest, pb::CloseRangeResponse> kCloseRange{202, RpcLane::kControl};
inline constexpr RpcMethod<pb::SampleKeysRequest, pb::SampleKeysResponse> kSampleKeys{203, RpcLane::kControl};
inline constexpr RpcMethod<pb::LocateObjectRequest, pb::ObjectPlacement> kLocateObject{204, RpcLane::kBulk};

}  // namespace zonestore
