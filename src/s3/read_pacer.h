#pragma once

#include <cmath>

#include "runtime/fair_queue.h"
#include "runtime/recent_minimum.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Limits one thread's bulk reads to the rate that does not slow its appends, and divides that rate among credentials.
//
// Reads always get a guaranteed rate. The append latency at that rate is the baseline, and the limit rises above it
// only while the latency stays near the baseline. That needs no knowledge of whether the CPU, a link or the drives are
// the bottleneck. A thread without appends has no limit. See journal/overload.md.
class ReadPacer {
 public:
  explicit ReadPacer(Runtime& runtime) : runtime_(runtime) {}

  void record_append(uint64_t byte_count, Duration latency);

  // A few streams cannot form a long queue, because each reads only so far ahead. They are not paced.
  void add_stream() { ++stream_count_; }
  void remove_stream() { --stream_count_; }

  // Returns false if the caller must await admit_bytes() instead.
  bool try_admit_bytes(uint64_t byte_count);
  Task<> admit_bytes(uint64_t credential_hash, uint64_t byte_count);

 private:
  struct Interval {
    int64_t index = 0;
    double append_count = 0;
    double append_bytes = 0;
    double latency_sum_s = 0;
    Duration min_latency = Duration::max();
    double read_bytes = 0;
    bool has_delayed_read = false;
  };

  void advance_interval();
  void adjust_limit(const Interval& ended);
  double get_guaranteed_rate() const;
  // Returns the current rate.
  double refill_tokens();
  void consume_tokens(uint64_t byte_count);
  Task<> serve_queue();

  Runtime& runtime_;
  Interval interval_;
  uint32_t stream_count_ = 0;
  // Moving averages. Rates are per second, and in bytes unless named otherwise.
  double append_count_rate_ = 0;
  double append_rate_ = 0;
  double baseline_latency_s_ = 0;
  RecentMinimum min_latency_;

  double rate_limit_ = 0;
  bool is_in_slow_start_ = true;
  double token_bytes_ = INFINITY;
  TimePoint refill_time_;
  FairQueue queue_;
  TaskScope scope_;
};

}  // namespace zonestore
