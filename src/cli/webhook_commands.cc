#include "cli/webhook_commands.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <openssl/rand.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/gateway_call.h"
#include "cluster/cluster_record.h"
#include "events/webhook_cache.h"
#include "protocol/cluster_version.h"
#include "protocol/webhook_methods.h"
#include "s3/events/webhook_client.h"
#include "s3/text.h"

namespace zonestore {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxFileSize = size_t{32} << 10;

Result<std::string> read_option_file(std::string_view option, const std::string& path) {
  std::string text(kMaxFileSize + 1, '\0');
  std::ifstream file(path);
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (!text.empty() && text.size() <= kMaxFileSize) return text;
  return make_error(ErrorCode::kInvalidArgument, "{} {}: expected a readable file of 1 to {} bytes", option, path,
                    kMaxFileSize);
}

Result<std::string> make_secret(const WebhookOptions& options) {
  if (!options.secret_file.empty()) {
    ZS_ASSIGN(const std::string text, read_option_file("--secret-file", options.secret_file));
    return std::string(absl::StripAsciiWhitespace(text));
  }
  std::array<char, 32> key{};
  const int status = RAND_bytes(reinterpret_cast<unsigned char*>(key.data()), key.size());
  ZS_CHECK(status == 1);
  return std::string(kWebhookSecretPrefix) + encode_base64({key.data(), key.size()});
}

Json convert_webhook(const pb::Webhook& webhook) {
  return {{"name", webhook.name()},
          {"url", webhook.url()},
          {"arn", std::string(kWebhookArnPrefix) + webhook.name()},
          {"has_ca_file", !webhook.ca_certificates().empty()}};
}

}  // namespace

Task<Result<void>> add_webhook(NodeEnvironment environment, WebhookOptions options, bool as_json) {
  pb::AddWebhookRequest request;
  request.set_replaces_webhook(options.replaces_webhook);
  request.set_keeps_secret(options.secret_file.empty());
  request.set_keeps_ca_certificates(options.ca_file.empty() && !options.uses_system_ca &&
                                    options.url.starts_with("https:"));
  pb::Webhook& webhook = *request.mutable_webhook();
  webhook.set_name(options.name);
  webhook.set_url(options.url);
  webhook.set_id(static_cast<uint32_t>(environment.runtime.generate_random()));
  ZS_CO_ASSIGN(*webhook.mutable_secret(), make_secret(options));
  if (!options.ca_file.empty()) {
    ZS_CO_ASSIGN(*webhook.mutable_ca_certificates(), read_option_file("--ca-file", options.ca_file));
    if (webhook.ca_certificates().contains("PRIVATE KEY"))
      co_return make_error(ErrorCode::kInvalidArgument, "--ca-file {} contains a private key", options.ca_file);
  }
  ZS_CO_TRY(validate_webhook(webhook));
  ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kEvents));
  ZS_CO_ASSIGN(const pb::Webhook stored, co_await call_any_gateway(environment, kAddWebhook, request));
  // A replacement keeps the id.
  if (stored.id() != webhook.id()) co_await environment.runtime.sleep_for(WebhookCache::kMaxAge);
  if (as_json) {
    Json json = convert_webhook(stored);
    json["secret"] = stored.secret();
    fmt::print("{}\n", json.dump(2));
  } else {
    fmt::print("ARN:    {}{}\nSecret: {}\n", kWebhookArnPrefix, stored.name(), stored.secret());
  }
  co_return {};
}

Task<Result<void>> print_webhooks(NodeEnvironment environment, bool as_json) {
  ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kEvents));
  ZS_CO_ASSIGN(const pb::WebhookList list,
               co_await call_any_gateway(environment, kListWebhooks, pb::ListWebhooksRequest()));
  if (as_json) {
    Json json = Json::array();
    for (const pb::Webhook& webhook : list.webhooks()) json.push_back(convert_webhook(webhook));
    fmt::print("{}\n", json.dump(2));
    co_return {};
  }
  for (const pb::Webhook& webhook : list.webhooks()) fmt::print("{:<24}  {}\n", webhook.name(), webhook.url());
  if (list.webhooks().empty()) fmt::print("There is no webhook.\n");
  co_return {};
}

// The request itself succeeds for a missing webhook, so that it can be retried.
Task<Result<void>> remove_webhook(NodeEnvironment environment, std::string name) {
  ZS_CO_TRY(validate_webhook_name(name));
  ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kEvents));
  ZS_CO_ASSIGN(const pb::WebhookList list,
               co_await call_any_gateway(environment, kListWebhooks, pb::ListWebhooksRequest()));
  if (std::ranges::count(list.webhooks(), name, &pb::Webhook::name) == 0)
    co_return make_error(ErrorCode::kNotFound, "webhook={} does not exist; see `zonestore webhook list`", name);
  pb::RemoveWebhookRequest request;
  request.set_name(name);
  ZS_CO_TRY(co_await call_any_gateway(environment, kRemoveWebhook, request));
  co_await environment.runtime.sleep_for(WebhookCache::kMaxAge);
  fmt::print("Removed webhook={}. Its undelivered events are discarded.\n", name);
  co_return {};
}

}  // namespace zonestore
