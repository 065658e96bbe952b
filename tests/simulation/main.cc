#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <fstream>
#include <span>
#include <thread>

#include "base/result.h"
#include "simulation/faults/lasting_fault_generator.h"
#include "simulation/runner/lasting_run.h"
#include "simulation/runner/random_run.h"
#include "simulation/runner/seed_pool.h"
#include "simulation/runner/takeover_run.h"

namespace zonestore::simulation {
namespace {

struct RunKind {
  RunFocus focus;
  bool runs_takeovers = false;
  bool has_lasting_faults = false;
  LastingOptions lasting;
};

struct Run {
  uint64_t seed = 0;
  RunKind kind;
};

struct Options {
  std::vector<uint64_t> seeds;
  std::pair<uint64_t, uint64_t> seed_range;
  std::string seed_file;
  uint64_t new_seed_count = 0;
  size_t job_count = std::thread::hardware_concurrency();
  int cpu_limit_seconds = 120;
  RunKind kind;
  bool traces_events = false;
  bool traces_messages = false;
  bool prints_probes = false;
};

// Returns an error message, or an empty string.
std::string check_fault_filter(const std::string& filter) {
  return is_valid_fault_filter(filter) ? "" : "it is no role, no kind of lasting fault, and not `none`";
}

void add_kind_flags(CLI::App& app, RunKind& kind) {
  app.add_flag("--takeovers", kind.runs_takeovers, "Run directed takeover schedules instead of random faults");
  app.add_flag("--rebuilds", kind.focus.loses_coordinator, "Lose and rebuild etcd in every run");
  app.add_flag("--full", kind.focus.fills_cluster, "Fill the cluster to 85% or more in every run");
  app.add_flag("--upgrades", kind.focus.upgrades_cluster, "Start at cluster version 1, and finalize during the faults");
  app.add_flag("--coded", kind.focus.codes_segments, "Convert closed segments to a code of 2+2, 4+2 or 3+3");
  CLI::Option* lasting =
      app.add_flag("--lasting", kind.has_lasting_faults, "Heal only a core of the cluster, and demand that it serves")
          ->excludes("--takeovers", "--rebuilds", "--upgrades");
  app.add_option("--fault-kinds", kind.lasting.fault_kinds,
                 "Draw only these lasting faults, such as gateway or target.crash")
      ->delimiter(',')
      ->check(check_fault_filter)
      ->needs(lasting);
  app.add_flag("--safety-only", kind.lasting.checks_only_safety,
               "Do not fail a seed for a wait, the ownership, repair or the status")
      ->needs(lasting);
}

void add_options(CLI::App& app, Options& options) {
  CLI::Option_group& seeds = *app.add_option_group("Seeds");
  seeds.add_option("--seed", options.seeds, "One seed; may be repeated");
  seeds.add_option("--seeds", options.seed_range, "Consecutive seeds")->delimiter(':')->type_name("FIRST:COUNT");
  seeds
      .add_option("--seed-file", options.seed_file,
                  "Lines of the form SEED [--full] [--rebuilds] [--takeovers] [--upgrades] [--coded] [--lasting]")
      ->check(CLI::ExistingFile);
  seeds.add_option("--new-seeds", options.new_seed_count, "Seeds that change only with the simulated behavior")
      ->type_name("COUNT");
  seeds.require_option();
  app.add_option("--jobs", options.job_count, "Worker processes")->check(CLI::PositiveNumber);
  app.add_option("--cpu-limit", options.cpu_limit_seconds, "CPU seconds after which a seed fails")
      ->check(CLI::PositiveNumber);
  add_kind_flags(app, options.kind);
  app.add_flag("--trace", options.traces_events, "Print faults, operations, probes and logs in virtual time");
  app.add_flag("--trace-messages", options.traces_messages, "Also print RPCs and coordinator writes");
  app.add_flag("--probes", options.prints_probes, "Print the execution count of every probe");
}

Result<Run> parse_run(const std::string& line, RunKind default_kind) {
  Run run{.kind = default_kind};
  CLI::App parser;
  parser.add_option("seed", run.seed)->required();
  add_kind_flags(parser, run.kind);
  try {
    parser.parse(line);
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid line={:?} in --seed-file: {}", line, error.what());
  }
  return run;
}

Result<std::vector<Run>> list_runs(const Options& options) {
  std::vector<Run> runs;
  const auto add_runs = [&](uint64_t first_seed, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) runs.push_back({first_seed + index, options.kind});
  };
  for (const uint64_t seed : options.seeds) add_runs(seed, 1);
  add_runs(options.seed_range.first, options.seed_range.second);
  // A change that leaves the schedules of the fixed seeds alone must not be able to fail these.
  if (options.new_seed_count > 0) add_runs(run_seed(1).trace_hash >> 24, options.new_seed_count);
  std::ifstream file(options.seed_file);
  for (std::string line; std::getline(file, line);) {
    ZS_ASSIGN(runs.emplace_back(), parse_run(line, options.kind));
  }
  return runs;
}

RunResult execute_run(uint64_t seed, const RunKind& kind, TraceLevel trace_level) {
  if (kind.has_lasting_faults) return run_lasting_seed(seed, trace_level, kind.focus, kind.lasting);
  return kind.runs_takeovers ? run_takeover_seed(seed, trace_level) : run_seed(seed, trace_level, kind.focus);
}

void print_summary(std::span<const Run> runs, const PoolResult& result, bool prints_probes) {
  for (const size_t index : result.aborted_indexes) {
    fmt::print("seed={} FAILED: a signal or the CPU limit ended its process\n", runs[index].seed);
  }
  size_t executed_count = 0;
  for (const auto& [name, count] : result.probe_counts) {
    executed_count += count > 0 ? 1 : 0;
    if (prints_probes) fmt::print("{:>12} {}\n", count > 0 ? std::to_string(count) : "never", name);
  }
  fmt::print("{} seeds, {} failed, {:.3f} CPU seconds per seed, {} of {} probes executed\n", runs.size(),
             result.failed_indexes.size(), result.cpu_seconds / static_cast<double>(runs.size()), executed_count,
             result.probe_counts.size());
  if (result.failed_indexes.empty()) return;
  fmt::print("failed seeds:");
  for (const size_t index : result.failed_indexes) fmt::print(" {}", runs[index].seed);
  fmt::print("\n");
}

int run_simulator(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Runs ZoneStore clusters under random faults, deterministically, and checks every promise.");
  add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  const Result<std::vector<Run>> runs = list_runs(options);
  if (!runs) {
    fmt::print(stderr, "{}\n", runs.error().message);
    return EXIT_FAILURE;
  }

  TraceLevel trace_level = options.traces_events ? TraceLevel::kEvents : TraceLevel::kNone;
  if (options.traces_messages) trace_level = TraceLevel::kMessages;
  const PoolResult result =
      run_seed_pool(runs->size(), options.job_count, options.cpu_limit_seconds, [&](size_t index) {
        const auto& [seed, kind] = (*runs)[index];
        const RunResult run = execute_run(seed, kind, trace_level);
        if (run.violation) fmt::print("seed={} FAILED at {}\n", seed, *run.violation);
        if (runs->size() == 1) {
          fmt::print("seed={} trace_hash={:016x} event_count={} virtual_time={:.1f}s\n", seed, run.trace_hash,
                     run.event_count, to_seconds(run.virtual_time));
        }
        return !run.violation;
      });
  print_summary(*runs, result, options.prints_probes);
  return result.failed_indexes.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace zonestore::simulation

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  absl::InitializeSymbolizer(arguments[0]);
  absl::InstallFailureSignalHandler({});
  return zonestore::simulation::run_simulator(argument_count, arguments);
}
