#include "gateway/webhook_registry.h"

#include <algorithm>

#include "events/webhook_reference.h"
#include "protocol/webhook_methods.h"

namespace zonestore {
namespace {

constexpr const char* kRecordName = "webhooks";
constexpr size_t kMaxListBytes = size_t{32} << 10;

bool is_unresolved(const pb::NotificationRule& rule) { return !rule.webhook().contains(kWebhookIdSeparator); }

}  // namespace

bool has_unresolved_rules(const pb::BucketSettings& settings) {
  return std::ranges::any_of(settings.events().rules(), is_unresolved);
}

Result<void> resolve_rules(const pb::WebhookList& list, pb::BucketSettings& settings) {
  if (!has_unresolved_rules(settings)) return {};
  for (pb::NotificationRule& rule : *settings.mutable_events()->mutable_rules()) {
    const auto webhook = std::ranges::find(list.webhooks(), rule.webhook(), &pb::Webhook::name);
    if (webhook == list.webhooks().end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "webhook={} does not exist; an administrator adds it with `zonestore webhook add`",
                        rule.webhook());
    }
    rule.set_webhook(make_webhook_reference(*webhook));
  }
  return {};
}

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
    if (request.keeps_ca_certificates()) added.set_ca_certificates(existing->ca_certificates());
    added.set_id(existing->id());
    *existing = added;
    return {};
  }));
  co_return added;
}

Task<Result<pb::RemoveWebhookResponse>> WebhookRegistry::remove_webhook(std::string name) {
  ZS_CO_ASSIGN(const BucketCatalog::BucketList buckets, co_await catalog_.load_all_buckets());
  for (const BucketCatalog::BucketPointer& bucket : buckets) {
    const auto names_webhook = [&](const auto& rule) { return get_webhook_name(rule.webhook()) == name; };
    if (std::ranges::none_of(bucket->settings().events().rules(), names_webhook)) continue;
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

}  // namespace zonestore
