#pragma once

#include <chrono>
#include <cstdint>

namespace zonestore {

// Decides whether a thread delays writes so that they share wake-ups and log rounds (journal/batching.md).
//
// A delay costs no throughput if clients write on their own schedule, as vehicles do, but it does if each waits for its
// last response. Both can have the same rate and concurrency, so the thread tries batching, and continues only while
// the rate of writes stays. Trials start at multiples of the Unix time, so that all gateways delay a client at once.
class BatchPacer {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;
  using Duration = std::chrono::nanoseconds;

  // While one exists, the event loop has no period. The input that starts a read ends one: see
  // DescriptorWatcher::set_urgent_input().
  class [[nodiscard]] Exemption {
   public:
    explicit Exemption(BatchPacer& pacer) : pacer_(pacer) { ++pacer_.exemption_count_; }
    Exemption(const Exemption&) = delete;
    Exemption& operator=(const Exemption&) = delete;
    ~Exemption() { --pacer_.exemption_count_; }

   private:
    BatchPacer& pacer_;
  };

  // Counts a write that a client has sent to this thread. `is_concurrent` says that another request is in progress.
  void record_write(TimePoint now, int64_t unix_time_ms, bool is_concurrent);

  // The minimum intervals between the polls of the event loop, and between the rounds of a log. 0 unless it batches.
  Duration get_loop_period(TimePoint now) const { return exemption_count_ == 0 ? get_period(now) : Duration(); }
  Duration get_round_interval(TimePoint now) const;

 private:
  Duration get_period(TimePoint now) const { return now < end_time_ ? period_ : Duration(); }
  void start_slot(TimePoint now, int64_t slot_number);
  void start_trial(TimePoint now);
  void set_rate(double rate);

  int64_t slot_number_ = 0;
  TimePoint slot_start_time_;
  int64_t write_count_ = 0;  // In this slot.
  int64_t concurrent_count_ = 0;
  double rate_ = 0;  // Writes per second.
  Duration period_{};
  Duration time_per_write_{};
  TimePoint write_time_;
  TimePoint start_time_;
  TimePoint end_time_;  // Of batching. Each write postpones it.
  int exemption_count_ = 0;
};

}  // namespace zonestore
