#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "events/event_sender.h"
#include "http/client.h"

namespace zonestore {

inline constexpr std::string_view kWebhookArnPrefix = "arn:zonestore:sqs:::";
// A secret is this prefix and a key in base64, as the libraries of the Standard Webhooks specification expect.
inline constexpr std::string_view kWebhookSecretPrefix = "whsec_";

// Errors: kInvalidArgument.
Result<void> validate_webhook_name(std::string_view name);
Result<void> validate_webhook(const pb::Webhook& webhook);

// Posts signed events over HTTP, or over HTTPS with a verified certificate. It follows no redirect.
class WebhookClient final : public EventSender {
 public:
  explicit WebhookClient(EventLoop& loop) : loop_(loop) {}

  Task<Result<void>> send_batch(const pb::Webhook& webhook, const EventBatch& batch) override;

 private:
  struct Destination {
    std::string url;
    std::string ca_certificates;
    std::string target;
    HttpClientOptions options;
    std::vector<std::unique_ptr<HttpClient>> idle_clients;
  };

  Task<Result<std::shared_ptr<Destination>>> get_destination(const pb::Webhook& webhook);

  EventLoop& loop_;
  std::map<std::string, std::shared_ptr<Destination>> destinations_;  // By the webhook's name.
};

}  // namespace zonestore
