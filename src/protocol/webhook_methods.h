#pragma once

#include "protocol/webhook.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// Returns the stored webhook.
inline constexpr RpcMethod<pb::AddWebhookRequest, pb::Webhook> kAddWebhook{440, RpcLane::kBulk};
inline constexpr RpcMethod<pb::ListWebhooksRequest, pb::WebhookList> kListWebhooks{441, RpcLane::kBulk};
inline constexpr RpcMethod<pb::RemoveWebhookRequest, pb::RemoveWebhookResponse> kRemoveWebhook{442, RpcLane::kBulk};
// The owner of the key answers it. It needs Feature::kPredecessorBacklogs.
inline constexpr RpcMethod<pb::PollBacklogRequest, pb::PollBacklogResponse> kPollBacklog{443, RpcLane::kBulk};

}  // namespace zonestore
