#include "cli/local/launcher.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <csignal>

#include "cli/cluster_connection.h"
#include "cli/key_commands.h"
#include "cli/local/etcd_members.h"
#include "cli/local/process.h"
#include "cluster/admin_client.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/cluster_creation.h"
#include "http/client.h"

namespace zonestore {
namespace {

constexpr auto kStartTimeout = 300s;
constexpr auto kStopTimeout = 10s;

Result<void> wait_for_exit(const ClusterDirectory& directory, const LocalNode& node) {
  return retry_while_unavailable(kStopTimeout, [&]() -> Result<void> {
    if (!directory.is_running(node) && !is_process_exiting(node.pid)) return {};
    return make_error(ErrorCode::kUnavailable, "{} (pid {}) has not exited", node.name, node.pid);
  });
}

Result<void> stop_nodes(ClusterDirectory& directory, const std::vector<LocalNode*>& nodes, int signal = SIGINT) {
  for (const LocalNode* node : nodes) {
    if (!directory.is_running(*node)) continue;
    if (node->role == "etcd") std::ignore = advance_etcd_generation(*node);  // A full disk must not prevent a stop.
    // On SIGINT an etcd leader waits seconds for a successor, and all members are stopping.
    kill(node->pid, node->role == "etcd" ? SIGKILL : signal);
    kill(node->pid, SIGCONT);
  }
  for (const LocalNode* node : nodes) {
    if (wait_for_exit(directory, *node) || !directory.is_running(*node)) continue;
    kill(node->pid, SIGKILL);
    ZS_TRY(wait_for_exit(directory, *node));
  }
  return {};
}

Result<void> create_cluster_once(ClusterDirectory& directory) {
  if (!directory.needs_creation()) return {};
  ZS_TRY(directory.save_description());  // It has the pids of etcd's members.
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, directory.get_settings()));
  const Result<uint64_t> created = loop.run_task(create_cluster(loop, connection.get_environment().coordinator));
  if (!has_error(created, ErrorCode::kAlreadyExists)) ZS_TRY(created);
  return directory.store_needs_creation(false);
}

Result<void> start_nodes(ClusterDirectory& directory, const std::vector<LocalNode*>& nodes) {
  std::vector<LocalNode*> etcd_members;
  for (LocalNode* node : nodes) {
    std::ignore = wait_for_exit(directory, *node);  // After a reboot, the pid may be a kernel thread's.
    if (node->role == "etcd") etcd_members.push_back(node);
  }
  if (!etcd_members.empty()) ZS_TRY(start_etcd_members(directory, etcd_members));
  if (nodes.size() > etcd_members.size()) ZS_TRY(create_cluster_once(directory));
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  for (LocalNode* node : nodes) {
    if (node->role == "etcd") continue;
    std::filesystem::create_directories(node->data_directory);
    ZS_ASSIGN(node->pid, start_daemon({program, node->role, "--config", directory.get_config_path(*node)},
                                      directory.get_log_path(*node)));
  }
  return directory.save_description();
}

Result<void> check_nodes_are_running(const ClusterDirectory& directory, const std::vector<LocalNode*>& nodes) {
  for (const LocalNode* node : nodes) {
    if (directory.is_running(*node) || is_process_exiting(node->pid)) continue;
    std::string log = read_text_file(directory.get_log_path(*node));
    absl::StripTrailingAsciiWhitespace(&log);
    return make_error(ErrorCode::kIoError, "{} has exited. The last line of {}: {}", node->name,
                      directory.get_log_path(*node).string(), log.substr(log.rfind('\n') + 1));
  }
  return {};
}

Result<void> check_cluster_serves(const pb::ClusterStatus& status, const ClusterShape& shape) {
  const size_t joined_count = std::ranges::count_if(
      status.nodes(), [](const auto& node) { return node.state() == "up" || node.state().starts_with("drain"); });
  const bool are_ranges_serving =
      std::ranges::all_of(status.ranges(), [](const auto& range) { return range.state() == "serving"; });
  if (status.health() != "unavailable" && are_ranges_serving && joined_count >= shape.gateways + shape.targets)
    return {};
  return make_error(ErrorCode::kUnavailable, "the cluster does not serve: {}",
                    status.problems().empty() ? "some nodes have not joined" : status.problems(0).description());
}

bool have_targets_reported(const pb::ClusterStatus& status, const ClusterShape& shape) {
  return std::ranges::count_if(status.nodes(), [](const auto& node) { return !node.drives().empty(); }) >=
         shape.targets;
}

