#pragma once

#include "protocol/quota.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

inline constexpr RpcMethod<pb::SetQuotaRequest, pb::SetQuotaResponse> kSetQuota{420, RpcLane::kBulk};
inline constexpr RpcMethod<pb::ListQuotasRequest, pb::ListQuotasResponse> kListQuotas{421, RpcLane::kBulk};
inline constexpr RpcMethod<pb::GetUsageRequest, pb::GetUsageResponse> kGetUsage{422, RpcLane::kBulk};
inline constexpr RpcMethod<pb::ReportQuotasRequest, pb::ReportQuotasResponse> kReportQuotas{423, RpcLane::kBulk};
inline constexpr RpcMethod<pb::PollQuotaRangesRequest, pb::PollQuotaRangesResponse> kPollQuotaRanges{424,
                                                                                                     RpcLane::kBulk};

}  // namespace zonestore
