#include "range/reserve_throttle.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr double kZonesPerSecond = 0.5;
constexpr Duration kBurstDuration = 250ms;
constexpr size_t kRecordOverheadBytes = 128;
constexpr Duration kMaxWait = 2s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

bool ReserveThrottle::must_wait() const {
  if (checkpointer_.needs_free_zones()) return true;
  return refill_time_ > runtime_.get_time() + kBurstDuration && pool_.has_zone_shortage();
}

Task<Result<void>> ReserveThrottle::admit_mutation(size_t request_bytes) {
  if (!pool_.has_zone_shortage() && !checkpointer_.needs_free_zones()) co_return {};
  const TimePoint deadline = runtime_.get_time() + kMaxWait;
  const Semaphore::Permit lock = co_await queue_lock_.acquire();
  while (must_wait()) {
    if (runtime_.get_time() >= deadline)
      co_return make_error(ErrorCode::kOverloaded, "garbage collection has not yet restored the reserve of free zones");
    ZS_PROBE("admission.delete_delayed");
    co_await runtime_.sleep_for(kPollInterval);
  }
  const double zone_count =
      static_cast<double>(request_bytes + kRecordOverheadBytes) / static_cast<double>(pool_.get_zone_capacity_bytes());
  refill_time_ =
      std::max(refill_time_, runtime_.get_time()) + std::chrono::ceil<Duration>(zone_count / kZonesPerSecond * 1s);
  co_return {};
}

}  // namespace zonestore
