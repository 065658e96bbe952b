#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/events.pb.h"
#include "protocol/webhook.pb.h"
#include "runtime/task.h"

namespace zonestore {

// Events of one bucket, in the order of their delivery.
struct EventBatch {
  struct Element {
    std::string key;  // An index key.
    std::string rule_id;
    pb::Event event;
  };

  std::string bucket_name;
  int64_t bucket_created_ms = 0;
  std::vector<Element> elements;
  std::optional<pb::DroppedEvents> dropped;
};

// The transport to webhooks, which the simulator replaces. Calls may be concurrent, and may be cancelled.
class EventSender {
 public:
  virtual ~EventSender() = default;

  // Succeeds only if the receiver has acknowledged the whole batch.
  virtual Task<Result<void>> send_batch(const pb::Webhook& webhook, const EventBatch& batch) = 0;
};

}  // namespace zonestore
