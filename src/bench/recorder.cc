#include "bench/recorder.h"

#include <algorithm>

namespace zonestore::bench {

void Recorder::record_request(std::string_view operation, const HistoryEvent& event, TimePoint scheduled_time,
                              int64_t first_byte_us) {
  if (history_ != nullptr) history_->write_event(event);
  if (const auto violation = check_response(event)) record_violation(*violation);

  TimelineInterval sample{.longest_wait_us = static_cast<uint64_t>(event.wait_us)};
  if (event.is_answered()) {
    const int64_t scheduled_us = to_microseconds(scheduled_time);
    const uint64_t latency_us = event.end_us - scheduled_us;
    OperationStatistics& statistics = statistics_.operations[std::string(operation)];
    statistics.bytes += event.length;
    statistics.latency_histogram.add_sample(latency_us);
    if (first_byte_us != 0) statistics.first_byte_histogram.add_sample(first_byte_us - scheduled_us);
    if (operation != kDuplicateAppend) (event.is_mutation() ? sample.written_bytes : sample.read_bytes) = event.length;
    if (operation == primary_operation_) {
      sample.merge_from({.count = 1, .latency_sum_us = latency_us, .max_latency_us = latency_us});
      add_to_timeline({.scheduled_count = 1, .scheduled_max_latency_us = latency_us}, scheduled_us);
    }
  } else {
    sample.error_count = 1;
    statistics_.add_message("no final response within the request timeout: " + format_event(event));
  }
  add_to_timeline(sample, event.end_us);
}

void Recorder::record_retry(const std::string& cause, TimePoint time) {
  ++statistics_.retry_causes[cause];
  add_to_timeline({.retry_count = 1}, to_microseconds(time));
}

void Recorder::record_violation(const Violation& violation) {
  ++statistics_.violation_count;
  statistics_.add_message(violation.check + ": " + violation.message);
}

void Recorder::record_issue_end(TimePoint time) {
  statistics_.issue_duration_s = static_cast<double>(to_microseconds(time) - phase_start_us_) / 1e6;
}

void Recorder::add_to_timeline(const TimelineInterval& sample, int64_t time_us) {
  const size_t index = std::max<int64_t>(time_us - phase_start_us_, 0) / to_microseconds(timeline_interval_);
  if (index >= statistics_.timeline.size()) statistics_.timeline.resize(index + 1);
  statistics_.timeline[index].merge_from(sample);
  progress_.merge_from(sample);
}

}  // namespace zonestore::bench
