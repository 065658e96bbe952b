#include "maintenance/window_sizer.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kTargetQueueDelay = 20ms;
constexpr Duration kMaxBurstDelay = 200ms;
// A queue that never empties would otherwise become part of the base latency.
constexpr Duration kMaxBaseLatency = 80ms;
constexpr Duration kCongestionDuration = 1s;

}  // namespace

void WindowSizer::record_response(TimePoint now, uint64_t cost, Duration latency) {
  interval_bytes_ += cost;
  interval_min_latency_ = std::min(interval_min_latency_, latency);
  if (now - interval_start_time_ >= kInterval) end_interval(now);
}

void WindowSizer::end_interval(TimePoint now) {
  const auto get_served_bytes = [&](Duration duration) -> uint64_t {
    return interval_bytes_ * (duration / 1us) / ((now - interval_start_time_) / 1us);
  };
  const Duration target_latency =
      std::min(base_latency_.add_sample(now, interval_min_latency_), kMaxBaseLatency) + kTargetQueueDelay;
  if (interval_min_latency_ > target_latency) {
    ZS_PROBE("write_queue.window_reduced");
    congestion_end_time_ = now + kCongestionDuration;
    // One interval without commits, as during a hedge, does not show the rate.
    window_bytes_ = std::clamp(get_served_bytes(target_latency), window_bytes_ / 2, window_bytes_);
  } else {
    window_bytes_ =
        std::min(window_bytes_ + (window_bytes_ / 4), std::max(get_served_bytes(kMaxBurstDelay), kInitialWindowBytes));
  }
  window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes, kMaxWindowBytes);
  interval_start_time_ = now;
  interval_bytes_ = 0;
  interval_min_latency_ = Duration::max();
}

}  // namespace zonestore
