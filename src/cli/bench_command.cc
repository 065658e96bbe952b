#include "cli/bench_command.h"

#include <CLI/CLI.hpp>

#include "bench/workloads/fixed_trips.h"
#include "bench/workloads/small_objects.h"
#include "cli/bench_actions.h"

namespace zonestore {
namespace bench {
namespace {

template <typename T>
void check_result(const Result<T>& result) {
  if (result) return;
  fmt::print(stderr, "error: {}\n", result.error().message);
  throw CLI::RuntimeError();
}

// Declares the options of one subcommand. The report lists them with their values.
class OptionGroup {
 public:
  OptionGroup(CLI::App& command, std::string title) : command_(command), title_(std::move(title)) {}

  template <typename T>
  CLI::Option* add_value(const std::string& name, T& value, const std::string& help) {
    return command_.add_option(name, value, help)->capture_default_str()->group(title_);
  }

  template <typename T>
  CLI::Option* add_number(const std::string& name, T& value, const std::string& help, std::type_identity_t<T> min = 0,
                          std::type_identity_t<T> max = 1'000'000'000) {
    return add_value(name, value, help)->check(CLI::Range(min, max).description(""));
  }

  CLI::Option* add_size(const std::string& name, uint64_t& bytes, const std::string& help, uint64_t min = 1,
                        uint64_t max = INT64_MAX) {
    return add_number(name, bytes, help, min, max)
        ->transform(CLI::AsSizeValue(true).description(""))
        ->type_name("SIZE");
  }

  void add_block_size(const std::string& name, uint64_t& bytes, const std::string& help) {
    add_size(name, bytes, help, ContentPool::kMinBlockBytes, ContentPool::kMaxBlockBytes);
  }

  // `names` are in the order of the enumerators.
  template <typename Enum>
  void add_choice(const std::string& name, Enum& value, const std::vector<std::string>& names,
                  const std::string& help) {
    const auto assign = [&value, names](const std::string& choice) {
      value = static_cast<Enum>(std::ranges::find(names, choice) - names.begin());
    };
    command_.add_option_function<std::string>(name, assign, help)
        ->check(CLI::IsMember(names))
        ->default_str(names[std::to_underlying(value)])
        ->group(title_);
  }

  CLI::Option* add_flag(const std::string& name, bool& value, const std::string& help) {
    return command_.add_flag(name, value, help)->group(title_);
  }

