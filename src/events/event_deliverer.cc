#include "events/event_deliverer.h"

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "cluster/jitter.h"
#include "protocol/events.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr size_t kMaxBatchEventCount = 1000;
// With the other fields of the records, a request stays below the 1 MiB that proxies accept by default.
constexpr size_t kMaxBatchTextBytes = size_t{64} << 10;
// Batches that are not full start at most this often, which bounds the requests of thousands of ranges.
constexpr Duration kBatchInterval = 200ms;
constexpr Duration kSendTimeout = 15s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 4s;
constexpr size_t kMaxReportedErrorSize = 256;

}  // namespace

Task<> EventDeliverer::run() {
  co_await backlog_.load_queues(runtime_, range_.get_root().interval());
  has_loaded_queues_ = true;
  TaskScope scope;
  while (sender_ != nullptr) {
    for (auto& [id, queue] : backlog_.get_queues()) {
      if (const auto [delivery, is_new] = deliveries_.try_emplace(id); is_new)
        scope.spawn(deliver_queue(id, queue, delivery->second));
    }
    co_await backlog_.get_queue_added_condition().wait();
  }
}

Task<> EventDeliverer::deliver_queue(EventBacklog::QueueId id, EventQueue& queue, Delivery& delivery) {
  size_t max_event_count = kMaxBatchEventCount;
  Duration retry_delay = kMinRetryDelay;
  TaskScope removal;
  co_await wait_for_predecessors(id, delivery);
  while (true) {
    while (queue.get_event_count() == 0 && !delivery.has_unsent_drops(queue)) co_await queue.changed.wait();
    const TimePoint start_time = runtime_.get_time();
    EventBatch batch = make_batch(id.first, queue, delivery, max_event_count);
    const bool was_limited = batch.elements.size() < queue.get_event_count();
    if (const Result<void> sent = co_await send_batch(id, batch); !sent) {
      if (delivery.error.empty()) {
        log_warning("cannot deliver the events of bucket={} to webhook={}: {}", batch.bucket_name,
                    get_webhook_name(id.second), sent.error().message);
      }
      get_counter("zonestore_event_delivery_failures_total", "Batches of events that were not acknowledged.")
          .Increment();
      delivery.error = sent.error().message.substr(0, kMaxReportedErrorSize);
      // The batch may have been too large for the receiver, or for its timeout.
      max_event_count = std::max<size_t>(max_event_count / 2, 1);
      co_await runtime_.sleep_for(retry_delay + draw_jitter(runtime_, retry_delay / 4));
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
      continue;
    }
    delivery.error.clear();
    retry_delay = kMinRetryDelay;
    max_event_count = std::min(2 * max_event_count, kMaxBatchEventCount);
    backlog_.pop_events(queue, batch.elements.size());
    if (batch.dropped) delivery.sent_dropped_sequence = batch.dropped->last_sequence();
    co_await removal.join_tasks();
    removal.spawn(remove_batch(std::move(batch)));
    while (!was_limited && queue.get_event_count() < kMaxBatchEventCount &&
           runtime_.get_time() < start_time + kBatchInterval)
      co_await queue.changed.wait_until(runtime_, start_time + kBatchInterval);
  }
}

// A key's events are in order across the buckets of one name too, although those are in different ranges.
Task<> EventDeliverer::wait_for_predecessors(const EventBacklog::QueueId& id, Delivery& delivery) {
  const auto bucket_ids = range_.get_bucket_policy(id.first).events().predecessor_bucket_ids();
  for (const uint64_t bucket_id : bucket_ids) {
    if (bucket_id == id.first) continue;  // Its deletion was cancelled.
    for (Duration delay = kMinRetryDelay; co_await poller_.may_have_backlog(bucket_id, id.second);
         delay = std::min(2 * delay, kMaxRetryDelay)) {
      ZS_PROBE("events.predecessor_awaited");
      delivery.error = "the events of a deleted bucket of this name are delivered first";
      co_await runtime_.sleep_for(delay + draw_jitter(runtime_, delay / 4));
    }
  }
  delivery.error.clear();
}

bool EventDeliverer::may_have_backlog(uint64_t bucket_id, std::string_view webhook) const {
  return !has_loaded_queues_ || std::ranges::any_of(backlog_.get_queues(), [&](const auto& entry) {
    const auto& [id, queue] = entry;
    return id.first == bucket_id && (webhook.empty() || id.second == webhook) &&
           (queue.get_event_count() > 0 || queue.dropped);
  });
}

