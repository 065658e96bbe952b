#include "range/event_backlog.h"

#include "base/log.h"
#include "base/probe.h"
#include "protocol/keys.h"
#include "protocol/preceding_key.h"
#include "runtime/steps.h"

namespace zonestore {
namespace {

constexpr size_t kEventsPerStep = 512;
constexpr Duration kRetryInterval = 200ms;
// The guaranteed shares of all queues add this fraction to the budget.
constexpr uint64_t kBudgetPerGuaranteedByte = 4;

pb::DroppedEvents summarize_event(std::string_view key, const pb::Event& event) {
  pb::DroppedEvents dropped;
  dropped.set_webhook(event.webhook());
  dropped.set_first_key(std::string(key));
  dropped.set_last_key(std::string(key));
  dropped.set_first_time_ms(event.time_ms());
  dropped.set_last_time_ms(event.time_ms());
  dropped.set_first_sequence(event.sequence());
  dropped.set_last_sequence(event.sequence());
  return dropped;
}

}  // namespace

pb::Event PendingEvent::decode_event() const {
  pb::Event event;
  const bool is_parsed = event.ParseFromArray(&bytes_[key_size_], static_cast<int>(bytes_.size() - key_size_));
  ZS_CHECK(is_parsed);
  return event;
}

void EventBacklog::apply_record(std::string_view key, const pb::LogRecord& record) {
  if (record.has_delivered_events()) remove_delivered_events(record.delivered_events());
  for (const pb::Event& event : record.events()) {
    if (event.is_dropped()) {
      add_dropped_events(summarize_event(key, event));
      continue;
    }
    index_.put_event(key, event);
    if (!queues_commits_) continue;
    first_recent_sequence_ = std::min(first_recent_sequence_, event.sequence());
    EventQueue& queue = get_or_create_queue(get_bucket_id(key), event.webhook());
    push_event(queue, queue.recent, {key, event});
    queue.changed.notify_all();
  }
}

void EventBacklog::push_event(EventQueue& queue, std::deque<PendingEvent>& events, PendingEvent event) {
  byte_count_ += event.get_byte_count();
  queue.byte_count += event.get_byte_count();
  events.push_back(std::move(event));
}

void EventBacklog::add_dropped_events(const pb::DroppedEvents& added) {
  EventQueue& queue = get_or_create_queue(get_bucket_id(added.first_key()), added.webhook());
  pb::DroppedEvents& dropped = queue.dropped ? *queue.dropped : queue.dropped.emplace(added);
  if (added.first_key() < dropped.first_key()) dropped.set_first_key(added.first_key());
  if (added.last_key() > dropped.last_key()) dropped.set_last_key(added.last_key());
  dropped.set_first_time_ms(std::min(dropped.first_time_ms(), added.first_time_ms()));
  dropped.set_last_time_ms(std::max(dropped.last_time_ms(), added.last_time_ms()));
  dropped.set_first_sequence(std::min(dropped.first_sequence(), added.first_sequence()));
  dropped.set_last_sequence(std::max(dropped.last_sequence(), added.last_sequence()));
  queue.changed.notify_all();
}

void EventBacklog::remove_delivered_events(const pb::DeliveredEvents& delivered) {
  for (int index = 0; index < delivered.keys_size(); ++index)
    index_.remove_event(delivered.keys(index), delivered.sequences(index));
  if (!delivered.has_dropped()) return;
  const pb::DroppedEvents& sent = delivered.dropped();
  std::optional<pb::DroppedEvents>& dropped =
      get_or_create_queue(get_bucket_id(sent.first_key()), sent.webhook()).dropped;
  if (dropped && dropped->last_sequence() <= sent.last_sequence()) dropped.reset();
}

void EventBacklog::load_manifest(const pb::Manifest& manifest, const pb::KeyInterval& interval) {
  for (pb::DroppedEvents dropped : manifest.dropped_events()) {
    if (!has_overlap(make_interval(dropped.first_key(), get_key_successor(dropped.last_key())), interval)) continue;
    // A further drop gives the summary a sequence of this range's log, which is meaningless for the keys of others.
    if (dropped.first_key() < interval.start()) dropped.set_first_key(interval.start());
    if (!is_before_end(dropped.last_key(), interval.end()))
      dropped.set_last_key(std::max(dropped.first_key(), find_preceding_key(interval.end())));
    add_dropped_events(dropped);
  }
}

void EventBacklog::save_manifest(pb::Manifest& manifest) const {
  for (const auto& [id, queue] : queues_) {
    if (queue.dropped) *manifest.add_dropped_events() = *queue.dropped;
  }
}

Task<> EventBacklog::load_queues(Runtime& runtime, pb::KeyInterval interval) {
  queues_commits_ = true;
  const auto inherit_event = [&](std::string_view key, const pb::Event& event) {
    if (event.sequence() >= first_recent_sequence_) return;
    ZS_PROBE("events.inherited");
    EventQueue& queue = get_or_create_queue(get_bucket_id(key), event.webhook());
    push_event(queue, queue.inherited, {key, event});
    queue.oldest_inherited_ms = std::min(queue.oldest_inherited_ms, event.time_ms());
  };
  for (EventPosition position{.key = interval.start()};;) {
    const Result<bool> has_ended = index_.scan_events(position, interval.end(), kEventsPerStep, inherit_event);
    if (has_ended && *has_ended) co_return;
    if (has_ended) {
      co_await runtime.wait_for_step();
    } else if (!has_error(has_ended, ErrorCode::kUnavailable) || !co_await index_.load_missing_blocks()) {
      co_await runtime.sleep_for(kRetryInterval);
    }
  }
}

void EventBacklog::pop_events(EventQueue& queue, size_t event_count) {
  std::deque<PendingEvent>& events = queue.get_next_events();
  for (; event_count > 0; --event_count) {
    byte_count_ -= events.front().get_byte_count();
    queue.byte_count -= events.front().get_byte_count();
    events.pop_front();
  }
}

Task<> EventBacklog::destroy_queues(Runtime& runtime, std::map<QueueId, EventQueue> queues) {
  for (auto& [id, queue] : queues) {
    co_await destroy_in_steps(runtime, std::move(queue.inherited), kEventsPerStep);
    co_await destroy_in_steps(runtime, std::move(queue.recent), kEventsPerStep);
  }
}

uint64_t EventBacklog::get_event_count(const QueueId& id) const {
  const auto queue = queues_.find(id);
  return queue == queues_.end() ? 0 : queue->second.get_event_count();
}

bool EventBacklog::exceeds_byte_budget(const QueueId& id, uint64_t max_byte_count) const {
  if (byte_count_ < max_byte_count) return false;
  const auto queue = queues_.find(id);
  return queue != queues_.end() &&
         queue->second.byte_count > max_byte_count / kBudgetPerGuaranteedByte / queues_.size();
}

EventQueue& EventBacklog::get_or_create_queue(uint64_t bucket_id, const std::string& webhook) {
  const auto [queue, is_new] = queues_.try_emplace({bucket_id, webhook});
  if (is_new) queue_added_.notify_all();
  return queue->second;
}

}  // namespace zonestore
