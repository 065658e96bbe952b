#include "gateway/credit_issuer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kTargetQueueDelay = 20ms;
constexpr Duration kMaxBurstDelay = 200ms;
// A queue that never empties would otherwise become part of the base latency.
constexpr Duration kMaxBaseLatency = 80ms;
// Enough for full rounds, and for some throughput after the drives have suddenly become slow.
constexpr uint64_t kMinWindowBytes = kMaxWindowBytes / 8;

}  // namespace

void CreditIssuer::record_response(TimePoint now, uint64_t cost, Duration latency) {
  interval_bytes_ += cost;
  interval_min_latency_ = std::min(interval_min_latency_, latency);
  if (now - interval_start_time_ >= kInterval) end_interval(now);
}

uint64_t CreditIssuer::issue_credit(TimePoint now, uint64_t sender_id) {
  if (now - sender_period_start_time_ >= kCreditLifetime) {
    sender_period_start_time_ = now;
    previous_senders_ = std::exchange(senders_, {});
  }
  uint64_t request_count = ++senders_.request_counts[sender_id];
  ++senders_.total_request_count;
  const auto& previous_counts = previous_senders_.request_counts;
  if (const auto entry = previous_counts.find(sender_id); entry != previous_counts.end())
    request_count += entry->second;
  const uint64_t total_request_count = senders_.total_request_count + previous_senders_.total_request_count;
  const uint64_t sender_count = std::max(senders_.request_counts.size(), previous_counts.size());
  return std::max(window_bytes_ / sender_count, window_bytes_ * request_count / total_request_count);
}

void CreditIssuer::end_interval(TimePoint now) {
  const auto get_served_bytes = [&](Duration duration) -> uint64_t {
    return interval_bytes_ * (duration / 1us) / ((now - interval_start_time_) / 1us);
  };
  const Duration target_latency =
      std::min(base_latency_.add_sample(now, interval_min_latency_), kMaxBaseLatency) + kTargetQueueDelay;
  if (interval_min_latency_ > target_latency) {
    ZS_PROBE("gateway.credits_reduced");
    congestion_end_time_ = now + kCreditLifetime;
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
