#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/report.h"
#include "bench/server_probe.h"
#include "bench/workload.h"

namespace zonestore::bench {

// Rates are totals over all generators. Thread and connection counts are per generator.
struct RunOptions {
  ClientOptions client;
  // Called at the start and end of each phase, because servers may restart. May be null.
  std::function<std::vector<ServerProcess>()> list_servers;

  uint64_t seed = 0;
  uint64_t client_index = 0;
  uint64_t client_count = 1;
  uint64_t thread_count = 1;
  uint64_t closed_loop_concurrency = 128;
  uint64_t open_loop_concurrency = 2048;

  double duration_s = 30;
  std::vector<double> rates{0};  // One measure phase each. 0 is a closed loop.
  // Sends every arrival of an open loop, however late, and lets consecutive open loops follow one schedule. It is off
  // because an overloaded phase then has no time limit and delays the next ones. Turn it on to measure recovery from an
  // outage or overload (journal/load-generator.md).
  bool keeps_backlog = false;
  uint64_t search_step_count = 0;
  double p99_limit_ms = 25;
  double burst_delete_share = 0;
  double start_unix_s = 0;  // The earliest start of the first measure phase.
  bool skip_audit = false;
  bool delete_objects = false;

  std::string history_path;
  double timeline_interval_s = 1;
  double progress_interval_s = 1;  // 0 prints no progress.
};

// Runs the phases of `workload`, and prints progress to standard error. SIGINT or SIGTERM skips to the audit, and a
// second signal ends the process.
Result<Report> run_benchmark(const WorkloadDefinition& workload, RunOptions options);

}  // namespace zonestore::bench
