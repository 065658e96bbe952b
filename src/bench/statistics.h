#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "bench/histogram.h"

namespace zonestore::bench {

struct OperationStatistics {
  uint64_t bytes = 0;
  LatencyHistogram latency_histogram;
  LatencyHistogram first_byte_histogram;
};

// The requests that ended in one interval, except for the last two fields.
struct TimelineInterval {
  void merge_from(const TimelineInterval& other);

  uint64_t count = 0;  // This field and the latencies cover the primary operation only.
  uint64_t latency_sum_us = 0;
  uint64_t max_latency_us = 0;
  uint64_t longest_wait_us = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t retry_count = 0;
  uint64_t error_count = 0;
  uint64_t scheduled_count = 0;  // The answered primary operations that were scheduled in the interval.
  uint64_t scheduled_max_latency_us = 0;
};

using NamedValues = std::map<std::string, double>;

// The resources that the servers used.
struct ServerUsage {
  NamedValues cpu_seconds;          // By role.
  NamedValues resident_bytes;       // By role, at the end.
  NamedValues drive_written_bytes;  // By kind.
  NamedValues drive_read_bytes;     // One entry, `total`.
  NamedValues gc_copy_bytes;        // By source.
};

// The measurements of one phase, from one thread or merged over threads and generators.
struct PhaseStatistics {
  void merge_from(const PhaseStatistics& other);
  void add_message(std::string message);
  TimelineInterval get_totals() const;

  std::string name;
  double offered_rate = 0;  // 0 for a closed loop.
  double start_unix_s = 0;
  double duration_s = 0;        // Until the last response.
  double issue_duration_s = 0;  // The time during which operations were issued, to which all rates refer.
  double client_cpu_seconds = 0;
  uint64_t unsent_count = 0;  // Scheduled operations that the open loop had not started at the end.
  uint64_t violation_count = 0;
  std::map<std::string, OperationStatistics, std::less<>> operations;
  std::map<std::string, uint64_t> retry_causes;
  std::vector<std::string> messages;  // The first errors and violations.
  std::vector<TimelineInterval> timeline;
  ServerUsage server;
};

}  // namespace zonestore::bench
