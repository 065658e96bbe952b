#include "gateway/webhook_registry.h"

#include <algorithm>

#include "base/probe.h"
#include "events/webhook_reference.h"
#include "protocol/state_token.h"
#include "protocol/webhook_methods.h"

namespace zonestore {
namespace {

constexpr const char* kRecordName = "webhooks";
constexpr size_t kMaxListBytes = size_t{32} << 10;

bool is_unresolved(const pb::NotificationRule& rule) { return !rule.webhook().contains(kWebhookIdSeparator); }

Result<pb::BucketSettings> resolve_rules(const pb::WebhookList& list, pb::BucketSettings settings) {
  for (pb::NotificationRule& rule : *settings.mutable_events()->mutable_rules()) {
    const auto webhook = std::ranges::find(list.webhooks(), rule.webhook(), &pb::Webhook::name);
    if (webhook == list.webhooks().end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "webhook={} does not exist; an administrator adds it with `zonestore webhook add`",
                        rule.webhook());
    }
    rule.set_webhook(make_webhook_reference(*webhook));
  }
  return settings;
}

}  // namespace

bool has_unresolved_rules(const pb::BucketSettings& settings) {
  return std::ranges::any_of(settings.events().rules(), is_unresolved);
}

std::string describe_undecryptable_webhook(std::string_view name) {
  return fmt::format(
      "the secret of webhook={} is stored under another cluster secret: set previous_cluster_secret to that secret on "
      "the gateways, or run `zonestore webhook add --replace --secret-file`",
      name);
}

void WebhookRegistry::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kAddWebhook,
                              [this](pb::AddWebhookRequest request) { return add_webhook(std::move(request)); });
  dispatcher.register_handler(
      kListWebhooks, [this](pb::ListWebhooksRequest request) { return answer_list_request(std::move(request)); });
  dispatcher.register_handler(kRemoveWebhook,
                              [this](pb::RemoveWebhookRequest request) { return remove_webhook(std::move(request)); });
}

bool WebhookRegistry::encrypts_secrets() const {
  return cipher_.encrypt_secret &&
         is_feature_enabled(records_.get_cluster_version(), Feature::kEncryptedWebhookSecrets);
}

size_t WebhookRegistry::compute_max_stored_size(const pb::WebhookList& list) const {
  if (!encrypts_secrets()) return list.ByteSizeLong();
  pb::WebhookList largest = list;
  for (pb::Webhook& webhook : *largest.mutable_webhooks()) {
    if (webhook.secret().empty()) continue;
    const std::string ciphertext(WebhookCipher::get_max_ciphertext_size(webhook.secret().size()), '=');
    webhook.clear_secret();
    webhook.clear_encrypted_secrets();
    for (size_t index = 0; index < WebhookCipher::kMaxCiphertextCount; ++index)
      webhook.add_encrypted_secrets(ciphertext);
  }
  return largest.ByteSizeLong();
}

// A list of release 0.4.0 may be too large to encrypt, until some of its webhooks are removed.
std::string WebhookRegistry::encode_list(pb::WebhookList list) const {
  const bool encrypts = encrypts_secrets() && compute_max_stored_size(list) <= kMaxListBytes;
  for (pb::Webhook& webhook : *list.mutable_webhooks()) {
    if (webhook.secret().empty()) continue;
    if (encrypts) {
      const std::vector<std::string> ciphertexts = cipher_.encrypt_secret(webhook.name(), webhook.secret());
      webhook.mutable_encrypted_secrets()->Assign(ciphertexts.begin(), ciphertexts.end());
    }
    if (!webhook.encrypted_secrets().empty()) webhook.clear_secret();
  }
  return list.SerializeAsString();
}

Task<Result<WebhookRegistry::StoredList>> WebhookRegistry::read_list() {
  ZS_CO_TRY(check_feature_enabled(records_.get_cluster_version(), Feature::kEvents));
  ZS_CO_ASSIGN(const RecordValue value, co_await records_.read_value(kRecordName));
  StoredList stored{.version = value.version, .bytes = value.bytes};
  if (!stored.list.ParseFromString(value.bytes))
    co_return make_error(ErrorCode::kCorruption, "record={} on the drives is malformed", kRecordName);
  for (pb::Webhook& webhook : *stored.list.mutable_webhooks()) {
    for (const std::string& ciphertext : webhook.encrypted_secrets()) {
      if (webhook.secret().empty() && cipher_.decrypt_secret)
        webhook.set_secret(cipher_.decrypt_secret(webhook.name(), ciphertext).value_or(""));
    }
  }
  co_return stored;
}

Task<Result<void>> WebhookRegistry::modify_list(std::optional<uint64_t> state_token,
                                                std::function<Result<void>(pb::WebhookList&)> modify) {
  while (true) {
    ZS_CO_ASSIGN(StoredList stored, co_await read_list());
    ZS_CO_TRY(modify(stored.list));
    ZS_CO_TRY(check_state_token(state_token, stored.version + 1));
    std::string bytes = encode_list(std::move(stored.list));
    if (bytes.empty() && stored.bytes.empty()) co_return {};
    Result<void> result = co_await records_.replace_value(kRecordName, stored.version, std::move(bytes));
    if (!has_error(result, ErrorCode::kConflict)) co_return result;
  }
}

