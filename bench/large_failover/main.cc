// Loads a very large index, and times the failover of the gateway that owns it. See journal/figures-of-0.1.0.md.
#include <CLI/CLI.hpp>

#include "bulk_load/bulk_loader.h"
#include "cli/cluster_connection.h"
#include "cli/node_process.h"
#include "failover_trial.h"
#include "range_builder.h"

namespace zonestore::bench {
namespace {

struct Arguments {
  std::string config_path;
  Dataset dataset;
  uint64_t part_index = 0;
  uint64_t part_count = 1;
  TrialOptions trial;
};

void add_shared_options(CLI::App& command, Arguments& arguments) {
  Dataset& dataset = arguments.dataset;
  command.option_defaults()->always_capture_default();
  command.add_option("--config", arguments.config_path, "The cluster's configuration file")->required();
  command.add_option("--bucket", dataset.bucket);
  command.add_option("--objects", dataset.object_count, "Objects of one chunk")->check(CLI::PositiveNumber);
  command.add_option("--trips", dataset.trip_count)->check(CLI::Range(60, 9'999'999));
  command.add_option("--chunks-per-trip", dataset.chunks_per_trip)->check(CLI::PositiveNumber);
  command.add_option("--chunk-bytes", dataset.chunk_bytes)->check(CLI::Range(16, 65536));
  command.add_option("--sample-interval", dataset.sample_interval, "One in so many objects has a payload record")
      ->check(CLI::PositiveNumber);
  command.add_option("--ranges", dataset.range_count)->check(CLI::Range(1, 60));
  command.add_option("--segments-per-range", dataset.segments_per_range)->check(CLI::PositiveNumber);
}

Result<void> run_command(const Arguments& arguments, bool is_load) {
  if (arguments.part_index >= arguments.part_count) {
    return make_error(ErrorCode::kInvalidArgument, "--part={} must be below --parts={}", arguments.part_index,
                      arguments.part_count);
  }
  Settings settings;
  ZS_TRY(load_settings_file(arguments.config_path, settings));
  ZS_TRY(load_environment_secrets(settings));
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, settings));
  const NodeEnvironment environment = connection.get_environment();
  if (is_load)
    return loop.run_task(
        load_ranges(environment, make_bulk_load(arguments.dataset), arguments.part_index, arguments.part_count));
  const Credentials credentials{.access_key_id = settings.access_key_id,
                                .secret_access_key = settings.secret_access_key};
  ZS_ASSIGN(const auto result,
            loop.run_task(run_failover_trial(loop, environment, credentials, arguments.dataset, arguments.trial)));
  fmt::print("{}\n", result.dump());
  return {};
}

int run_program(int argument_count, char** argument_values) {
  initialize_process();
  Arguments arguments;
  CLI::App app("Loads a very large index, and times the failover of the gateway that owns it");
  app.require_subcommand(1);
  CLI::App& load = *app.add_subcommand("load", "Write one part of the dataset into a cluster that has no bucket");
  add_shared_options(load, arguments);
  load.add_option("--part", arguments.part_index, "From 0");
  load.add_option("--parts", arguments.part_count, "The number of loader processes");
  CLI::App& trial =
      *app.add_subcommand("trial", "Signal the gateway that owns every range, and print measurements as JSON");
  add_shared_options(trial, arguments);
  trial.add_option("--victim", arguments.trial.victim_name, "The gateway's name")->required();
  trial.add_option("--pid", arguments.trial.victim_pid, "Its process on this machine")
      ->required()
      ->check(CLI::Range(2, INT_MAX));
  trial.add_option("--fault", arguments.trial.signal_number)
      ->transform(CLI::CheckedTransformer(std::map<std::string, int>{{"kill", SIGKILL}, {"pause", SIGSTOP}}));
  trial.add_option("--tail-records", arguments.trial.tail_record_count, "Appends to each range after a checkpoint");
  trial.add_option("--rate", arguments.trial.append_rate, "Appends per second during the fault")
      ->check(CLI::Range(100.0, 1e6));
  trial.add_option("--timeout", arguments.trial.timeout_s, "Seconds to wait for the indexes to load");
  CLI11_PARSE(app, argument_count, argument_values);

  const Result<void> result = run_command(arguments, load.parsed());
  if (!result) fmt::print(stderr, "large_failover: {}\n", result.error().message);
  return result ? 0 : 1;
}

}  // namespace
}  // namespace zonestore::bench

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid definition of the options.
int main(int argument_count, char** arguments) { return zonestore::bench::run_program(argument_count, arguments); }
