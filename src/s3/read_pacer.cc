#include "s3/read_pacer.h"

#include <algorithm>

#include "base/metrics.h"

namespace zonestore {
namespace {

constexpr int64_t kIntervalMs = 100;
constexpr double kIntervalSeconds = kIntervalMs / 1000.0;
// One of this many intervals measures the baseline. They follow the wall clock, so all gateways choose the same one.
constexpr int64_t kIntervalsPerProbe = 10;
constexpr double kSampleWeight = 0.25;

constexpr uint32_t kMaxUnpacedStreamCount = 2;
constexpr double kMinAppendsPerSecond = 50;  // Fewer give no usable latency.
constexpr double kGuaranteedBytesPerAppendedByte = 1.5;
constexpr double kMinGuaranteedRate = 32e6;
constexpr double kBurstSeconds = 0.25;

// Reads may add the larger of these two to the mean latency. The limit rises while they add less than half of that.
constexpr double kToleratedShareOfBaseline = 0.35;
constexpr double kMinToleratedSeconds = 0.0005;
constexpr double kSlowStartFactor = 1.5;
constexpr double kIncreaseFactor = 1.05;
constexpr double kDecreaseFactor = 0.7;
// A probe does not drain a long backlog of appends, which must not become the baseline.
constexpr Duration kMaxBaselineQueueDelay = 3ms;

}  // namespace

void ReadPacer::record_append(uint64_t byte_count, Duration latency) {
  advance_interval();
  ++interval_.append_count;
  interval_.append_bytes += static_cast<double>(byte_count);
  interval_.latency_sum_s += to_seconds(latency);
  interval_.min_latency = std::min(interval_.min_latency, latency);
}

bool ReadPacer::try_admit_bytes(uint64_t byte_count) {
  if (stream_count_ <= kMaxUnpacedStreamCount) return true;
  refill_tokens();
  if (token_bytes_ <= 0 || queue_.find_next() != nullptr) return false;
  consume_tokens(byte_count);
  return true;
}

Task<> ReadPacer::admit_bytes(uint64_t credential_hash, uint64_t byte_count) {
  FairQueue::Entry entry;
  entry.byte_count = byte_count;
  queue_.push_entry(credential_hash, runtime_.get_time(), entry);
  if (scope_.empty()) scope_.spawn(serve_queue());
  co_await entry.served.wait();
}

void ReadPacer::advance_interval() {
  const int64_t index = runtime_.get_unix_time_ms() / kIntervalMs;
  if (index == interval_.index) return;
  const Interval ended = std::exchange(interval_, {.index = index});
  const double idle_decay = std::pow(1 - kSampleWeight, std::abs(index - ended.index) - 1);
  append_count_rate_ = idle_decay * std::lerp(append_count_rate_, ended.append_count / kIntervalSeconds, kSampleWeight);
  append_rate_ = idle_decay * std::lerp(append_rate_, ended.append_bytes / kIntervalSeconds, kSampleWeight);
  if (ended.append_count > 0) adjust_limit(ended);
}

void ReadPacer::adjust_limit(const Interval& ended) {
  const double latency_s = ended.latency_sum_s / ended.append_count;
  const double read_rate = ended.read_bytes / kIntervalSeconds;
  const bool is_probe = ended.index % kIntervalsPerProbe == 0;
  if (baseline_latency_s_ == 0) baseline_latency_s_ = latency_s;
  // A failover must not raise the baseline for seconds, and the work that paced reads leave behind hardly at all.
  const double max_sample_s = (ended.has_delayed_read ? 1.05 : 2) * baseline_latency_s_;
  if (is_probe || read_rate <= get_guaranteed_rate())
    baseline_latency_s_ = std::lerp(baseline_latency_s_, std::min(latency_s, max_sample_s), kSampleWeight);
  baseline_latency_s_ = std::min(
      baseline_latency_s_,
      to_seconds((2 * min_latency_.add_sample(runtime_.get_time(), ended.min_latency)) + kMaxBaselineQueueDelay));
  if (is_probe) return;
  rate_limit_ = std::max(rate_limit_, get_guaranteed_rate());
  const double tolerance_share = (latency_s - baseline_latency_s_) /
                                 std::max(kToleratedShareOfBaseline * baseline_latency_s_, kMinToleratedSeconds);
  // A limit that is not reached decays too, or it would admit any later burst.
  const bool is_unused = 2 * read_rate < rate_limit_;
  if (is_unused || tolerance_share > 1) {
    rate_limit_ *= kDecreaseFactor;
    is_in_slow_start_ = !ended.has_delayed_read && read_rate <= get_guaranteed_rate();
  } else if (ended.has_delayed_read && tolerance_share <= 0.5) {
    rate_limit_ *= is_in_slow_start_ ? kSlowStartFactor : kIncreaseFactor;
  }
}

double ReadPacer::get_guaranteed_rate() const {
  return std::max(kMinGuaranteedRate, kGuaranteedBytesPerAppendedByte * append_rate_);
}

double ReadPacer::refill_tokens() {
  advance_interval();
  const double rate = std::max(get_guaranteed_rate(), interval_.index % kIntervalsPerProbe == 0 ? 0 : rate_limit_);
  const double elapsed_s = to_seconds(runtime_.get_time() - std::exchange(refill_time_, runtime_.get_time()));
  token_bytes_ = append_count_rate_ < kMinAppendsPerSecond ? INFINITY : token_bytes_ + (rate * elapsed_s);
  token_bytes_ = std::min(token_bytes_, kBurstSeconds * get_guaranteed_rate());
  return rate;
}

void ReadPacer::consume_tokens(uint64_t byte_count) {
  token_bytes_ -= static_cast<double>(byte_count);
  interval_.read_bytes += static_cast<double>(byte_count);
}

Task<> ReadPacer::serve_queue() {
  thread_local auto& delay_counter =
      get_counter("zonestore_read_throttle_seconds_total", "Time during which bulk reads waited in favor of appends.");
  while (const FairQueue::Entry* entry = queue_.find_next()) {
    const double rate = refill_tokens();
    if (token_bytes_ > 0) {
      consume_tokens(entry->byte_count);
      queue_.serve_next();
      continue;
    }
    interval_.has_delayed_read = true;
    const double delay_s = (1 - token_bytes_) / rate;
    delay_counter.Increment(delay_s);
    co_await runtime_.sleep_for(std::chrono::ceil<Duration>(delay_s * 1s));
  }
}

}  // namespace zonestore
