#include "gateway/webhook_registry.h"

#include <algorithm>

#include "protocol/events.h"
#include "protocol/webhook_methods.h"

namespace zonestore {
namespace {

constexpr const char* kRecordName = "webhooks";
constexpr size_t kMaxListBytes = size_t{32} << 10;

}  // namespace

void WebhookRegistry::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kAddWebhook,
                              [this](pb::AddWebhookRequest request) { return add_webhook(std::move(request)); });
  dispatcher.register_handler(kListWebhooks, [this](const pb::ListWebhooksRequest&) { return list_webhooks(); });
  dispatcher.register_handler(
      kRemoveWebhook, [this](const pb::RemoveWebhookRequest& request) { return remove_webhook(request.name()); });
}

Task<Result<WebhookRegistry::StoredList>> WebhookRegistry::read_list() {
  ZS_CO_TRY(check_feature_enabled(records_.get_cluster_version(), Feature::kEvents));
  ZS_CO_ASSIGN(const RecordValue value, co_await records_.read_value(kRecordName));
  StoredList stored{.version = value.version};
  if (!stored.list.ParseFromString(value.bytes))
    co_return make_error(ErrorCode::kCorruption, "record={} on the drives is malformed", kRecordName);
  co_return stored;
}

Task<Result<void>> WebhookRegistry::modify_list(std::function<Result<void>(pb::WebhookList&)> modify) {
  while (true) {
    ZS_CO_ASSIGN(StoredList stored, co_await read_list());
    ZS_CO_TRY(modify(stored.list));
    std::string bytes = stored.list.SerializeAsString();
    if (bytes.size() > kMaxListBytes) {
      co_return make_error(ErrorCode::kTooLarge,
                           "the webhooks and their certificates would have {} bytes together; the limit is {}",
                           bytes.size(), kMaxListBytes);
    }
    Result<void> result = co_await records_.replace_value(kRecordName, stored.version, std::move(bytes));
    if (!has_error(result, ErrorCode::kConflict)) co_return result;
  }
}

Task<Result<pb::WebhookList>> WebhookRegistry::list_webhooks() {
  ZS_CO_ASSIGN(StoredList stored, co_await read_list());
  co_return std::move(stored.list);
}

Task<Result<pb::Webhook>> WebhookRegistry::add_webhook(pb::AddWebhookRequest request) {
  pb::Webhook& added = *request.mutable_webhook();
  ZS_CO_TRY(co_await modify_list([&](pb::WebhookList& list) -> Result<void> {
    auto& webhooks = *list.mutable_webhooks();
    const auto existing = std::ranges::find(webhooks, added.name(), &pb::Webhook::name);
    if (existing == webhooks.end()) {
      *webhooks.Add() = added;
      std::ranges::sort(webhooks, {}, &pb::Webhook::name);
      return {};
    }
    if (!request.replaces_webhook() && existing->SerializeAsString() != added.SerializeAsString())
      return make_error(ErrorCode::kAlreadyExists, "webhook={} already exists; --replace changes it", added.name());
    if (request.keeps_secret()) added.set_secret(existing->secret());
    *existing = added;
    return {};
  }));
  co_return added;
}

Task<Result<pb::RemoveWebhookResponse>> WebhookRegistry::remove_webhook(std::string name) {
  ZS_CO_ASSIGN(const BucketCatalog::BucketList buckets, co_await catalog_.load_all_buckets());
  for (const BucketCatalog::BucketPointer& bucket : buckets) {
    if (!uses_webhook(bucket->settings().events(), name)) continue;
    co_return make_error(ErrorCode::kPermissionDenied,
                         "bucket={} sends events to webhook={}; change its notification configuration first",
                         bucket->name(), name);
  }
  ZS_CO_TRY(co_await modify_list([&](pb::WebhookList& list) -> Result<void> {
    auto& webhooks = *list.mutable_webhooks();
    const auto existing = std::ranges::find(webhooks, name, &pb::Webhook::name);
    if (existing != webhooks.end()) webhooks.erase(existing);
    return {};
  }));
  co_return {};
}

Task<Result<void>> WebhookRegistry::check_rules(const pb::EventSettings& settings) {
  if (settings.rules().empty()) co_return {};
  ZS_CO_ASSIGN(const pb::WebhookList list, co_await list_webhooks());
  for (const pb::NotificationRule& rule : settings.rules()) {
    if (std::ranges::count(list.webhooks(), rule.webhook(), &pb::Webhook::name) > 0) continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "webhook={} does not exist; an administrator adds it with `zonestore webhook add`",
                         rule.webhook());
  }
  co_return {};
}

}  // namespace zonestore
