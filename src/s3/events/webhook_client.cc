#include "s3/events/webhook_client.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "gateway/webhook_registry.h"
#include "protocol/events.h"
#include "runtime/computation.h"
#include "s3/auth/sha256.h"
#include "s3/events/event_document.h"
#include "s3/text.h"

namespace zonestore {
namespace {

constexpr size_t kMaxUrlSize = 2048;
constexpr size_t kMinKeySize = 24;
constexpr size_t kMaxKeySize = 64;
constexpr size_t kMaxResponseBytes = size_t{64} << 10;

struct WebhookUrl {
  HttpEndpoint endpoint;
  std::string target;
};

Result<WebhookUrl> parse_webhook_url(std::string_view url) {
  const size_t scheme_end = url.find("//");
  const size_t target_start =
      scheme_end == std::string_view::npos ? url.size() : std::min(url.find_first_of("/?", scheme_end + 2), url.size());
  const Result<HttpEndpoint> endpoint = parse_http_endpoint(url.substr(0, target_start));
  if (!endpoint || endpoint->address.ends_with(":0") || url.size() > kMaxUrlSize || url.contains('#') ||
      !std::ranges::all_of(url, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a webhook's URL is http://HOST[:PORT][/PATH] or the same with https, in at most {} printable "
                      "ASCII characters, without a user name, a fragment or spaces",
                      kMaxUrlSize);
  }
  const std::string_view target = url.substr(target_start);
  return WebhookUrl{*endpoint, fmt::format("{}{}", target.starts_with('/') ? "" : "/", target)};
}

Result<std::string> decode_secret(std::string_view secret) {
  std::optional<std::string> key;
  if (secret.starts_with(kWebhookSecretPrefix)) key = decode_base64(secret.substr(kWebhookSecretPrefix.size()));
  if (key && key->size() >= kMinKeySize && key->size() <= kMaxKeySize) return *std::move(key);
  return make_error(ErrorCode::kInvalidArgument, "a webhook's secret is {} followed by {} to {} bytes in base64",
                    kWebhookSecretPrefix, kMinKeySize, kMaxKeySize);
}

Result<std::shared_ptr<TlsContext>> create_tls_context(const pb::Webhook& webhook) {
  return TlsContext::create({.ca_certificates = webhook.ca_certificates()});
}

}  // namespace

Result<void> validate_webhook_name(std::string_view name) {
  const auto is_valid = [](char symbol) { return absl::ascii_isalnum(symbol) || symbol == '-' || symbol == '_'; };
  if (!name.empty() && name.size() <= kMaxWebhookNameSize && std::ranges::all_of(name, is_valid)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a webhook's name has 1 to {} letters, digits, hyphens and underscores", kMaxWebhookNameSize);
}

Result<void> validate_webhook(const pb::Webhook& webhook) {
  ZS_TRY(validate_webhook_name(webhook.name()));
  ZS_ASSIGN(const WebhookUrl url, parse_webhook_url(webhook.url()));
  ZS_TRY(decode_secret(webhook.secret()));
  if (webhook.ca_certificates().empty()) return {};
  if (!url.endpoint.is_https)
    return make_error(ErrorCode::kInvalidArgument, "certificate authorities need a URL with https");
  ZS_TRY(create_tls_context(webhook));
  return {};
}

Task<Result<std::shared_ptr<WebhookClient::Destination>>> WebhookClient::get_destination(const pb::Webhook& webhook) {
  std::shared_ptr<Destination>& destination = destinations_[webhook.name()];
  if (destination && destination->url == webhook.url() && destination->ca_certificates == webhook.ca_certificates())
    co_return destination;
  ZS_CO_ASSIGN(WebhookUrl url, parse_webhook_url(webhook.url()));
  HttpClientOptions options{.address = url.endpoint.address};
  if (url.endpoint.is_https) {
    // Parsing the system's trust store would delay the thread's appends.
    const auto context = std::make_shared<Result<std::shared_ptr<TlsContext>>>();
    co_await run_computation(loop_, [context, webhook] { *context = create_tls_context(webhook); });
    ZS_CO_ASSIGN(options.tls, *context);
  }
  destination = std::make_shared<Destination>(webhook.url(), webhook.ca_certificates(), std::move(url.target),
                                              std::move(options));
  co_return destination;
}

Task<Result<void>> WebhookClient::send_batch(const pb::Webhook& webhook, const EventBatch& batch) {
  if (webhook.secret().empty())
    co_return make_error(ErrorCode::kUnavailable, "{}", describe_undecryptable_webhook(webhook.name()));
  ZS_CO_ASSIGN(const std::shared_ptr<Destination> destination, co_await get_destination(webhook));
  ZS_CO_ASSIGN(const std::string key, decode_secret(webhook.secret()));
  const std::string body = format_event_document(batch);
  // The batch may differ in the next attempt, so the id does too.
  const std::string id = fmt::format("msg_{:016x}{:016x}", loop_.generate_random(), loop_.generate_random());
  const std::string timestamp = std::to_string(loop_.get_unix_time_ms() / 1000);
  const Sha256Digest signature = HmacKey(key).sign_message(fmt::format("{}.{}.{}", id, timestamp, body));
  HttpClientRequest request{.method = "POST", .target = destination->target, .body = Buffer::copy_from(body)};
  request.headers.add_header("Content-Type", "application/json");
  request.headers.add_header("User-Agent", "zonestore");
  request.headers.add_header("webhook-id", id);
  request.headers.add_header("webhook-timestamp", timestamp);
  request.headers.add_header("webhook-signature", "v1," + encode_base64(signature.view()));

  if (destination->idle_clients.empty())
    destination->idle_clients.push_back(HttpClient::create(loop_, destination->options));
  std::unique_ptr<HttpClient> client = std::move(destination->idle_clients.back());
  destination->idle_clients.pop_back();
  ZS_CO_TRY(co_await client->start_request(std::move(request), /*streamed_bytes=*/0));
  ZS_CO_ASSIGN(const HttpHead head, co_await client->read_response_head());
  const int status = head.status;
  // The status alone decides. A connection whose body is left unread is not reused.
  std::ignore = co_await run_with_timeout(loop_, 1s, client->read_full_body(kMaxResponseBytes));
  destination->idle_clients.push_back(std::move(client));
  if (status / 100 == 2) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the receiver answered with status={}", status);
}

}  // namespace zonestore