Task<Result<pb::WebhookList>> WebhookRegistry::list_webhooks() {
  ZS_CO_ASSIGN(StoredList stored, co_await read_list());
  co_return std::move(stored.list);
}

Task<Result<int64_t>> WebhookRegistry::claim_webhooks(pb::BucketSettings& settings) {
  ZS_CO_ASSIGN(const int64_t fence, co_await catalog_.read_webhook_fence());
  while (true) {
    ZS_CO_ASSIGN(StoredList stored, co_await read_list());
    ZS_CO_ASSIGN(pb::BucketSettings resolved, resolve_rules(stored.list, settings));
    const Result<void> raised = co_await records_.replace_value(kRecordName, stored.version, std::move(stored.bytes));
    if (has_error(raised, ErrorCode::kConflict)) continue;
    if (!raised)
      co_return make_error(ErrorCode::kUnavailable, "cannot confirm the webhooks: {}", raised.error().message);
    settings = std::move(resolved);
    ZS_PROBE("events.webhooks_claimed");
    co_return fence;
  }
}

Task<Result<pb::WebhookList>> WebhookRegistry::answer_list_request(pb::ListWebhooksRequest request) {
  ZS_CO_ASSIGN(StoredList stored, co_await read_list());
  if (!request.encrypts_secrets() || encode_list(stored.list) == stored.bytes) co_return std::move(stored.list);
  ZS_CO_TRY(co_await modify_list(/*state_token=*/{}, [](pb::WebhookList&) { return Result<void>(); }));
  co_return co_await list_webhooks();
}

Task<Result<pb::Webhook>> WebhookRegistry::add_webhook(pb::AddWebhookRequest request) {
  pb::Webhook& added = *request.mutable_webhook();
  const auto put_webhook = [&](pb::WebhookList& list) -> Result<void> {
    auto& webhooks = *list.mutable_webhooks();
    const auto existing = std::ranges::find(webhooks, added.name(), &pb::Webhook::name);
    if (existing == webhooks.end()) {
      *webhooks.Add() = added;
      std::ranges::sort(webhooks, {}, &pb::Webhook::name);
      return {};
    }
    existing->clear_encrypted_secrets();
    if (!request.replaces_webhook() && existing->SerializeAsString() != added.SerializeAsString())
      return make_error(ErrorCode::kAlreadyExists, "webhook={} already exists; --replace changes it", added.name());
    if (request.keeps_secret() && existing->secret().empty())
      return make_error(ErrorCode::kInvalidArgument, "{}", describe_undecryptable_webhook(added.name()));
    if (request.keeps_secret()) added.set_secret(existing->secret());
    if (request.keeps_ca_certificates()) added.set_ca_certificates(existing->ca_certificates());
    added.set_id(existing->id());
    *existing = added;
    return {};
  };
  ZS_CO_TRY(co_await modify_list(find_state_token(request), [&](pb::WebhookList& list) -> Result<void> {
    ZS_TRY(put_webhook(list));
    const size_t size = compute_max_stored_size(list);
    if (size <= kMaxListBytes) return {};
    return make_error(ErrorCode::kTooLarge,
                      "the webhooks and their certificates would have {} bytes together; the limit is {}", size,
                      kMaxListBytes);
  }));
  co_return added;
}

Task<Result<pb::RemoveWebhookResponse>> WebhookRegistry::remove_webhook(pb::RemoveWebhookRequest request) {
  const std::string& name = request.name();
  // See claim_webhooks().
  ZS_CO_ASSIGN(const StoredList stored, co_await read_list());
  ZS_CO_TRY(check_state_token(find_state_token(request), stored.version + 1));
  ZS_CO_TRY(co_await catalog_.raise_webhook_fence());
  ZS_CO_ASSIGN(const BucketCatalog::BucketList buckets, co_await catalog_.load_all_buckets());
  for (const BucketCatalog::BucketPointer& bucket : buckets) {
    const auto names_webhook = [&](const auto& rule) { return get_webhook_name(rule.webhook()) == name; };
    if (std::ranges::none_of(bucket->settings().events().rules(), names_webhook)) continue;
    co_return make_error(ErrorCode::kPermissionDenied,
                         "bucket={} sends events to webhook={}; change its notification configuration first",
                         bucket->name(), name);
  }
  ZS_PROBE("events.webhook_unused");
  ZS_CO_TRY(co_await modify_list(stored.version + 1, [&](pb::WebhookList& list) -> Result<void> {
    auto& webhooks = *list.mutable_webhooks();
    const auto existing = std::ranges::find(webhooks, name, &pb::Webhook::name);
    if (existing != webhooks.end()) webhooks.erase(existing);
    return {};
  }));
  co_return {};
}

}  // namespace zonestore
