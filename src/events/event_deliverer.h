#pragma once

#include <map>
#include <string>

#include "events/backlog_poller.h"
#include "events/event_sender.h"
#include "events/webhook_cache.h"
#include "range/event_backlog.h"
#include "range/range.h"

namespace zonestore {

// Delivers the committed events of one range. Each queue has one batch in flight, which keeps a key's events in order.
// A log record removes a batch after its acknowledgement, so the next owner repeats at most the last two.
class EventDeliverer {
 public:
  EventDeliverer(Runtime& runtime, Range& range, WebhookCache& webhooks, EventSender* sender, BacklogPoller poller)
      : runtime_(runtime),
        range_(range),
        backlog_(range.get_event_backlog()),
        webhooks_(webhooks),
        sender_(sender),
        poller_(poller) {}

  // Runs until it is cancelled. Without a sender, it only counts the events.
  Task<> run();
  void fill_report(pb::RangeReport& report) const;
  // Answers a BacklogPoller.
  bool may_have_backlog(uint64_t bucket_id, std::string_view webhook) const;

 private:
  struct Delivery {
    std::string error;                   // Of the last attempt.
    uint64_t sent_dropped_sequence = 0;  // The last_sequence of the last acknowledged pb::DroppedEvents.

    bool has_unsent_drops(const EventQueue& queue) const {
      return queue.dropped && queue.dropped->last_sequence() > sent_dropped_sequence;
    }
  };

  Task<> deliver_queue(EventBacklog::QueueId id, EventQueue& queue, Delivery& delivery);
  Task<> wait_for_predecessors(const EventBacklog::QueueId& id, Delivery& delivery);
  EventBatch make_batch(uint64_t bucket_id, EventQueue& queue, const Delivery& delivery, size_t max_event_count) const;
  Task<Result<void>> send_batch(const EventBacklog::QueueId& id, const EventBatch& batch);
  Task<> remove_batch(EventBatch batch);

  Runtime& runtime_;
  Range& range_;
  EventBacklog& backlog_;
  WebhookCache& webhooks_;
  EventSender* sender_;
  const BacklogPoller poller_;
  bool has_loaded_queues_ = false;
  std::map<EventBacklog::QueueId, Delivery> deliveries_;
};

}  // namespace zonestore
