#pragma once

#include <cmath>
#include <utility>

#include "runtime/runtime.h"

namespace zonestore {

// A moving average of the share of the time in which a thread runs.
class UtilizationMeter {
 public:
  // Returns the new average.
  double add_sample(TimePoint now, Duration cpu_time) {
    const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
    const double used_s = to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time));
    if (elapsed_s > 0)
      utilization_ = std::lerp(used_s / elapsed_s, utilization_, std::exp(-elapsed_s / kTimeConstantSeconds));
    return utilization_;
  }

 private:
  static constexpr double kTimeConstantSeconds = 1;

  TimePoint sample_time_;
  Duration cpu_time_{};
  double utilization_ = 0;
};

}  // namespace zonestore