Result<void> check_node_is_ready(EventLoop& loop, const LocalNode& node) {
  if (node.role == "etcd") return {};
  ZS_ASSIGN(const HttpEndpoint endpoint, parse_http_endpoint(node.get_metrics_origin()));
  const auto client = HttpClient::create(loop, {.address = endpoint.address, .stall_timeout = 1s});
  const auto response = loop.run_task(client->send_request({.target = "/ready"}));
  if (response && response->head.status == 200) return {};
  return make_error(ErrorCode::kUnavailable, "{} is running, but has not joined the cluster", node.name);
}

Result<void> wait_until_serving(ClusterDirectory& directory, std::vector<LocalNode*> starting_nodes) {
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, directory.get_settings()));
  AdminClient admin(connection.get_environment(), /*timeout=*/1s);
  return retry_while_unavailable(kStartTimeout, [&]() -> Result<void> {
    ZS_TRY(check_nodes_are_running(directory, directory.list_nodes()));
    const Result<pb::ClusterStatus> status = loop.run_task(admin.get_status());
    const auto halt = loop.run_task(connection.get_environment().coordinator.read_key(kHaltKey));
    if (halt && halt->revision != 0)
      return make_error(ErrorCode::kConflict, "the cluster is halted until `zonestore rebuild` runs: {}", halt->value);
    if (!status) return make_error(ErrorCode::kUnavailable, "the cluster does not serve: {}", status.error().message);
    if (status->cluster_id() == 0 && have_targets_reported(*status, directory.get_shape())) {
      return make_error(ErrorCode::kConflict,
                        "etcd has no cluster. Mount the drives and run `zonestore rebuild`, or run `zonestore init` "
                        "for a new cluster");
    }
    ZS_TRY(check_cluster_serves(*status, directory.get_shape()));
    for (; !starting_nodes.empty(); starting_nodes.pop_back())
      ZS_TRY(check_node_is_ready(loop, *starting_nodes.back()));
    return {};
  });
}

Result<void> restart_nodes(ClusterDirectory& directory, const std::vector<LocalNode*>& nodes) {
  for (LocalNode* node : nodes) {
    ZS_TRY(stop_nodes(directory, {node}, SIGTERM));
    ZS_TRY(start_nodes(directory, {node}));
    ZS_TRY(wait_until_serving(directory, {node}));
  }
  return {};
}

// Memory drives end with their processes, and etcd's roots would then name lost data forever.
Result<void> discard_lost_memory_cluster(ClusterDirectory& directory) {
  const auto has_exited = [&](const LocalNode* target) { return target->pid != 0 && !directory.is_running(*target); };
  if (directory.get_shape().backend != "memory" || !std::ranges::all_of(directory.list_nodes("target"), has_exited))
    return {};
  fmt::print(stderr, "Every target has stopped, and memory drives do not keep data: the cluster starts empty.\n");
  ZS_TRY(stop_nodes(directory, directory.list_nodes()));
  ZS_TRY(directory.store_needs_creation(true));
  erase_etcd_members(directory);
  return {};
}

void print_client_settings(ClusterDirectory& directory) {
  const Settings& settings = directory.get_settings();
  print_access_key({.access_key_id = settings.access_key_id, .secret_access_key = settings.secret_access_key},
                   /*as_json=*/false);
  fmt::print("export AWS_ENDPOINT_URL={}\n", directory.list_nodes("gateway").front()->endpoint);
  fmt::print(
      "export AWS_REGION=us-east-1\nexport AWS_DEFAULT_REGION=us-east-1\nexport AWS_EC2_METADATA_DISABLED=true\n");
  if (directory.get_shape().tls) {
    fmt::print("export AWS_CA_BUNDLE='{}'\n",
               absl::StrReplaceAll(directory.get_tls_path("ca.crt"), {{"'", R"('\'')"}}));
  }
  fmt::print(stderr, "Status page: {} (any user name, and status_password from {}/cluster.json)\n",
             directory.list_nodes("controller").front()->status_url, directory.get_path().string());
}

void print_upgrade_command(ClusterDirectory& directory) {
  EventLoop loop;
  const Result<ClusterConnection> connection = ClusterConnection::create(loop, directory.get_settings());
  if (!connection) return;
  const Result<ClusterVersion> version = loop.run_task(read_cluster_version(connection->get_environment().coordinator));
  if (!version || version->number == kMaxClusterVersion) return;
  fmt::print(stderr,
             "An earlier release created this cluster. To enable the new features, and give up a downgrade, run "
             "`zonestore upgrade finalize --dir {}`.\n",
             directory.get_path().string());
}

}  // namespace

