#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace zonestore {

// Estimates how long a drive's next command will take, from its recent commands and those in flight.
class LatencyEstimator {
 public:
  void start_command(TimePoint now) {
    if (now - progress_time_ >= kLifetime) mean_latency_ = {};
    if (in_flight_count_++ == 0) progress_time_ = now;
  }

  void end_command(TimePoint start_time, TimePoint now) {
    --in_flight_count_;
    progress_time_ = now;
    mean_latency_ += (std::min(now - start_time, kMaxSample) - mean_latency_) / 4;
  }

  Duration get_latency(TimePoint now) const {
    if (in_flight_count_ > 0) return std::max(mean_latency_, now - progress_time_);
    return now - progress_time_ < kLifetime ? mean_latency_ : Duration();
  }

 private:
  // A slow drive is avoided, so it gets no commands that could show its recovery until the estimate expires.
  static constexpr Duration kLifetime = 3s;
  // Bounds the effect of one pause of the process.
  static constexpr Duration kMaxSample = 1s;

  uint32_t in_flight_count_ = 0;
  TimePoint progress_time_;
  Duration mean_latency_{};
};

}  // namespace zonestore
