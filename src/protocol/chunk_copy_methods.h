#pragma once

#include "protocol/chunk_copy.pb.h"
#include "protocol/target_messages.h"
#include "rpc/rpc.h"

namespace zonestore {

inline constexpr RpcMethod<pb::CopyChunksRequest, SpaceResponse> kCopyChunks{140, RpcLane::kAppend};
inline constexpr RpcMethod<pb::StageCopiesRequest, pb::StageCopiesResponse> kStageCopies{280, RpcLane::kBulk};
inline constexpr RpcMethod<pb::WritePieceRequest, pb::WritePieceResponse> kWritePiece{281, RpcLane::kBulk};

}  // namespace zonestore
