#include "target/copy_pacer.h"

#include <algorithm>

namespace zonestore {
namespace {

constexpr std::array kConcurrencyFactors{4.0, 1.0, 0.25};
// A longer batch was delayed by a fault, and its duration does not measure the load that it caused.
constexpr Duration kMaxBatchDuration = 100ms;
// Higher priorities postpone a batch by at most this, so that its copy neither times out nor loses its zone.
constexpr Duration kMaxYieldDuration = 250ms;

}  // namespace

Duration CopyPacer::charge_batch(TimePoint now, pb::CopyPriority priority, Duration batch_duration,
                                 double concurrency) {
  const Duration pause = std::max(idle_times_.at(priority), now) - now;
  for (size_t index = priority; index < idle_times_.size(); ++index) {
    TimePoint& idle_time = idle_times_.at(index);
    const auto charge = std::min(batch_duration, kMaxBatchDuration) / (concurrency * kConcurrencyFactors.at(index));
    const TimePoint charged_time = std::max(idle_time, now) + std::chrono::ceil<Duration>(charge);
    const bool is_own = index == static_cast<size_t>(priority);
    idle_time = is_own ? charged_time : std::max(idle_time, std::min(charged_time, now + kMaxYieldDuration));
  }
  return pause;
}

}  // namespace zonestore