Result<void> start_cluster(const std::string& path, const ClusterShape& shape,
                           const std::vector<std::string>& given_fields) {
  ZS_ASSIGN(ClusterDirectory directory, ClusterDirectory::open_directory(path, /*may_create=*/true));
  ZS_TRY(discard_lost_memory_cluster(directory));
  const uint32_t previous_drive_count = directory.list_nodes().empty() ? shape.drives : directory.get_shape().drives;
  const std::string previous_replication = directory.get_shape().replication;
  ZS_TRY(directory.apply_shape(shape, given_fields));
  std::vector<LocalNode*> stopped = directory.list_nodes();
  std::erase_if(stopped, [&](const LocalNode* node) { return directory.is_running(*node); });
  Result<void> result = start_nodes(directory, stopped);
  if (result) result = wait_until_serving(directory, stopped);
  // A cluster that runs but does not serve stays up, so that `zonestore status` can explain why.
  if (has_error(result, ErrorCode::kIoError)) ZS_TRY(stop_nodes(directory, stopped));
  ZS_TRY(result);
  if (directory.get_shape().drives > previous_drive_count)
    ZS_TRY(restart_nodes(directory, directory.list_nodes("target")));
  if (directory.get_shape().replication != previous_replication) {
    std::vector<LocalNode*> gateways = directory.list_nodes("gateway");
    std::erase_if(gateways, [&](const LocalNode* node) { return std::ranges::count(stopped, node) > 0; });
    ZS_TRY(restart_nodes(directory, gateways));
  }
  print_client_settings(directory);
  print_upgrade_command(directory);
  return {};
}

Result<void> restart_with_empty_etcd(const std::string& path) {
  ZS_ASSIGN(ClusterDirectory directory, ClusterDirectory::open_directory(path, /*may_create=*/false));
  if (directory.get_shape().backend == "memory") {
    return make_error(ErrorCode::kInvalidArgument,
                      "--empty-etcd restarts the targets, which would erase their memory drives");
  }
  ZS_TRY(stop_nodes(directory, directory.list_nodes()));
  erase_etcd_members(directory);
  ZS_TRY(start_nodes(directory, directory.list_nodes()));
  Result<void> result = wait_until_serving(directory, {});
  if (!has_error(result, ErrorCode::kConflict)) return result;
  fmt::print(stderr, "The cluster is halted. Continue with `zonestore rebuild --dir {}`.\n", path);
  return {};
}

Result<void> start_cluster_node(const std::string& path, const std::string& node_name) {
  ZS_ASSIGN(ClusterDirectory directory, ClusterDirectory::open_directory(path, /*may_create=*/false));
  std::vector<LocalNode*> nodes = directory.list_nodes();
  std::erase_if(nodes, [&](const LocalNode* node) { return node->name != node_name; });
  if (nodes.empty()) return make_error(ErrorCode::kNotFound, "{}/cluster.json has no node named {}", path, node_name);
  if (directory.is_running(*nodes.front()))
    return make_error(ErrorCode::kAlreadyExists, "{} is already running (pid {})", node_name, nodes.front()->pid);
  ZS_TRY(start_nodes(directory, nodes));

  // The node cannot join while etcd or the controllers are down, which is not a failure to start.
  EventLoop loop;
  const Result<void> ready = retry_while_unavailable(3s, [&]() -> Result<void> {
    ZS_TRY(check_nodes_are_running(directory, nodes));
    return check_node_is_ready(loop, *nodes.front());
  });
  if (!has_error(ready, ErrorCode::kUnavailable)) return ready;
  fmt::print(stderr, "{} yet\n", ready.error().message);
  return {};
}

Result<void> remove_cluster_node(const std::string& path, const std::string& node_name) {
  ZS_ASSIGN(ClusterDirectory directory, ClusterDirectory::open_directory(path, /*may_create=*/false));
  for (LocalNode* node : directory.list_nodes()) {
    if (node->name != node_name) continue;
    ZS_TRY(stop_nodes(directory, {node}));
    return directory.remove_node(*node);
  }
  return {};
}

Result<void> stop_cluster(const std::string& path) {
  ZS_ASSIGN(ClusterDirectory directory, ClusterDirectory::open_directory(path, /*may_create=*/false));
  return stop_nodes(directory, directory.list_nodes());
}

}  // namespace zonestore