EventBatch EventDeliverer::make_batch(uint64_t bucket_id, EventQueue& queue, const Delivery& delivery,
                                      size_t max_event_count) const {
  const pb::BucketPolicy& policy = range_.get_bucket_policy(bucket_id);
  EventBatch batch{.bucket_name = policy.bucket_name(), .bucket_created_ms = policy.bucket_created_ms()};
  size_t text_bytes = 0;
  for (const PendingEvent& pending : queue.get_next_events()) {
    if (batch.elements.size() == max_event_count || text_bytes >= kMaxBatchTextBytes) break;
    EventBatch::Element& element =
        batch.elements.emplace_back(std::string(pending.get_key()), "", pending.decode_event());
    const auto* rule = find_notification_rule(policy.events(), element.event.type(), get_object_key(element.key));
    if (rule != nullptr && rule->webhook() == element.event.webhook()) element.rule_id = rule->id();
    text_bytes += element.key.size() + element.rule_id.size();
  }
  // The summary follows the events that preceded it. By then it has usually stopped growing, and is sent only once.
  if (delivery.has_unsent_drops(queue) && queue.inherited.empty() &&
      (batch.elements.empty() || batch.elements.front().event.sequence() >
                                     std::max(queue.dropped->first_sequence(), delivery.sent_dropped_sequence)))
    batch.dropped = queue.dropped;
  if (batch.dropped && batch.elements.size() == kMaxBatchEventCount) batch.elements.pop_back();
  return batch;
}

Task<Result<void>> EventDeliverer::send_batch(const EventBacklog::QueueId& id, const EventBatch& batch) {
  const Result<pb::Webhook> webhook = co_await webhooks_.find_webhook(id.second);
  // The administrator has removed the rules and then the webhook, which gives up its backlog.
  if (has_error(webhook, ErrorCode::kNotFound) &&
      !uses_webhook(range_.get_bucket_policy(id.first).events(), id.second)) {
    ZS_PROBE("events.discarded");
    co_return {};
  }
  ZS_CO_TRY(webhook);
  ZS_CO_TRY(co_await run_with_timeout(runtime_, kSendTimeout, sender_->send_batch(*webhook, batch)));
  thread_local auto& delivered_counter =
      get_counter("zonestore_events_delivered_total", "Events that a webhook has acknowledged.");
  delivered_counter.Increment(static_cast<double>(batch.elements.size()));
  co_return {};
}

// It fails only if the range is stopping.
Task<> EventDeliverer::remove_batch(EventBatch batch) {
  pb::DeliveredEvents delivered;
  for (EventBatch::Element& element : batch.elements) {
    delivered.add_keys(std::move(element.key));
    delivered.add_sequences(element.event.sequence());
  }
  if (batch.dropped) *delivered.mutable_dropped() = *std::move(batch.dropped);
  std::ignore = co_await range_.commit_delivery(std::move(delivered));
}

void EventDeliverer::fill_report(pb::RangeReport& report) const {
  for (const auto& [id, queue] : backlog_.get_queues()) {
    if (queue.get_event_count() == 0 && !queue.dropped) continue;
    int64_t oldest_ms = queue.dropped ? queue.dropped->first_time_ms() : INT64_MAX;
    if (!queue.inherited.empty()) oldest_ms = std::min(oldest_ms, queue.oldest_inherited_ms);
    if (!queue.recent.empty()) oldest_ms = std::min(oldest_ms, queue.recent.front().decode_event().time_ms());
    const pb::BucketPolicy& policy = range_.get_bucket_policy(id.first);
    pb::EventBacklog& backlog = *report.add_event_backlogs();
    backlog.set_bucket_id(id.first);
    backlog.set_bucket_name(policy.bucket_name());
    backlog.set_webhook(std::string(get_webhook_name(id.second)));
    backlog.set_event_count(queue.get_event_count());
    backlog.set_max_event_count(get_max_backlog_count(policy.events()));
    backlog.set_age_ms(std::max<int64_t>(runtime_.get_max_unix_time_ms() - oldest_ms, 0));
    backlog.set_has_dropped_events(queue.dropped.has_value());
    if (const auto delivery = deliveries_.find(id); delivery != deliveries_.end())
      backlog.set_error(delivery->second.error);
  }
}

}  // namespace zonestore
