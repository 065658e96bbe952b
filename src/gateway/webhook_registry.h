#pragma once

#include <functional>

#include "gateway/bucket_catalog.h"
#include "gateway/system_records.h"
#include "protocol/webhook.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// A client's rule names its webhook, and a stored one refers to it. See kWebhookIdSeparator.
bool has_unresolved_rules(const pb::BucketSettings& settings);
// Errors: kInvalidArgument if a rule names a webhook that does not exist.
Result<void> resolve_rules(const pb::WebhookList& list, pb::BucketSettings& settings);

// Stores the webhooks in one system record, so that they survive the loss of etcd. Every change is idempotent.
// Errors: kNotImplemented before Feature::kEvents.
class WebhookRegistry {
 public:
  WebhookRegistry(RecordStore& records, BucketCatalog& catalog) : records_(records), catalog_(catalog) {}

  void register_handlers(RpcDispatcher& dispatcher);

  Task<Result<pb::WebhookList>> list_webhooks();
  // Requires: the caller has validated the webhook. Errors: kAlreadyExists, kTooLarge.
  Task<Result<pb::Webhook>> add_webhook(pb::AddWebhookRequest request);
  // Succeeds for a missing webhook. Errors: kPermissionDenied if a bucket's rule names it.
  Task<Result<pb::RemoveWebhookResponse>> remove_webhook(std::string name);

 private:
  struct StoredList {
    uint64_t version = 0;
    pb::WebhookList list;
  };

  Task<Result<StoredList>> read_list();
  Task<Result<void>> modify_list(std::function<Result<void>(pb::WebhookList&)> modify);

  RecordStore& records_;
  BucketCatalog& catalog_;
};

}  // namespace zonestore
