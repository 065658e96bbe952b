#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace zonestore {

// Predicts the latency of an append from the bytes that its gateway thread has in flight, so that a burst on a slow
// link does not look like a failed target. See journal/hedges-on-busy-links.md.
class AppendLatencyModel {
 public:
  // Counts as in flight until it is destroyed.
  class Transfer {
   public:
    Transfer(AppendLatencyModel& model, uint64_t byte_count, TimePoint now)
        : model_(model),
          byte_count_(std::max(byte_count, kMinBytes)),
          queued_bytes_(static_cast<double>(model.bytes_in_flight_ += byte_count_)),
          start_time_(now) {}
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer() { model_.bytes_in_flight_ -= byte_count_; }

    Duration predict_latency() const {
      return std::min(std::chrono::round<Duration>(model_.mean_latency_ * (queued_bytes_ / model_.mean_queued_bytes_)),
                      kMaxLatency);
    }
    void record_success(TimePoint now) {
      model_.mean_latency_ += (std::min(now - start_time_, kMaxLatency) - model_.mean_latency_) / kSampleCount;
      model_.mean_queued_bytes_ += (queued_bytes_ - model_.mean_queued_bytes_) / kSampleCount;
    }

   private:
    AppendLatencyModel& model_;
    const uint64_t byte_count_;
    const double queued_bytes_;  // In flight at its start, with its own.
    const TimePoint start_time_;
  };

 private:
  static constexpr uint64_t kMinBytes = 64 << 10;  // The latency of a smaller append does not depend on its size.
  static constexpr Duration kMaxLatency = 250ms;
  static constexpr int kSampleCount = 16;

  uint64_t bytes_in_flight_ = 0;
  Duration mean_latency_{};
  double mean_queued_bytes_ = kMinBytes;
};

}  // namespace zonestore
