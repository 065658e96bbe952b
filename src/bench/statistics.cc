#include "bench/statistics.h"

#include <algorithm>

namespace zonestore::bench {

void TimelineInterval::merge_from(const TimelineInterval& other) {
  count += other.count;
  latency_sum_us += other.latency_sum_us;
  max_latency_us = std::max(max_latency_us, other.max_latency_us);
  longest_wait_us = std::max(longest_wait_us, other.longest_wait_us);
  written_bytes += other.written_bytes;
  read_bytes += other.read_bytes;
  retry_count += other.retry_count;
  error_count += other.error_count;
  scheduled_count += other.scheduled_count;
  scheduled_max_latency_us = std::max(scheduled_max_latency_us, other.scheduled_max_latency_us);
}

void PhaseStatistics::merge_from(const PhaseStatistics& other) {
  duration_s = std::max(duration_s, other.duration_s);
  issue_duration_s = std::max(issue_duration_s, other.issue_duration_s);
  client_cpu_seconds += other.client_cpu_seconds;
  unsent_count += other.unsent_count;
  violation_count += other.violation_count;
  for (const auto& [operation_name, source] : other.operations) {
    OperationStatistics& destination = operations[operation_name];
    destination.bytes += source.bytes;
    destination.latency_histogram.merge_from(source.latency_histogram);
    destination.first_byte_histogram.merge_from(source.first_byte_histogram);
  }
  for (const auto& [cause, count] : other.retry_causes) retry_causes[cause] += count;
  for (const std::string& message : other.messages) add_message(message);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t index = 0; index < other.timeline.size(); ++index) timeline[index].merge_from(other.timeline[index]);
  // All generators observe the same servers, so their usage does not add up.
  if (server.drive_written_bytes.empty()) server = other.server;
}

void PhaseStatistics::add_message(std::string message) {
  constexpr size_t kMaxMessageCount = 20;
  if (messages.size() < kMaxMessageCount) messages.push_back(std::move(message));
}

TimelineInterval PhaseStatistics::get_totals() const {
  TimelineInterval totals;
  for (const TimelineInterval& interval : timeline) totals.merge_from(interval);
  return totals;
}

}  // namespace zonestore::bench
