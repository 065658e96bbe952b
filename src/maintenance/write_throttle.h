#pragma once

#include "maintenance/space_monitor.h"

namespace zonestore {

// Paces one gateway thread's writes: in the time of an evacuation, all threads together use at most half of the
// headroom. The rate therefore falls smoothly to what GC frees. Only latency, fairness and the size of GC's groups
// depend on it: the targets enforce the floors. The writes wait in the WriteQueue.
//
// An `age` is the time since the arrival of a write's first attempt.
class WriteThrottle {
 public:
  class LocalRanges {
   public:
    virtual ~LocalRanges() = default;
    virtual size_t get_range_count() const = 0;
    // See ReservedSpace.
    virtual uint64_t get_mean_unclaimed_bytes() const = 0;
  };

  WriteThrottle(SegmentServices& services, SpaceMonitor& space, const LocalRanges& ranges)
      : services_(services), space_(space), ranges_(ranges) {}

  // Returns zero if the next write may proceed, and otherwise the time until the next check.
  Duration compute_delay(Duration age);
  void spend_tokens(uint64_t payload_bytes);
  // For a write that has spent them and was not executed.
  void refund_tokens(uint64_t payload_bytes);
  // Call it before a wait for `delay`.
  void record_delay(Duration delay);
  // Call it when a write with a payload has claimed its space.
  void record_admission();
  // Returns how long an attempt may wait for tokens or zones.
  Duration get_wait_limit(Duration age);
  // For the next write, which lacks tokens after `wait`. While GC frees zones, it stays unless capacity is missing.
  bool must_refuse_write(Duration age, Duration wait);
  // Whether the refusal of a write is due to missing capacity.
  bool is_out_of_space(Duration age) const;
  // Returns the answer after that wait: kNoSpace (the cluster is full), kOverloaded (GC is behind) or kUnavailable.
  Error refuse_write(Duration age);

  // True for a few seconds after a write has failed with kNoSpace.
  bool has_reported_no_space() const { return services_.runtime.get_time() < no_space_end_time_; }
  // The same after a write has waited for a quarter of its limit.
  bool has_recent_backlog() const { return services_.runtime.get_time() < backlog_end_time_; }
  // The same after a write has failed with kOverloaded, if none has been admitted since or in the seconds before.
  bool has_stalled_writes() const { return services_.runtime.get_time() < stall_end_time_; }

 private:
  bool is_stalled() const;
  bool has_recent_no_space() const;

  SegmentServices& services_;
  SpaceMonitor& space_;
  const LocalRanges& ranges_;
  double token_bytes_ = 0;  // Negative after a write that was larger than the balance.
  TimePoint refill_time_;
  TimePoint admission_time_ = TimePoint::min();  // Of the last write with a payload.
  TimePoint no_space_end_time_ = TimePoint::min();
  TimePoint backlog_end_time_ = TimePoint::min();
  TimePoint stall_end_time_ = TimePoint::min();
};

}  // namespace zonestore
