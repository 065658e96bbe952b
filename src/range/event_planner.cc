#include "range/event_planner.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/probe.h"
#include "protocol/events.h"
#include "range/index_budget.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxBacklogBytes = uint64_t{16} << 30;  // Of one range.
constexpr Duration kBudgetLifetime = 100ms;

struct Change {
  ObjectFields object;
  boost::container::small_vector<pb::EventType, kMaxEventsPerMutation> types;
};

pb::EventType get_creation_type(const RangeCall& call) {
  if (call.write == nullptr)
    return call.request->has_restore_kept() ? pb::EVENT_TYPE_CREATED_BY_RESTORE
                                            : pb::EVENT_TYPE_CREATED_BY_MULTIPART_UPLOAD;
  if (call.write->is_append) return pb::EVENT_TYPE_CREATED_BY_APPEND;
  if (call.origin.write_source == WriteSource::kForm) return pb::EVENT_TYPE_CREATED_BY_POST;
  return call.origin.write_source == WriteSource::kCopy ? pb::EVENT_TYPE_CREATED_BY_COPY
                                                        : pb::EVENT_TYPE_CREATED_BY_PUT;
}

pb::EventType get_closing_type(const RangeCall& call) {
  if (call.origin.write_source == WriteSource::kIdleTimeout) return pb::EVENT_TYPE_CLOSED_BY_TIMEOUT;
  return call.write->is_append ? pb::EVENT_TYPE_CLOSED_BY_APPEND : pb::EVENT_TYPE_CLOSED_BY_PUT;
}

// A retry changes nothing that a client can see, so it has no event.
Change find_change(const RangeCall& call, const MutationPlan& plan) {
  const std::optional<ObjectFields>& previous = plan.key_state->object;
  Change change;
  for (const LogWrite& write : plan.writes) {
    const pb::LogRecord& message = write.record.get_message();
    if (message.has_put_object()) {
      change = {.object = message.put_object(), .types = {get_creation_type(call)}};
      if (call.write != nullptr && call.write->is_final) change.types.push_back(get_closing_type(call));
    } else if (previous && message.has_remove_object()) {
      const bool is_expiration = call.request->has_expiration_settings_version();
      change = {.object = *previous, .types = {is_expiration ? pb::EVENT_TYPE_EXPIRED : pb::EVENT_TYPE_REMOVED}};
    } else if (const auto& updated = write.record.updated_object;
               updated && updated->is_final && previous && !previous->is_final) {
      change = {.object = *updated, .types = {get_closing_type(call)}};
    }
  }
  return change;
}

}  // namespace

void EventPlanner::add_events(const RangeCall& call, uint64_t first_lsn, MutationPlan& plan) {
  const std::string& key = call.get_key();
  if (!plan.key_state || get_object_key(key).empty()) return;
  const Change change = find_change(call, plan);
  if (change.types.empty()) return;
  const pb::BucketPolicy& policy = state_.get_bucket_policy(get_bucket_id(key));
  const ObjectFields& object = change.object;
  uint64_t sequence = first_lsn * kMaxEventsPerMutation;
  for (const pb::EventType type : change.types) {
    const pb::NotificationRule* rule = find_notification_rule(policy.events(), type, get_object_key(key));
    if (rule == nullptr) continue;
    pb::Event& event = *plan.writes.back().record.get_or_create_message().add_events();
    event.set_sequence(sequence++);
    event.set_type(type);
    event.set_webhook(rule->webhook());
    event.set_time_ms(std::max(services_.runtime.get_max_unix_time_ms(), object.modified_ms));
    event.set_version(object.version);
    event.set_size(object.size);
    if (!object.is_appended) event.mutable_md5()->assign(object.md5.view());
    event.set_part_count(object.part_count);
    event.set_is_appended(object.is_appended);
    // An alert sees the first increment only if the series has existed before it.
    thread_local auto& dropped_counter =
        get_counter("zonestore_events_dropped_total", "Events that exceeded the limit of their backlog.");
    if (!is_backlog_full(policy, rule->webhook())) continue;
    ZS_PROBE("events.dropped");
    dropped_counter.Increment();
    event.set_is_dropped(true);
  }
}

bool EventPlanner::is_backlog_full(const pb::BucketPolicy& policy, const std::string& webhook) {
  if (const TimePoint now = services_.runtime.get_time(); now >= next_budget_time_) {
    max_backlog_bytes_ = std::max(compute_index_budget(services_.targets, kMaxBacklogBytes), limits_.spare_bytes);
    next_budget_time_ = now + kBudgetLifetime;
  }
  const EventBacklog& backlog = state_.get_event_backlog();
  const EventBacklog::QueueId id{policy.bucket_id(), webhook};
  return backlog.exceeds_byte_budget(id, max_backlog_bytes_) ||
         backlog.get_event_count(id) >= get_max_backlog_count(policy.events()) ||
         std::ranges::count(limits_.full_backlog_ids, make_backlog_id(policy.bucket_id(), webhook)) > 0;
}

}  // namespace zonestore
