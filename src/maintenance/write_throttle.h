#pragma once

#include <map>

#include "maintenance/arrival_times.h"
#include "maintenance/space_monitor.h"
#include "runtime/task.h"

namespace zonestore {

// Limits one gateway thread's write rate to its share of the cluster's headroom, so that the rate falls to zero as the
// targets approach their reserves.
class WriteThrottle {
 public:
  WriteThrottle(SegmentServices& services, SpaceMonitor& space) : services_(services), space_(space) {}

  // See WriteAdmission::admit_write(). Also fails with kUnavailable if fewer than three failure domains are up.
  // `range_count` is the number of ranges on this thread.
  Task<Result<Semaphore::Permit>> admit_write(std::string_view key, uint64_t payload_bytes, bool continues_body,
                                              size_t range_count);

  // True for a few seconds after a write has failed with kNoSpace.
  bool has_reported_no_space() const { return services_.runtime.get_time() < no_space_end_time_; }

 private:
  // Returns zero if the write may proceed, and otherwise the time until the next check.
  Duration compute_delay(uint64_t payload_bytes, size_t range_count, Duration age);
  Task<Result<void>> wait_in_queue(TimePoint arrival_time, TimePoint deadline, uint64_t payload_bytes,
                                   size_t range_count);
  // Returns the current rate limit in bytes per second. `share` is this thread's fraction of the headroom.
  double refill_tokens(double share);
  bool has_headroom(uint64_t payload_bytes, double share);
  bool has_recent_no_space() const;
  bool is_out_of_space(Duration age) const;
  Error make_refusal(Duration age);

  SegmentServices& services_;
  SpaceMonitor& space_;
  double token_bytes_ = 0;  // Negative after a write that was larger than the balance.
  double horizon_s_ = 0;    // All threads together take at least this long to use the headroom.
  TimePoint refill_time_;
  TimePoint admission_time_ = TimePoint::min();  // Of the last write with a payload.
  TimePoint no_space_end_time_ = TimePoint::min();
  ArrivalTimes arrival_times_;
  std::multimap<TimePoint, Condition*> queue_;  // The waiting writes, by the arrival of their first attempt.
  Semaphore uncommitted_bytes_{UINT64_MAX};     // Only counts them.
};

}  // namespace zonestore
