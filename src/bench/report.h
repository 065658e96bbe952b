#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/statistics.h"

namespace zonestore::bench {

inline constexpr uint64_t kReplicationFactor = 3;
inline constexpr std::string_view kMeasurePhase = "measure";
inline constexpr std::string_view kBurstPhase = "burst";

// The result of a run. docs/benchmark.md describes its JSON form.
struct Report {
  // Returns whether no request failed and no promise was violated.
  bool is_passed() const;
  // Returns the primary operations per second.
  double get_rate(const PhaseStatistics& phase) const;
  // Returns whether an open-loop phase sustained its offered rate within the p99 limit.
  bool meets_latency_limit(const PhaseStatistics& phase) const;

  std::string workload;
  std::string primary_operation;
  double p99_limit_ms = 0;
  double timeline_interval_s = 0;
  std::map<std::string, std::string> options;
  std::vector<PhaseStatistics> phases;
};

std::string format_json_report(const Report& report);
std::string format_text_report(const Report& report);
Result<Report> parse_json_report(std::string_view text);
// Combines the reports of generators that ran the same phases at the same time. Requires: !reports.empty().
Result<Report> merge_reports(std::span<const Report> reports);

}  // namespace zonestore::bench
