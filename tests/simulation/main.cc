#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "simulation/runner/random_run.h"
#include "simulation/runner/seed_pool.h"
#include "simulation/runner/takeover_run.h"

namespace zonestore::simulation {
namespace {

struct Options {
  std::vector<uint64_t> seeds;
  std::pair<uint64_t, uint64_t> seed_range;
  std::string seed_file;
  uint64_t new_seed_count = 0;
  size_t job_count = std::thread::hardware_concurrency();
  int cpu_limit_seconds = 120;
  RunFocus focus;
  bool runs_takeovers = false;
  bool traces_events = false;
  bool traces_messages = false;
  bool prints_probes = false;
};

void add_options(CLI::App& app, Options& options) {
  CLI::Option_group& seeds = *app.add_option_group("Seeds");
  seeds.add_option("--seed", options.seeds, "One seed; may be repeated");
  seeds.add_option("--seeds", options.seed_range, "Consecutive seeds")->delimiter(':')->type_name("FIRST:COUNT");
  seeds.add_option("--seed-file", options.seed_file, "A file with one seed per line")->check(CLI::ExistingFile);
  seeds.add_option("--new-seeds", options.new_seed_count, "Seeds that change only with the simulated behavior")
      ->type_name("COUNT");
  seeds.require_option();
  app.add_option("--jobs", options.job_count, "Worker processes")->check(CLI::PositiveNumber);
  app.add_option("--cpu-limit", options.cpu_limit_seconds, "CPU seconds after which a seed fails")
      ->check(CLI::PositiveNumber);
  app.add_flag("--takeovers", options.runs_takeovers, "Run directed takeover schedules instead of random faults");
  app.add_flag("--rebuilds", options.focus.loses_coordinator, "Lose and rebuild etcd in every run");
  app.add_flag("--full", options.focus.fills_cluster, "Fill the cluster to 85% or more in every run");
  app.add_flag("--trace", options.traces_events, "Print faults, operations, probes and logs in virtual time");
  app.add_flag("--trace-messages", options.traces_messages, "Also print RPCs and coordinator writes");
  app.add_flag("--probes", options.prints_probes, "Print the execution count of every probe");
}

bool collect_seeds(Options& options) {
  const auto [first_seed, seed_count] = options.seed_range;
  for (uint64_t index = 0; index < seed_count; ++index) options.seeds.push_back(first_seed + index);
  if (options.new_seed_count > 0) {
    // A change that leaves the schedules of the fixed seeds alone must not be able to fail these.
    const uint64_t first_new_seed = run_seed(1).trace_hash >> 24;
    for (uint64_t index = 0; index < options.new_seed_count; ++index) options.seeds.push_back(first_new_seed + index);
  }
  if (options.seed_file.empty()) return true;
  std::ifstream file(options.seed_file);
  for (uint64_t seed = 0; file >> seed;) options.seeds.push_back(seed);
  if (!file.eof()) fmt::print(stderr, "--seed-file={} has a line that is not an integer\n", options.seed_file);
  return file.eof();
}

void print_summary(const Options& options, const PoolResult& result) {
  for (const uint64_t seed : result.aborted_seeds) {
    fmt::print("seed={} FAILED: a signal or the CPU limit ended its process\n", seed);
  }
  size_t executed_count = 0;
  for (const auto& [name, count] : result.probe_counts) {
    executed_count += count > 0 ? 1 : 0;
    if (options.prints_probes) fmt::print("{:>12} {}\n", count > 0 ? std::to_string(count) : "never", name);
  }
  fmt::print("{} seeds, {} failed, {:.3f} CPU seconds per seed, {} of {} probes executed\n", options.seeds.size(),
             result.failed_seeds.size(), result.cpu_seconds / static_cast<double>(options.seeds.size()), executed_count,
             result.probe_counts.size());
  if (!result.failed_seeds.empty()) fmt::print("failed seeds: {}\n", fmt::join(result.failed_seeds, " "));
}

int run_simulator(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Runs ZoneStore clusters under random faults, deterministically, and checks every promise.");
  add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  if (!collect_seeds(options)) return EXIT_FAILURE;

  TraceLevel trace_level = options.traces_events ? TraceLevel::kEvents : TraceLevel::kNone;
  if (options.traces_messages) trace_level = TraceLevel::kMessages;
  const PoolResult result =
      run_seed_pool(options.seeds, options.job_count, options.cpu_limit_seconds, [&](uint64_t seed) {
        const RunResult run =
            options.runs_takeovers ? run_takeover_seed(seed, trace_level) : run_seed(seed, trace_level, options.focus);
        if (run.violation) fmt::print("seed={} FAILED at {}\n", seed, *run.violation);
        if (options.seeds.size() == 1) {
          fmt::print("seed={} trace_hash={:016x} event_count={} virtual_time={:.1f}s\n", seed, run.trace_hash,
                     run.event_count, to_seconds(run.virtual_time));
        }
        return !run.violation;
      });
  print_summary(options, result);
  return result.failed_seeds.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace zonestore::simulation

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  absl::InitializeSymbolizer(arguments[0]);
  absl::InstallFailureSignalHandler({});
  return zonestore::simulation::run_simulator(argument_count, arguments);
}
