#pragma once

#include "protocol/statistics.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

inline constexpr RpcMethod<pb::GetGatewayStatisticsRequest, pb::GatewayStatistics> kGetGatewayStatistics{
    400, RpcLane::kBulk};

// Answers kGetGatewayStatistics from the metrics of this process.
void register_statistics_handler(RpcDispatcher& dispatcher);

}  // namespace zonestore
