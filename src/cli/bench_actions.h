#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/runner.h"
#include "bench/workloads/fleet.h"

// What the subcommands of `zonestore bench` do. Each prints its result, and returns an error unless it passed.
namespace zonestore::bench {

struct OutputOptions {
  bool print_json = false;
  std::string json_path;
};

// Returns half of the cores that this process may use, and at most 8.
uint64_t get_default_thread_count();

struct Arguments {
  std::string directory;
  std::vector<std::string> endpoints;
  std::vector<std::string> metrics_urls;
  std::string ca_file;
  double fill = 0.85;
  uint64_t capacity_bytes = 0;
  double append_interval_s = 5;
  RunOptions run{.thread_count = get_default_thread_count()};
  OutputOptions output;
};

// Derives the live bytes from the fill, unless `options` has them.
Result<WorkloadDefinition> define_fleet_for_cluster(FleetOptions options, const Arguments& arguments);
Result<void> run_workload(const WorkloadDefinition& workload, Arguments arguments,
                          std::map<std::string, std::string> option_values);
Result<void> check_histories(const std::vector<std::string>& paths, double max_wait_s, const OutputOptions& output);
Result<void> merge_report_files(const std::vector<std::string>& paths, const OutputOptions& output);

}  // namespace zonestore::bench
