#include "cli/bench_actions.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "cli/cluster_connection.h"
#include "cli/local/process.h"
#include "cluster/admin_client.h"
#include "runtime/receive_buffer.h"

namespace zonestore::bench {
namespace {

// The documented fields of cluster.json that a client needs.
struct ClusterFile {
  std::vector<std::string> endpoints;
  Credentials credentials;
  std::string ca_file;
  std::vector<ServerProcess> processes;
};

Result<ClusterFile> read_cluster_file(const std::string& directory) {
  try {
    const auto json = nlohmann::json::parse(std::ifstream(directory + "/cluster.json"));
    ClusterFile file{
        .endpoints = json.at("endpoints"),
        .credentials = {.access_key_id = json.at("access_key_id"), .secret_access_key = json.at("secret_access_key")},
        .ca_file = json.value("ca_file", "")};
    for (const auto& node : json.at("nodes")) {
      if (node.at("pid").is_number())
        file.processes.emplace_back(node.at("role"), node.at("pid"), node.at("metrics_url"));
    }
    return file;
  } catch (const nlohmann::json::exception&) {
    return make_error(ErrorCode::kInvalidArgument, "dir={} has no valid cluster.json", directory);
  }
}

Result<pb::ClusterStatus> fetch_local_cluster_status(const std::string& directory) {
  Settings settings;
  ZS_TRY(load_settings_file(directory + "/cluster.toml", settings));
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, settings));
  return loop.run_task(AdminClient(connection.get_environment()).get_status());
}

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no other thread runs yet.
  return value == nullptr ? "" : value;
}

Result<void> configure_store(Arguments& arguments) {
  RunOptions& run = arguments.run;
  if (arguments.directory.empty()) {
    run.client.credentials = {.access_key_id = get_environment_variable("AWS_ACCESS_KEY_ID"),
                              .secret_access_key = get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                              .session_token = get_environment_variable("AWS_SESSION_TOKEN")};
    std::vector<ServerProcess> targets(arguments.metrics_urls.size(), {.role = "target"});
    for (size_t index = 0; index < targets.size(); ++index) targets[index].metrics_url = arguments.metrics_urls[index];
    run.list_servers = [targets] { return targets; };
  } else {
    ZS_ASSIGN(const ClusterFile cluster, read_cluster_file(arguments.directory));
    if (arguments.endpoints.empty()) arguments.endpoints = cluster.endpoints;
    if (arguments.ca_file.empty()) arguments.ca_file = cluster.ca_file;
    run.client.credentials = cluster.credentials;
    run.list_servers = [cluster, directory = arguments.directory] {
      return read_cluster_file(directory).value_or(cluster).processes;
    };
  }
  if (arguments.endpoints.empty() || run.client.credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pass --dir, or --endpoints with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment");
  }
  for (const std::string& url : arguments.endpoints) {
    ZS_ASSIGN(run.client.endpoints.emplace_back(), parse_http_endpoint(url));
  }
  if (std::ranges::any_of(run.client.endpoints, &HttpEndpoint::is_https)) {
    ZS_ASSIGN(run.client.tls, TlsContext::create({.ca_file = arguments.ca_file}));
  }
  return {};
}

Result<void> print_report(const Report& report, const OutputOptions& output) {
  fmt::print("{}", output.print_json ? format_json_report(report) : format_text_report(report));
  if (!output.json_path.empty() && !(std::ofstream(output.json_path) << format_json_report(report) << std::flush)) {
    return make_error(ErrorCode::kIoError, "cannot write output={}", output.json_path);
  }
  if (!report.is_passed()) return make_error(ErrorCode::kInternal, "the benchmark had errors or violations");
  return {};
}

}  // namespace

uint64_t get_default_thread_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp(CPU_COUNT(&cores) / 2, 1, 8);
}

Result<WorkloadDefinition> define_fleet_for_cluster(FleetOptions options, const Arguments& arguments) {
  if (options.live_bytes > 0) return define_fleet_workload(options);
  auto capacity_bytes = static_cast<double>(arguments.capacity_bytes);
  double used_bytes = 0;
  if (arguments.capacity_bytes == 0) {
    if (arguments.directory.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--fill needs --dir or --capacity; or pass --live-bytes");
    }
    ZS_ASSIGN(const pb::ClusterStatus status, fetch_local_cluster_status(arguments.directory));
    capacity_bytes = static_cast<double>(status.capacity_bytes());
    used_bytes = static_cast<double>(status.live_bytes());
  }
  if (used_bytes >= arguments.fill * capacity_bytes) {
    return make_error(ErrorCode::kNoSpace, "the cluster's fill is {:.2f} already, with fill={}; delete objects first",
                      used_bytes / capacity_bytes, arguments.fill);
  }
  options.live_bytes = static_cast<uint64_t>((arguments.fill * capacity_bytes) - used_bytes) / kReplicationFactor;
  return define_fleet_workload(options);
}

Result<void> run_workload(const WorkloadDefinition& workload, Arguments arguments,
                          std::map<std::string, std::string> option_values) {
  ZS_TRY(configure_store(arguments));
  if (arguments.run.seed == 0) arguments.run.seed = std::random_device()();
  prefault_receive_buffers(arguments.run.thread_count);
  ZS_ASSIGN(Report report, run_benchmark(workload, arguments.run));
  report.options.merge(option_values);
  return print_report(report, arguments.output);
}

Result<void> check_histories(const std::vector<std::string>& paths, double max_wait_s, const OutputOptions& output) {
  constexpr size_t kMaxPrintedViolationCount = 20;
  CheckReport total;
  auto violations = nlohmann::json::array();
  for (const std::string& path : paths) {
    ZS_ASSIGN(const auto events, read_history(path));
    const CheckReport report = check_history(events, to_microseconds(from_seconds(max_wait_s)));
    total.event_count += report.event_count;
    total.key_count += report.key_count;
    total.abandoned_attempt_count += report.abandoned_attempt_count;
    total.longest_wait_us = std::max(total.longest_wait_us, report.longest_wait_us);
    for (const auto& [check, message] : report.violations) {
      if (!output.print_json && violations.size() < kMaxPrintedViolationCount) fmt::print("{}: {}\n", check, message);
      violations.push_back({{"check", check}, {"message", message}});
    }
  }
  nlohmann::json summary = {{"event_count", total.event_count},
                            {"key_count", total.key_count},
                            {"abandoned_attempt_count", total.abandoned_attempt_count},
                            {"longest_wait_ms", static_cast<double>(total.longest_wait_us) / 1e3},
                            {"violation_count", violations.size()}};
  if (output.print_json) {
    summary["violations"] = violations;
    fmt::print("{}\n", summary.dump());
  } else {
    for (const auto& [name, value] : summary.items()) fmt::print("{}: {}\n", name, value.dump());
  }
  if (!violations.empty()) return make_error(ErrorCode::kInternal, "the history violates a promise");
  return {};
}

Result<void> merge_report_files(const std::vector<std::string>& paths, const OutputOptions& output) {
  std::vector<Report> reports;
  for (const std::string& path : paths) {
    ZS_ASSIGN(reports.emplace_back(), parse_json_report(read_text_file(path)));
  }
  ZS_ASSIGN(const Report merged, merge_reports(reports));
  return print_report(merged, output);
}

}  // namespace zonestore::bench
