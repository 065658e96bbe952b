#pragma once

#include <algorithm>
#include <utility>

#include "runtime/runtime.h"

namespace zonestore {

// The minimum of the samples of the current and the previous period. Of latencies, it is the part that is not queueing.
class RecentMinimum {
 public:
  // Returns the new minimum.
  Duration add_sample(TimePoint now, Duration sample) {
    if (now - period_start_time_ >= kPeriod) {
      period_start_time_ = now;
      previous_minimum_ = std::exchange(minimum_, sample);
    }
    minimum_ = std::min(minimum_, sample);
    return std::min(minimum_, previous_minimum_);
  }

 private:
  static constexpr Duration kPeriod = 5s;

  TimePoint period_start_time_;
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
};

}  // namespace zonestore
