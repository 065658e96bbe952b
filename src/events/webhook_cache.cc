#include "events/webhook_cache.h"

#include <algorithm>

#include "events/webhook_reference.h"

namespace zonestore {
namespace {

// The webhooks are in the first range, whose failover must not stop the deliveries of the others.
constexpr Duration kMaxRefreshWait = 250ms;

}  // namespace

Task<Result<pb::Webhook>> WebhookCache::find_webhook(std::string reference) {
  const TimePoint start_time = runtime_.get_time();
  if (start_time >= expiry_time_ || !find_cached_webhook(reference)) {
    const uint64_t request_count = ++request_count_;
    changed_.notify_all();
    while (answered_request_count_ < request_count) {
      if (!find_cached_webhook(reference)) {
        co_await changed_.wait();
      } else if (runtime_.get_time() < start_time + kMaxRefreshWait) {
        co_await changed_.wait_until(runtime_, start_time + kMaxRefreshWait);
      } else {
        expiry_time_ = runtime_.get_time() + kMaxAge;
        break;
      }
    }
  }
  if (std::optional<pb::Webhook> webhook = find_cached_webhook(reference)) co_return *std::move(webhook);
  if (!read_status_)
    co_return make_error(ErrorCode::kUnavailable, "cannot read the webhooks: {}", read_status_.error().message);
  co_return make_error(ErrorCode::kNotFound, "webhook={} was removed", get_webhook_name(reference));
}

Task<> WebhookCache::serve_reads(std::function<Task<Result<pb::WebhookList>>()> read_webhooks) {
  while (true) {
    while (answered_request_count_ == request_count_) co_await changed_.wait();
    const uint64_t request_count = request_count_;
    const TimePoint start_time = runtime_.get_time();
    Result<pb::WebhookList> webhooks = co_await read_webhooks();
    read_status_ = webhooks ? Result<void>() : std::unexpected(webhooks.error());
    if (webhooks) webhooks_ = *std::move(webhooks);
    expiry_time_ = start_time + kMaxAge;
    answered_request_count_ = request_count;
    changed_.notify_all();
  }
}

std::optional<pb::Webhook> WebhookCache::find_cached_webhook(const std::string& reference) const {
  const auto webhook = std::ranges::find(webhooks_.webhooks(), reference, make_webhook_reference);
  return webhook == webhooks_.webhooks().end() ? std::nullopt : std::optional(*webhook);
}

}  // namespace zonestore
