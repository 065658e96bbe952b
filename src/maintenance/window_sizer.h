#pragma once

#include "protocol/write_grant.h"
#include "runtime/recent_minimum.h"

namespace zonestore {

// Decides how many payload bytes an owner's WriteQueue admits at a time. While even the fastest write of an interval
// has queued in a link or a drive, the window is what the measured rate needs for a short queue there. Otherwise it has
// room for bursts.
class WindowSizer {
 public:
  // `latency` runs from the sender's send time, and excludes the wait in the WriteQueue.
  void record_response(TimePoint now, uint64_t cost, Duration latency);
  uint64_t get_window_bytes() const { return window_bytes_; }
  bool is_congested(TimePoint now) const { return now < congestion_end_time_; }

 private:
  void end_interval(TimePoint now);

  uint64_t window_bytes_ = kInitialWindowBytes;
  TimePoint interval_start_time_;
  uint64_t interval_bytes_ = 0;
  Duration interval_min_latency_ = Duration::max();
  RecentMinimum base_latency_;
  TimePoint congestion_end_time_;
};

}  // namespace zonestore
