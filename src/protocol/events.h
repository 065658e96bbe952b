#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "protocol/events.pb.h"
#include "protocol/keys.h"

namespace zonestore {

// A week at 33 events per second.
inline constexpr uint64_t kDefaultMaxBacklogCount = 20'000'000;
inline constexpr size_t kMaxWebhookNameSize = 64;
// Stored rules and events refer to a webhook as NAME/ID, so that a later one of the same name gets none of its backlog.
inline constexpr char kWebhookIdSeparator = '/';
// One mutation can create an object and close it.
inline constexpr uint64_t kMaxEventsPerMutation = 2;

// By pb::EventType.
inline constexpr std::array<std::string_view, pb::EventType_ARRAYSIZE> kEventNames = {
    "ObjectCreated:Put",    "ObjectCreated:Post",    "ObjectCreated:Copy",   "ObjectCreated:CompleteMultipartUpload",
    "ObjectCreated:Append", "ObjectCreated:Restore", "ObjectRemoved:Delete", "LifecycleExpiration:Delete",
    "ObjectClosed:Append",  "ObjectClosed:Put",      "ObjectClosed:Timeout"};

// Returns null if no rule selects the event.
inline const pb::NotificationRule* find_notification_rule(const pb::EventSettings& settings, pb::EventType type,
                                                          std::string_view object_key) {
  for (const pb::NotificationRule& rule : settings.rules()) {
    if (((rule.type_mask() >> type) & 1) != 0 && object_key.starts_with(rule.prefix()) &&
        object_key.ends_with(rule.suffix()))
      return &rule;
  }
  return nullptr;
}

inline std::string_view get_webhook_name(std::string_view reference) {
  return reference.substr(0, reference.find(kWebhookIdSeparator));
}

inline bool uses_webhook(const pb::EventSettings& settings, std::string_view reference) {
  return std::ranges::any_of(settings.rules(), [&](const auto& rule) { return rule.webhook() == reference; });
}

inline uint64_t get_max_backlog_count(const pb::EventSettings& settings) {
  return settings.max_backlog_count() == 0 ? kDefaultMaxBacklogCount : settings.max_backlog_count();
}

// Each webhook has its own backlog of a bucket, so that one which is down does not affect the others.
inline uint64_t make_backlog_id(uint64_t bucket_id, std::string_view webhook) {
  return bucket_id ^ KeyHash()(get_webhook_name(webhook));
}

}  // namespace zonestore
