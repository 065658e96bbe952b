#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>

#include "range/committed_state.h"
#include "range/standby_supplier.h"
#include "range/write_admission.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Reserves the zones of a range's log, and hands their bytes to writes before those get an LSN.
//
// A record with an LSN waits for no higher class than it needs: a payload that lost its segment in a fault may take
// ZONE_CLASS_OVERFLOW, and a record without a payload may borrow a segment, which the next checkpoint can return.
class LogSpace final : public ReservedSpace {
 public:
  // One that is open, one that awaits its checkpoint, and one whose target is silent.
  static constexpr size_t kMaxBorrowedCount = 3;

  struct Callbacks {
    std::function<void()> on_segment_opened;
    std::function<void()> request_checkpoint;
    // Returns whether the next checkpoint needs no zone, and otherwise works towards that.
    std::function<bool()> prepare_checkpoint_space;
    // Payloads that have an LSN cannot get a zone. They block deletes and GC until the next epoch drops them.
    std::function<void()> on_overflow_exhausted;
  };

  LogSpace(SegmentServices& services, LogSegmentPool& pool, const StandbySupplier& supplier, CommittedState& state,
           Callbacks callbacks)
      : services_(services), pool_(pool), supplier_(supplier), state_(state), callbacks_(std::move(callbacks)) {}

  // Runs until it is cancelled.
  Task<> reserve_zones();

  uint64_t get_unclaimed_bytes() const override;
  Semaphore::Permit try_claim_space(WriteSize size) override;
  Task<Result<Semaphore::Permit>> claim_space(WriteSize size, TimePoint deadline) override;

  // The log's next record has no healthy segment. Every LSN up to `committed_lsn` has committed.
  void request_segment(bool has_payload, uint64_t committed_lsn);
  // A round has succeeded. The log repeats its request if a record still needs a segment.
  void cancel_request() { request_.reset(); }
  // Opens another segment for a second age class, if there are zones for data.
  void request_additional_segment();
  // Standbys or zones may have become available.
  void retry_reservations() { demand_changed_.notify_all(); }

  size_t count_borrowed_segments() const;
  // Retires the borrowed segments, so that the next checkpoint returns them.
  void end_loans();

  // How long writes have failed to get space for another reason than a full cluster.
  Duration get_stall_duration() const;
  std::string get_stall_reason() const;
  // Returns whether a record or write waits for a segment, and the latest attempt to open one found no free zone.
  bool awaits_zones() const { return was_zone_refused_ && (request_ || !waiters_.empty()); }
  // Returns whether the log must borrow a zone, and cannot.
  bool lacks_overflow_zones() const;

 private:
  struct SegmentRequest {
    bool has_payload = false;
    uint64_t committed_lsn = 0;
    TimePoint start_time;
  };
  struct Waiter {
    WriteSize size;
    Semaphore::Permit claim;
    Condition granted;
  };

  uint64_t get_claimed_bytes() const { return UINT64_MAX - claims_.get_available_units(); }
  uint64_t get_footprint(WriteSize size) const;
  uint64_t count_free_bytes(WriteSize size, bool includes_pending) const;
  Semaphore::Permit take_bytes(WriteSize size);
  uint64_t get_lookahead_bytes() const;
  void grant_claims();
  bool needs_data_segment() const;
  void serve_request(TaskScope& scope, SegmentRequest& request);
  bool may_borrow(uint64_t committed_lsn);
  bool start_reservation(TaskScope& scope, pb::ZoneClass zone_class);
  Task<> open_segment(std::shared_ptr<WritableSegment> segment);

  SegmentServices& services_;
  LogSegmentPool& pool_;
  const StandbySupplier& supplier_;
  CommittedState& state_;
  Callbacks callbacks_;

  Semaphore claims_{UINT64_MAX};  // Counts the bytes of admitted writes that no round has carried yet.
  std::list<Waiter> waiters_;
  std::optional<SegmentRequest> request_;
  std::optional<TimePoint> stall_start_time_;
  uint32_t block_size_ = 512;      // The largest of any opened segment.
  bool was_zone_refused_ = false;  // By a target, or by the forecast of its reply.
  bool is_lookahead_due_ = false;
  bool is_additional_segment_due_ = false;
  Condition demand_changed_;
};

}  // namespace zonestore
