#pragma once

#include <map>

#include "maintenance/arrival_times.h"
#include "maintenance/space_monitor.h"
#include "range/write_admission.h"

namespace zonestore {

// Paces one gateway thread's writes: in the time of an evacuation, all threads together use at most half of the
// headroom. The rate therefore falls smoothly to what GC frees. Only latency, fairness and the size of GC's groups
// depend on it: the targets enforce the floors.
class WriteThrottle {
 public:
  struct Write {
    uint64_t id;
    WriteSize size;
    bool is_staged;
    ReservedSpace& space;
    size_t range_count;  // On this thread.
  };

  WriteThrottle(SegmentServices& services, SpaceMonitor& space) : services_(services), space_(space) {}

  // See WriteAdmission::admit_write().
  ReadyOrTask<Result<Semaphore::Permit>> admit_write(Write write);
  ArrivalTimes& get_arrival_times() { return arrival_times_; }
  // True for a few seconds after a write has failed with kNoSpace.
  bool has_reported_no_space() const { return services_.runtime.get_time() < no_space_end_time_; }
  // The same after a write has waited for a quarter of its limit.
  bool has_recent_backlog() const { return services_.runtime.get_time() < backlog_end_time_; }
  // The same after a write has failed with kOverloaded, if none has been admitted since or in the seconds before.
  bool has_stalled_writes() const { return services_.runtime.get_time() < stall_end_time_; }

 private:
  struct Wait {
    TimePoint arrival_time;  // Of the write's first attempt.
    TimePoint start_time;
    TimePoint deadline;
  };

  // Returns zero if the write may proceed, and otherwise the time until the next check.
  Duration compute_delay(const Write& write, Duration age);
  Task<Result<void>> wait_in_queue(const Write& write, Wait wait);
  Task<Result<Semaphore::Permit>> wait_for_space(const Write& write, Wait wait);
  Task<Result<Semaphore::Permit>> wait_for_admission(Write write, bool is_paced);
  void record_admission(const Write& write);
  void spend_tokens(WriteSize size);
  bool has_recent_no_space() const;
  bool is_out_of_space(Duration age) const;
  Error refuse_write(uint64_t write_id, Duration age);

  SegmentServices& services_;
  SpaceMonitor& space_;
  double token_bytes_ = 0;  // Negative after a write that was larger than the balance.
  TimePoint refill_time_;
  TimePoint admission_time_ = TimePoint::min();  // Of the last write with a payload.
  TimePoint no_space_end_time_ = TimePoint::min();
  TimePoint backlog_end_time_ = TimePoint::min();
  TimePoint stall_end_time_ = TimePoint::min();
  ArrivalTimes arrival_times_;
  std::multimap<TimePoint, Condition*> queue_;  // The waiting writes, by the arrival of their first attempt.
};

}  // namespace zonestore