 private:
  CLI::App& command_;
  std::string title_;
};

void add_store_options(CLI::App& command, Arguments& arguments) {
  ClientOptions& client = arguments.run.client;
  OptionGroup group(command, "Store");
  group.add_value("--dir", arguments.directory, "Directory of a local cluster");
  group.add_value("--endpoints", arguments.endpoints, "S3 URLs; without --dir, credentials come from AWS_* variables")
      ->delimiter(',');
  group.add_value("--metrics-urls", arguments.metrics_urls, "Metrics URLs of the targets")
      ->delimiter(',')
      ->excludes("--dir");
  group.add_value("--ca-file", arguments.ca_file, "Certificate authorities of https endpoints");
  group.add_value("--bucket", client.bucket, "Bucket, created if it is missing");
  group.add_value("--region", client.region, "Region in signatures");
  group.add_choice("--routing", client.routing, {"random", "owner", "keep-alive"}, "Gateway that receives a request");
  group.add_flag("--sign-payloads", client.sign_payloads, "Send each body's SHA-256 instead of UNSIGNED-PAYLOAD");
  group.add_number("--attempt-timeout", client.attempt_timeout_s, "Seconds before a retry on another gateway", 0.001);
  group.add_number("--request-timeout", client.request_timeout_s, "Seconds of retries before a request is an error");
  group.add_value("--health-path", client.health_path, "Path whose status is below 500 on a healthy gateway");
}

void add_run_options(CLI::App& command, RunOptions& run) {
  OptionGroup group(command, "Load");
  group.add_number("--duration", run.duration_s, "Seconds per measure phase", 0.001);
  group.add_value("--rate", run.rates, "Operations per second, one measure phase each; 0 is a closed loop")
      ->delimiter(',')
      ->check(CLI::Range(0.0, 1e9).description(""));
  group.add_number("--search-steps", run.search_step_count,
                   "Phases that search for the highest rate within --p99-limit-ms");
  group.add_flag("--keep-backlog", run.keeps_backlog, "Send an open loop's late operations after its end, too")
      ->excludes("--search-steps");
  group.add_number("--p99-limit-ms", run.p99_limit_ms, "Latency limit of the search and the summary");
  group.add_number("--connections", run.closed_loop_concurrency, "Operations in flight in a closed loop", 1);
  group.add_number("--max-connections", run.open_loop_concurrency, "Limit on operations in flight in an open loop", 1);
  group.add_number("--threads", run.thread_count, "Threads of this generator", 1, 1024);
  group.add_number("--client-index", run.client_index, "Index of this generator");
  group.add_number("--client-count", run.client_count, "Generators that share the workload", 1);
  group.add_value("--start-at", run.start_unix_s, "Unix time before which the measurement does not start");
  group.add_value("--seed", run.seed, "Determines keys and contents; 0 draws a new one");
  group.add_flag("--no-audit", run.skip_audit, "Do not read all live objects at the end");
  group.add_flag("--cleanup", run.delete_objects, "Delete the objects after a run that passed");
}

std::map<std::string, std::string> get_option_values(const CLI::App& command) {
  std::map<std::string, std::string> values;
  for (const CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr()) continue;
    values[option->get_lnames().front()] =
        option->empty() ? option->get_default_str() : CLI::detail::join(option->results());
  }
  return values;
}

// `add_options` declares the options of a workload, and `define_workload` turns their values into its definition.
template <typename Options>
void add_workload_command(CLI::App& bench, const std::string& name, const std::string& help,
                          void (*add_options)(OptionGroup&, Options&, Arguments&), auto define_workload) {
  CLI::App* command = bench.add_subcommand(name, help);
  const auto arguments = std::make_shared<Arguments>();
  const auto options = std::make_shared<Options>();
  OptionGroup workload(*command, "Workload");
  add_options(workload, *options, *arguments);
  add_store_options(*command, *arguments);
  add_run_options(*command, arguments->run);

  OptionGroup output(*command, "Output");
  output.add_flag("--json", arguments->output.print_json, "Print the report as JSON");
  output.add_value("--output", arguments->output.json_path, "Also write the JSON report to this file");
  output.add_value("--history", arguments->run.history_path, "Record every request in this file, for `bench check`");
  output.add_number("--timeline-interval", arguments->run.timeline_interval_s, "Seconds per timeline entry", 0.001);
  output.add_number("--progress-interval", arguments->run.progress_interval_s, "Seconds per progress line; 0 for none");
  command->callback([=] {
    const Result<WorkloadDefinition> definition = define_workload(*options, *arguments);
    check_result(definition);
    check_result(run_workload(*definition, *arguments, get_option_values(*command)));
  });
}

void add_fleet_options(OptionGroup& group, FleetOptions& fleet, Arguments& arguments) {
  group.add_number("--fill", arguments.fill, "3 x live bytes / capacity; erasure coding allows more than 1", 0, 3);
  group.add_size("--capacity", arguments.capacity_bytes, "Raw capacity; by default that of the cluster in --dir");
  group.add_size("--live-bytes", fleet.live_bytes, "Live user bytes")->excludes("--fill")->excludes("--capacity");
  group.add_number("--warmup", fleet.warmup_multiple, "Multiple of the live bytes written before measuring");
  group.add_choice("--deletion", fleet.deletion_pattern, {"mixed", "expiry", "random"}, "Deletion pattern");
  group.add_choice("--keys", fleet.key_pattern, {"vehicle", "date", "ascending"}, "First component of the keys");
  group.add_number("--burst-delete-share", arguments.run.burst_delete_share,
                   "Add a phase that deletes this share of the live bytes at once", 0, 1);
  group.add_block_size("--chunk-size", fleet.chunk_bytes, "Bytes per append");
  group.add_number("--open-trips", fleet.open_trip_count, "Open trips; 0 selects 16 to 1024 from the live bytes");
  group.add_number("--open-share", fleet.open_share, "Share of the live bytes in open trips", 0, 0.9);
  group.add_number("--full-size-trips", fleet.full_size_trip_count, "Open trips of 1 to 2 GB, where they fit");
  group.add_number("--fast-share", fleet.fast_share, "Share of the vehicles that are fast", 0, 1);
  group.add_number("--fast-factor", fleet.fast_factor, "Relative append rate of a fast vehicle", 1);
  group.add_number("--duplicate-share", fleet.duplicate_share, "Share of the appends sent twice", 0, 1);
  group.add_number("--backlog-share", fleet.backlog_share, "Share of the appends sent after reconnecting", 0, 1);
  group.add_number("--backlog-vehicles", fleet.backlog_group_size, "Vehicles that reconnect together", 1);
  group.add_number("--backlog-chunks", fleet.backlog_chunk_count, "Appends in each one's backlog", 1);
  group.add_number("--read-ratio", fleet.read_ratio, "Trip bytes read per byte appended", 0, 1000);
  group.add_number("--zipf", fleet.zipf_exponent, "Exponent of read popularity", 0, 0.999);
  group.add_number("--range-read-share", fleet.range_read_share, "Share of the trip reads that are ranges", 0, 1);
  group.add_number("--tail-read-share", fleet.tail_read_share, "Share that are tails of open trips", 0, 1);
  group.add_size("--partial-read-size", fleet.partial_read_bytes, "Longest range or tail");
  group.add_number("--put-ratio", fleet.put_ratio, "Small PUTs per append", 0, 1000);
  group.add_number("--get-ratio", fleet.get_ratio, "Small GETs per append", 0, 1000);
  group.add_number("--head-ratio", fleet.head_ratio, "HEADs per append", 0, 1000);
  group.add_number("--list-ratio", fleet.list_ratio, "LISTs per append", 0, 1000);
  group.add_number("--overwrite-share", fleet.overwrite_share, "Share of small objects replaced, not deleted", 0, 0.5);
  group.add_block_size("--min-object-size", fleet.min_object_bytes, "Smallest small object");
  group.add_block_size("--max-object-size", fleet.max_object_bytes, "Largest small object");
  group.add_flag("--vehicle-connections", fleet.has_vehicle_connections, "Append over one connection per vehicle");
  group.add_flag("--vehicle-credentials", fleet.has_vehicle_credentials, "Append with scoped credentials per vehicle");
  group.add_flag("--appends-only", fleet.is_appends_only, "Send no reads, small objects, duplicates or backlogs");
}

void add_small_object_options(OptionGroup& group, SmallObjectOptions& options, Arguments& /*arguments*/) {
  group.add_number("--objects", options.object_count, "Objects loaded first, except by `put`", 1, UINT64_MAX);
  group.add_block_size("--object-size", options.object_bytes, "Bytes per object");
  group.add_number("--zipf", options.zipf_exponent, "Exponent of GET and HEAD popularity", 0, 0.999);
}

void add_trip_read_options(OptionGroup& group, TripReadOptions& options, Arguments& arguments) {
  arguments.run.closed_loop_concurrency = 1;
  group.add_number("--trips", options.trip_count, "Trips, written concurrently", 1);
  group.add_size("--trip-size", options.trip_bytes, "Bytes per trip");
  group.add_block_size("--chunk-size", options.chunk_bytes, "Bytes per append");
  group.add_flag("--upload-with-put", options.upload_with_put, "Write each trip with one PUT, not with appends");
}

void add_vehicle_options(OptionGroup& group, VehicleOptions& options, Arguments& arguments) {
  arguments.run.rates.clear();
  group.add_number("--vehicles", options.vehicle_count, "Vehicles, each with its own connection", 1);
  group.add_number("--append-interval", arguments.append_interval_s, "Seconds between a vehicle's appends", 0.001);
  group.add_block_size("--chunk-size", options.chunk_bytes, "Bytes per append");
  group.add_number("--stalled-readers", options.stalled_reader_count, "Clients that request a trip and read nothing");
  group.add_size("--stalled-read-size", options.stalled_read_bytes, "Size of that trip");
  group.add_number("--slow-senders", options.slow_sender_count, "Clients that send a chunk slowly");
  group.add_size("--slow-rate", options.slow_bytes_per_second, "Bytes per second of a slow sender");
}

void add_workload_commands(CLI::App& bench) {
  add_workload_command(bench, "fleet", "The main job: appends, reads, deletes and small objects", add_fleet_options,
                       define_fleet_for_cluster);
  for (const auto& [name, method] : std::map<std::string, Method>{{"put", Method::kPut},
                                                                  {"get", Method::kGet},
                                                                  {"head", Method::kHead},
                                                                  {"delete", Method::kDelete},
                                                                  {"list", Method::kList}}) {
    add_workload_command(
        bench, name, "One method on small objects", add_small_object_options,
        [name, method](const auto& options, auto&) { return define_small_object_workload(name, method, options); });
  }
  add_workload_command(bench, "trip-read", "GETs of whole trips", add_trip_read_options,
                       [](const auto& options, auto&) { return define_trip_read_workload(options); });
  add_workload_command(bench, "vehicles", "Many mostly idle connections, some of them stalled", add_vehicle_options,
                       [](const VehicleOptions& options, Arguments& arguments) {
                         const double rate = static_cast<double>(options.vehicle_count) / arguments.append_interval_s;
                         if (arguments.run.rates.empty()) arguments.run.rates = {rate};
                         return define_vehicle_workload(options);
                       });
}

void add_file_commands(CLI::App& bench) {
  struct FileArguments {
    std::vector<std::string> paths;
    double max_wait_s = 10;
    OutputOptions output;
  };
  const auto arguments = std::make_shared<FileArguments>();
  CLI::App* check = bench.add_subcommand("check", "Test the files of --history against the promises");
  CLI::App* merge = bench.add_subcommand("merge", "Combine the JSON reports of concurrent generators");
  for (CLI::App* command : {check, merge}) {
    command->add_option("files", arguments->paths, "One file per generator")->required()->check(CLI::ExistingFile);
    command->add_flag("--json", arguments->output.print_json, "Print the result as JSON");
  }
  OptionGroup(*check, "Options").add_number("--max-wait", arguments->max_wait_s, "Seconds of unavailability; 0: any");
  check->callback([=] { check_result(check_histories(arguments->paths, arguments->max_wait_s, arguments->output)); });
  merge->callback([=] { check_result(merge_report_files(arguments->paths, arguments->output)); });
}

}  // namespace
}  // namespace bench

void add_bench_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("bench", "Generate load and verify every response")->require_subcommand(1);
  bench::add_workload_commands(*command);
  bench::add_file_commands(*command);
}

}  // namespace zonestore
