#pragma once

#include <map>
#include <optional>

#include "maintenance/arrival_times.h"
#include "maintenance/byte_rate_meter.h"
#include "maintenance/write_throttle.h"
#include "protocol/write_grant.h"
#include "range/write_admission.h"
#include "runtime/fair_queue.h"

namespace zonestore {

// The one queue of the writes that an owner thread executes. Credentials take turns, and otherwise the earliest first
// attempt is next. Only the owner can know that order, because a client may send each attempt through another gateway.
// The next write starts once the window has room for it, which follows the rate of commits, and the throttle has
// tokens, which follow the rate of GC.
//
// A write whose turn is further away than get_queue_delay_limit(), at the rate that the queue has measured, is shed.
// Its retry has the same position.
//
// A write waits with its payload, or as a ticket while its sender keeps the payload. See journal/write-queue.md.
class WriteQueue final : public WriteWindow {
 public:
  // A write or a ticket that waits. Destruction removes it from the queue.
  class Entry : public FairQueue::Entry {
   public:
    // The attempt has waited at its sender for `earlier_wait`.
    Entry(WriteQueue& queue, const PendingWrite& write, Duration earlier_wait = {});
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { leave_queue(); }

    // Notifies `served`, as the turn does.
    void leave_queue();

   private:
    friend class WriteQueue;

    void unlink_and_notify();

    WriteQueue& queue_;
    const PendingWrite write_;
    const TimePoint start_time_;
    TimePoint earliest_shed_time_;
    Turn turn_;
    bool is_shed_ = false;
    // With a turn, it is the answer if the request turns out to write. A retried append succeeds on a full cluster.
    Result<void> refusal_;
  };

  WriteQueue(Runtime& runtime, WriteThrottle& throttle) : runtime_(runtime), throttle_(throttle) {
    scope_.spawn(run_timer());
  }

  // See WriteAdmission::admit_write(). The write takes the grant with its id, if there is one.
  ReadyOrTask<Result<Semaphore::Permit>> admit_write(const PendingWrite& write, ReservedSpace& space, Turn& turn);
  // Keeps the turn of `ticket` for its payload, for at most kGrantTimeout. Returns false if it has none, or GC has
  // stalled.
  bool try_add_grant(Entry& ticket);
  void remove_grant(uint64_t write_id);

  void set_window_bytes(uint64_t byte_count) { window_bytes_ = byte_count; }
  // Returns how long the next entry has waited, or 0 if it waits for tokens.
  Duration get_delay();
  uint64_t get_admission_count() const { return admission_count_; }

  static constexpr Duration kGrantTimeout = 500ms;
  // The limit does not depend on the number of senders, each of which may send one payload without a grant.
  static constexpr uint64_t kMaxWaitingPayloadBytes = 2 * kMaxWindowBytes;

 private:
  struct Grant {
    Turn turn;
    Result<void> refusal;
    uint64_t payload_bytes = 0;  // For which it has spent tokens.
    TimePoint expiry_time;
  };
  using GrantMap = std::multimap<uint64_t, Grant>;  // By write id.

  static constexpr Duration kBacklogRatePeriod = 100ms;  // A shorter backlog is a burst, and is never shed.

  GrantMap::node_type take_grant(uint64_t write_id);
  Task<Result<Semaphore::Permit>> wait_for_admission(PendingWrite write, ReservedSpace& space, Turn& turn);
  Task<Result<void>> wait_with_payload(const PendingWrite& write, Turn& turn);
  bool can_start_at_once(const PendingWrite& write);
  bool has_room_for(const PendingWrite& write) const;
  Turn take_turn(const PendingWrite& write);
  void release_bytes(uint64_t byte_count) override;
  void start_waiting_entries();
  Task<> run_timer();
  void shed_late_entries();
  void record_admission(const PendingWrite& write);
  Error refuse_write(const PendingWrite& write);

  Runtime& runtime_;
  WriteThrottle& throttle_;
  ArrivalTimes arrival_times_;
  FairQueue waiting_;
  uint64_t waiting_payload_bytes_ = 0;
  uint64_t window_bytes_ = kInitialWindowBytes;
  uint64_t admitted_bytes_ = 0;
  uint64_t admission_count_ = 0;
  uint64_t waiting_bytes_ = 0;                                           // Of all entries.
  ByteRateMeter backlog_rate_{runtime_.get_time(), kBacklogRatePeriod};  // Since the queue was last empty.
  ByteRateMeter mean_rate_{runtime_.get_time(), kMaxQueueDelay};         // Also of the writes that did not wait.
  Duration token_delay_{};  // Not zero while the next entry waits for tokens.
  Condition timer_needed_;
  GrantMap grants_;
  TaskScope scope_;
};

}  // namespace zonestore
