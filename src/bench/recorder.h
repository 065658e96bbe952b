#pragma once

#include <string_view>
#include <utility>

#include "bench/history/checker.h"
#include "bench/statistics.h"
#include "runtime/runtime.h"

namespace zonestore::bench {

// The second copy of an append, whose bytes do not count as written.
inline constexpr std::string_view kDuplicateAppend = "duplicate_append";

inline int64_t to_microseconds(Duration duration) { return duration / 1us; }
inline int64_t to_microseconds(TimePoint time) { return to_microseconds(time.time_since_epoch()); }
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Collects the statistics and the history of one thread.
class Recorder {
 public:
  // `history` may be null.
  Recorder(std::string_view primary_operation, Duration timeline_interval, HistoryWriter* history)
      : primary_operation_(primary_operation), timeline_interval_(timeline_interval), history_(history) {}

  void start_phase(TimePoint start) { phase_start_us_ = to_microseconds(start); }
  PhaseStatistics take_statistics() { return std::exchange(statistics_, {}); }
  // Returns the requests that have ended since the previous call.
  TimelineInterval take_progress() { return std::exchange(progress_, {}); }
  // Returns whether any request has failed or violated a promise.
  bool has_failure() const { return !statistics_.messages.empty(); }

  // `first_byte_us` is the time of the first body byte of a GET, and otherwise 0.
  void record_request(std::string_view operation, const HistoryEvent& event, TimePoint scheduled_time,
                      int64_t first_byte_us);
  void record_retry(const std::string& cause, TimePoint time);
  void record_violation(const Violation& violation);
  void record_unsent(uint64_t count) { statistics_.unsent_count += count; }
  void record_issue_end(TimePoint time);

 private:
  void add_to_timeline(const TimelineInterval& sample, int64_t time_us);

  std::string_view primary_operation_;
  Duration timeline_interval_;
  HistoryWriter* history_;
  int64_t phase_start_us_ = 0;
  PhaseStatistics statistics_;
  TimelineInterval progress_;
};

}  // namespace zonestore::bench
