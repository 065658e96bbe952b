// The programs of bench/production_rig.py. See docs/scale.md.
#include <CLI/CLI.hpp>
#include <set>

#include "cli/cluster_connection.h"
#include "cli/node_commands.h"
#include "cli/node_process.h"
#include "production_rig/aged_range.h"
#include "production_rig/huge_page_prefault.h"
#include "production_rig/rig_traffic.h"
#include "production_rig/stub_members.h"
#include "production_rig/synthetic_drive.h"

namespace zonestore::bench {
namespace {

// Splits and merges would disturb the small control cluster, and so favour the large one in a comparison.
constexpr BalancerConfig kFixedRanges{.min_thread_load = 1e9, .merge_index_bytes = 0, .required_segments_per_range = 1};

struct Arguments {
  std::string command;
  std::string config_path;
  AgedDatasetOptions dataset;
  bool has_fixed_ranges = false;
  uint32_t index = 0;
  uint32_t stub_count = 1;
  uint32_t loader_count = 1;
  std::vector<std::string> endpoints;
  TrafficOptions traffic;
};

Result<void> print_traffic_result(EventLoop& loop, const Arguments& arguments, const Settings& settings) {
  ClientOptions client{
      .credentials = {.access_key_id = settings.access_key_id, .secret_access_key = settings.secret_access_key},
      .bucket = AgedDataset::kBucket};
  for (const std::string& url : arguments.endpoints) {
    ZS_ASSIGN(client.endpoints.emplace_back(), parse_http_endpoint(url));
  }
  ZS_ASSIGN(const auto result,
            loop.run_task(run_traffic(loop, client, AgedDataset(arguments.dataset), arguments.traffic)));
  fmt::print("{}\n", result.dump());
  return {};
}

Result<void> run_command(const Arguments& arguments) {
  Settings settings;
  ZS_TRY(load_settings_file(arguments.config_path, settings));
  if (std::set<std::string>{"controller", "gateway", "target"}.contains(arguments.command)) enable_huge_page_prefault();
  if (arguments.command == "controller")
    return run_controller_with_balancer(settings, arguments.has_fixed_ranges ? kFixedRanges : BalancerConfig());
  if (arguments.command == "gateway") return run_gateway(settings);
  const AgedDataset dataset(arguments.dataset);
  if (arguments.command == "target") {
    return serve_drives(settings, [&](EventLoop& loop) -> Result<TargetDrives> {
      return TargetDrives{.drives = open_synthetic_drives(loop, settings.drive_paths.at(0), dataset, arguments.index)};
    });
  }
  EventLoop loop;
  if (arguments.command == "age")
    return loop.run_task(age_synthetic_drives(loop, settings.drive_paths.at(0), dataset, arguments.index));
  if (arguments.command == "traffic") return print_traffic_result(loop, arguments, settings);
  if (arguments.command == "stub-gateway") return run_stub_gateway(loop, settings, arguments.index);
  if (arguments.command == "stub-domain") return run_stub_domain(loop, settings, arguments.index, arguments.stub_count);
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, settings));
  if (arguments.command == "stub-roots")
    return loop.run_task(write_stub_roots(connection.get_environment(), arguments.stub_count));
  return loop.run_task(
      load_aged_ranges(connection.get_environment(), dataset, arguments.index, arguments.loader_count));
}

int run_program(int argument_count, char** argument_values) {
  initialize_process();
  Arguments arguments;
  AgedDatasetOptions& dataset = arguments.dataset;
  CLI::App app("Runs a node, ages a target's synthetic drives, loads the matching indexes, or sends traffic");
  app.option_defaults()->always_capture_default();
  app.add_option("command", arguments.command)
      ->required()
      ->check(CLI::IsMember(
          {"controller", "gateway", "target", "age", "load", "traffic", "stub-gateway", "stub-domain", "stub-roots"}));
  app.add_option("--config", arguments.config_path, "For a target, `drives` is one directory")->required();
  app.add_option("--targets", dataset.target_count)->check(CLI::Range(3, 999));
  app.add_option("--drives", dataset.drive_count)->check(CLI::PositiveNumber);
  app.add_option("--zones", dataset.geometry.zone_count, "Per drive");
  app.add_option("--aged-zones", dataset.aged_zone_count, "Per drive");
  app.add_option("--active-zones", dataset.active_zone_count, "Per drive. They must be background zones");
  app.add_option("--zone-size", dataset.geometry.zone_capacity_bytes);
  app.add_option("--zone-format", dataset.zone_format_version)->check(CLI::Range(1, 2));
  app.add_flag("--zero-content", dataset.has_zero_content, "Chunks are zeros and a stamp");
  app.add_option("--ranges", dataset.range_count)->check(CLI::Range(1, 60));
  app.add_option("--segments-per-range", dataset.segments_per_range)->check(CLI::PositiveNumber);
  app.add_option("--vehicles-per-range", dataset.vehicles_per_range)->check(CLI::PositiveNumber);
  app.add_option("--chunks-per-trip", dataset.chunks_per_trip)->check(CLI::PositiveNumber);
  app.add_option("--index", arguments.index, "Of the target, loader or stub");
  app.add_option("--count", arguments.stub_count, "Of stub roots, or of the stub targets in a domain");
  app.add_flag("--fixed-ranges", arguments.has_fixed_ranges, "The controller neither splits nor merges for load");
  app.add_option("--loaders", arguments.loader_count)->check(CLI::PositiveNumber);
  app.add_option("--endpoint", arguments.endpoints);
  app.add_option("--duration", arguments.traffic.duration_s, "In seconds");
  app.add_option("--append-rate", arguments.traffic.append_rate);
  app.add_option("--read-rate", arguments.traffic.read_bytes_per_second, "In bytes per second");
  app.add_option("--trip-reads", arguments.traffic.trip_read_count);
  app.add_option("--chunk-reads", arguments.traffic.chunk_read_count);
  CLI11_PARSE(app, argument_count, argument_values);

  const Result<void> result = run_command(arguments);
  if (!result) fmt::print(stderr, "production_rig: {}\n", result.error().message);
  return result ? 0 : 1;
}

}  // namespace
}  // namespace zonestore::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an error of the rig's own files ends the program.
int main(int argument_count, char** arguments) { return zonestore::bench::run_program(argument_count, arguments); }
