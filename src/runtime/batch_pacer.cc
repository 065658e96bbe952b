#include "runtime/batch_pacer.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "runtime/runtime.h"

namespace zonestore {
namespace {

constexpr Duration kSlotLength = 250ms;
constexpr int kSmoothedSlotCount = 4;
// It is the same for all threads. A thread that tried alone would hardly lower the rate, and so would continue.
constexpr int64_t kSlotsPerTrial = 8;
// Clients that wait may replace the others at the same rate. Only a slot without batching reveals that.
constexpr int64_t kSlotsPerPause = 64;
// Below it, a period of the loop rarely has two events.
constexpr double kMinRate = 300;
constexpr double kMinTrialRate = 400;
// A lone client's requests never overlap.
constexpr int64_t kMaxWritesPerConcurrentWrite = 16;

// No thread gives up a trial early, because the last one would then see the rate recover.
constexpr Duration kTrialLength = 48ms;
// Connection pools make one thread's rate vary much more than Poisson arrivals would.
constexpr double kMinRateShare = 0.62;
// After the trial, batching ends once this many fewer writes have arrived than at that share of the rate.
constexpr int kMaxMissingWriteCount = 48;

// A busier thread needs less time to collect a batch, and has less latency to spare.
constexpr double kWritesPerPeriod = 2.4;
constexpr Duration kMaxPeriod = 2500us;
// It falls to half with the period. Near saturation, long iterations fill rounds, and a wait only adds to the tail.
constexpr int kMaxPeriodsPerRound = 4;

}  // namespace

void BatchPacer::record_write(TimePoint now, int64_t unix_time_ms, bool is_concurrent) {
  // A stall, or a pause of all clients, says nothing about their kind.
  const TimePoint previous_time = std::exchange(write_time_, now);
  const Duration max_slack = kMaxMissingWriteCount * time_per_write_;
  if (now >= end_time_ && end_time_ - previous_time > max_slack / 2 && end_time_ > start_time_ + kTrialLength)
    end_time_ = now + (max_slack / 4);
  if (const int64_t slot_number = (unix_time_ms * 1ms) / kSlotLength; slot_number != slot_number_)
    start_slot(now - ((unix_time_ms * 1ms) % kSlotLength), slot_number);
  ++write_count_;
  concurrent_count_ += is_concurrent ? 1 : 0;
  if (now >= end_time_) return;
  if (now >= start_time_ + kTrialLength) {
    end_time_ = std::min(end_time_ + time_per_write_, now + (kMaxMissingWriteCount * time_per_write_));
  } else if (write_count_ * time_per_write_ >= kTrialLength) {
    end_time_ = start_time_ + kTrialLength + (kMaxMissingWriteCount / 2 * time_per_write_);
  }
}

BatchPacer::Duration BatchPacer::get_round_interval(TimePoint now) const {
  // A shorter delay would let some closed loops pass the trial.
  const double share = now < start_time_ + kTrialLength ? 1 : std::max(0.5, 1.0 * period_ / kMaxPeriod);
  return std::chrono::duration_cast<Duration>(share * kMaxPeriodsPerRound * get_period(now));
}

// `now` is the start of the slot. A thread whose first write comes later must not try after the others.
void BatchPacer::start_slot(TimePoint now, int64_t slot_number) {
  const double slot_rate =
      static_cast<double>(write_count_) / to_seconds(std::max(now - slot_start_time_, kSlotLength));
  const bool has_many_clients =
      slot_rate >= kMinTrialRate && kMaxWritesPerConcurrentWrite * concurrent_count_ >= write_count_;
  if (now >= end_time_) {
    if (has_many_clients && end_time_ <= slot_start_time_ && slot_number % kSlotsPerTrial == 0) {
      set_rate(slot_rate);
      start_trial(now);
    }
  } else if ((slot_number + 1) % kSlotsPerPause == 0 || rate_ < kMinRate) {
    end_time_ = now;
  } else if (slot_start_time_ > start_time_) {
    set_rate(rate_ + ((slot_rate - rate_) / kSmoothedSlotCount));
  }
  slot_number_ = slot_number;
  slot_start_time_ = now;
  write_count_ = concurrent_count_ = 0;
}

void BatchPacer::start_trial(TimePoint now) {
  ZS_PROBE("batching.started");
  start_time_ = now;
  end_time_ = now + kTrialLength;
}

void BatchPacer::set_rate(double rate) {
  rate_ = rate;
  time_per_write_ = std::chrono::duration_cast<Duration>(1s / (kMinRateShare * rate));
  period_ = std::min(std::chrono::duration_cast<Duration>(kWritesPerPeriod * 1s / rate), kMaxPeriod);
}

}  // namespace zonestore
