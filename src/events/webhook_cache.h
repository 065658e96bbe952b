#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/webhook.pb.h"
#include "runtime/sync.h"

namespace zonestore {

// The webhooks, for all the ranges of one gateway thread. It reads them only while events are delivered.
class WebhookCache {
 public:
  // A command that changes a webhook returns only after this long.
  static constexpr Duration kMaxAge = 1s;

  explicit WebhookCache(Runtime& runtime) : runtime_(runtime) {}

  // The result may be kMaxAge old, or older while reads fail.
  // Errors: kNotFound, only from a read that started after the call; kUnavailable.
  Task<Result<pb::Webhook>> find_webhook(std::string reference);
  // The reads are calls of `read_webhooks` in this task. Never ends.
  Task<> serve_reads(std::function<Task<Result<pb::WebhookList>>()> read_webhooks);

 private:
  std::optional<pb::Webhook> find_cached_webhook(const std::string& reference) const;

  Runtime& runtime_;
  pb::WebhookList webhooks_;
  TimePoint expiry_time_;
  uint64_t request_count_ = 0;
  uint64_t answered_request_count_ = 0;
  Result<void> read_status_;
  Condition changed_;
};

}  // namespace zonestore
