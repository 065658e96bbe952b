#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "index/object_index.h"
#include "protocol/log.pb.h"
#include "runtime/sync.h"

namespace zonestore {

// An event and its index key, in one allocation.
class PendingEvent {
 public:
  PendingEvent(std::string_view key, const pb::Event& event)
      : bytes_(std::string(key) + event.SerializeAsString()), key_size_(key.size()) {}

  std::string_view get_key() const { return std::string_view(bytes_).substr(0, key_size_); }
  pb::Event decode_event() const;
  size_t get_byte_count() const { return bytes_.size(); }

 private:
  std::string bytes_;
  size_t key_size_;
};

// The undelivered events of one bucket for one webhook. Those of one key are in the order of their commits.
struct EventQueue {
  uint64_t get_event_count() const { return inherited.size() + recent.size(); }
  // Returns the events that are delivered next.
  std::deque<PendingEvent>& get_next_events() { return inherited.empty() ? recent : inherited; }

  std::deque<PendingEvent> inherited;  // From earlier owners, by key.
  std::deque<PendingEvent> recent;     // By the time of their commit.
  uint64_t byte_count = 0;
  int64_t oldest_inherited_ms = INT64_MAX;
  std::optional<pb::DroppedEvents> dropped;
  Condition changed;
};

// The undelivered events of a range. The index stores them, and the manifest stores the summaries of dropped ones.
// The queues repeat the index's entries, so that a delivery needs no scan. See journal/events.md.
class EventBacklog {
 public:
  using QueueId = std::pair<uint64_t, std::string>;  // A bucket id and a reference to a webhook.

  explicit EventBacklog(ObjectIndex& index) : index_(index) {}

  void apply_record(std::string_view key, const pb::LogRecord& record);
  // The summaries only grow until they are delivered, so a manifest may be ahead of its LSN in them.
  void load_manifest(const pb::Manifest& manifest, const pb::KeyInterval& interval);
  void save_manifest(pb::Manifest& manifest) const;

  // Fills the queues from the index, in short steps. From its start, committed events are queued too.
  Task<> load_queues(Runtime& runtime, pb::KeyInterval interval);
  // No queue is ever removed.
  std::map<QueueId, EventQueue>& get_queues() { return queues_; }
  Condition& get_queue_added_condition() { return queue_added_; }
  // Removes the first `event_count` elements of queue.get_next_events(). A log record removes them from the index.
  void pop_events(EventQueue& queue, size_t event_count);
  // Frees the queues in short steps.
  static Task<> destroy_queues(Runtime& runtime, std::map<QueueId, EventQueue> queues);

  uint64_t get_event_count(const QueueId& id) const;
  // Whether the queues have `max_byte_count` together, and this one has more than the share that it is guaranteed.
  bool exceeds_byte_budget(const QueueId& id, uint64_t max_byte_count) const;

 private:
  EventQueue& get_or_create_queue(uint64_t bucket_id, const std::string& webhook);
  void push_event(EventQueue& queue, std::deque<PendingEvent>& events, PendingEvent event);
  void add_dropped_events(const pb::DroppedEvents& added);
  void remove_delivered_events(const pb::DeliveredEvents& delivered);

  ObjectIndex& index_;
  std::map<QueueId, EventQueue> queues_;
  Condition queue_added_;
  bool queues_commits_ = false;
  uint64_t first_recent_sequence_ = UINT64_MAX;
  uint64_t byte_count_ = 0;
};

}  // namespace zonestore
