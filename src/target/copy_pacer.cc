#include "target/copy_pacer.h"

#include <algorithm>
#include <utility>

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

Duration CollectionPacer::charge_batch(TimePoint now, Batch batch, uint64_t total_log_bytes, double concurrency) {
  constexpr uint64_t kFreedPercentOfLog = 125;
  constexpr uint64_t kBurstBytes = uint64_t{64} << 20;  // It covers the concurrent groups of small zones.
  constexpr double kConcurrencyFactor = 0.125;
  const uint64_t log_bytes = total_log_bytes - std::exchange(total_log_bytes_, total_log_bytes);
  excess_bytes_ -= std::min(excess_bytes_, log_bytes * kFreedPercentOfLog / 100);
  if (excess_bytes_ < kBurstBytes) {
    excess_bytes_ += batch.freed_bytes;
    return {};
  }
  const auto charge = std::chrono::ceil<Duration>(batch.duration / (concurrency * kConcurrencyFactor));
  idle_time_ = std::min(std::max(idle_time_, now - batch.duration) + charge, now + kMaxYieldDuration);
  return std::max(idle_time_, now) - now;
}

}  // namespace zonestore
