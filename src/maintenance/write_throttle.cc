#include "maintenance/write_throttle.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/probe.h"

namespace zonestore {
namespace {

// The lower bound exceeds the delay of free zone counts.
constexpr double kMinHorizonSeconds = 0.06;
constexpr double kMaxHorizonSeconds = 1;
// While GC limits the write rate, the horizon settles where the pressure has this value. At a higher pressure GC
// accepts worse victims, which would lower the rate further.
constexpr double kSaturationPressure = 0.55;
constexpr double kHorizonGainPerSecond = 8;
constexpr Duration kBurstDuration = 20ms;
constexpr Duration kMaxWait = 1s;
constexpr Duration kMaxSleep = 10ms;
constexpr Duration kMaxSpaceAge = 100ms;
constexpr double kRecordOverheadBytes = 512;

}  // namespace

Task<Result<Semaphore::Permit>> WriteThrottle::admit_write(uint64_t payload_bytes, bool continues_body,
                                                           size_t range_count) {
  Runtime& runtime = services_.runtime;
  // Under overload a write reaches the head of the queue at about kMaxWait. A continuation then stays there.
  const TimePoint deadline = runtime.get_time() + (continues_body ? 2 : 1) * kMaxWait;
  Semaphore::Permit lock = queue_lock_.try_acquire();
  if (!lock) lock = co_await queue_lock_.acquire();
  while (true) {
    const double local_count = std::max(1.0, static_cast<double>(range_count));
    const double share = local_count / std::max<double>(local_count, space_.get_cluster_space().range_count());
    const double rate = refill_tokens(share);
    if (token_bytes_ > 0 && has_headroom(payload_bytes, share)) break;
    services_.targets.refresh_space(kMaxSpaceAge);
    const bool is_exhausted = exhaustion_time_ && runtime.get_time() - *exhaustion_time_ >= kMaxWait;
    if (runtime.get_time() >= deadline || (is_exhausted && space_.is_cluster_full()))
      co_return std::unexpected(make_refusal());
    ZS_PROBE("admission.write_delayed");
    const double delay_s = std::clamp(rate > 0 ? -token_bytes_ / rate : 1, to_seconds(500us), to_seconds(kMaxSleep));
    thread_local auto& delay_counter =
        get_counter("zonestore_write_throttle_seconds_total", "Time during which writes waited for free zones.");
    delay_counter.Increment(delay_s);
    co_await runtime.sleep_for(std::chrono::ceil<Duration>(delay_s * 1s));
  }
  token_bytes_ -= static_cast<double>(payload_bytes) + kRecordOverheadBytes;
  co_return uncommitted_bytes_.try_acquire(payload_bytes);
}

bool WriteThrottle::has_headroom(uint64_t payload_bytes, double share) {
  const Headroom& headroom = space_.get_headroom();
  // Other threads have uncommitted writes too. Those that queue behind stalled logs take their zones all at once.
  const double uncommitted_bytes = static_cast<double>(UINT64_MAX - uncommitted_bytes_.get_available_units()) / share;
  // With small zones, large payloads could use up the reserve.
  return headroom.bytes - uncommitted_bytes >=
         std::min(static_cast<double>(payload_bytes), 2 * headroom.throttle_bytes);
}

double WriteThrottle::refill_tokens(double share) {
  const TimePoint now = services_.runtime.get_time();
  const Headroom& headroom = space_.get_headroom();
  double rate = 0;
  if (headroom.bytes > 0) {
    const double elapsed_s = to_seconds(std::min(now - refill_time_, kBurstDuration));
    horizon_s_ *= 1 + (kHorizonGainPerSecond * elapsed_s * (headroom.get_pressure() - kSaturationPressure));
    horizon_s_ = std::clamp(horizon_s_, kMinHorizonSeconds, kMaxHorizonSeconds);
    rate = share * headroom.bytes / std::max(horizon_s_, kMinHorizonSeconds * headroom.throttle_bytes / headroom.bytes);
    exhaustion_time_.reset();
  } else if (!exhaustion_time_ || now - refill_time_ > kMaxWait) {
    exhaustion_time_ = now;
  }
  token_bytes_ = std::min(token_bytes_ + (rate * to_seconds(now - refill_time_)), rate * to_seconds(kBurstDuration));
  refill_time_ = now;
  return rate;
}

Error WriteThrottle::make_refusal() {
  const auto count_refusal = [](const char* reason) {
    get_counter("zonestore_writes_refused_total", "Writes refused before they were logged.", {{"reason", reason}})
        .Increment();
  };
  if (const size_t domain_count = space_.get_headroom().domain_count; domain_count < kReplicaCount) {
    count_refusal("failure_domains");
    return {ErrorCode::kUnavailable,
            fmt::format("a write needs {} failure domains, and writable_domain_count={}", kReplicaCount, domain_count)};
  }
  if (space_.is_cluster_full()) {
    ZS_PROBE("admission.cluster_full");
    count_refusal("full");
    return {ErrorCode::kNoSpace,
            fmt::format("the cluster is full at live_fraction={:.3f}: delete objects or add targets",
                        space_.get_live_fraction())};
  }
  count_refusal("gc_behind");
  return {ErrorCode::kOverloaded, "garbage collection has not yet freed enough zones"};
}

}  // namespace zonestore
