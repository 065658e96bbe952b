#include "cli/admin_commands.h"

#include <absl/strings/numbers.h>

#include "cli/gateway_call.h"
#include "cli/status_output.h"
#include "cluster/admin_client.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/control_plane/control_plane_monitor.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

Task<Result<void>> remove_controller(NodeEnvironment environment, std::string name, CoordinatorEntry entry) {
  // With a wrong cluster secret, or from a partitioned machine, a running controller would seem to be down.
  AdminClient admin(environment);
  ZS_CO_TRY(co_await admin.get_status());
  if (co_await call_rpc(environment.transport, entry.value, kProbeNode, {}, 2s)) {
    co_return make_error(ErrorCode::kInvalidArgument, "the controller at address={} is running: stop it first",
                         entry.value);
  }
  ZS_CO_TRY(co_await environment.coordinator.commit_transaction(
      {.comparisons = {{entry.key, entry.revision}},
       .writes = {{.key = entry.key}, {.key = kControllerSoftwareKeyPrefix + name}}}));
  co_return {};
}

// A controller may have the name of a gateway or target. Each is then removed unless it is needed.
Task<Result<void>> remove_named_nodes(NodeEnvironment environment, std::string name) {
  ZS_CO_ASSIGN(const auto controller, co_await environment.coordinator.read_key(kControllerKeyPrefix + name));
  AdminClient admin(environment);
  const Result<void> node_result = co_await admin.remove_node(name);
  if (controller.revision == 0) co_return node_result;
  const Result<void> controller_result = co_await remove_controller(environment, name, controller);
  if (has_error(node_result, ErrorCode::kNotFound) || (node_result && controller_result)) co_return controller_result;
  const auto describe_result = [](const Result<void>& result) { return result ? "removed" : result.error().message; };
  co_return make_error(ErrorCode::kInvalidArgument, "name={} has two roles. Controller: {}. Gateway or target: {}",
                       name, describe_result(controller_result), describe_result(node_result));
}

}  // namespace

Task<pb::ClusterStatus> fetch_status(NodeEnvironment environment, Duration timeout) {
  AdminClient admin(environment, timeout);
  const Result<pb::ClusterStatus> reply = co_await admin.get_status();
  pb::ClusterStatus status = reply.value_or(pb::ClusterStatus());
  if (!reply) {
    status.set_health("unavailable");
    pb::ClusterStatus::Problem& problem = *status.add_problems();
    problem.set_code("no_controller");
    problem.set_description(reply.error().message);
    problem.set_remedy(
        "Start a majority of the etcd members and a controller, and check etcd_endpoints and cluster_secret.");
    if (const auto cause = co_await detect_full_etcd(environment)) problem = *cause;
  }
  co_return status;
}

Task<Result<void>> print_status(NodeEnvironment environment, bool as_json) {
  const pb::ClusterStatus status = co_await fetch_status(environment, /*timeout=*/5s);
  fmt::print("{}", as_json ? format_status_json(status) : format_status_text(status));
  co_return {};
}

Task<Result<void>> print_placement(NodeEnvironment environment, std::string bucket, std::string key, bool as_json) {
  pb::LocateObjectRequest request;
  request.set_bucket(bucket);
  request.set_key(key);
  ZS_CO_ASSIGN(const pb::ObjectPlacement placement, co_await call_any_gateway(environment, kLocateObject, request));
  fmt::print("{}", as_json ? format_placement_json(placement) : format_placement_text(placement));
  co_return {};
}

Task<Result<void>> finalize_upgrade(NodeEnvironment environment) {
  AdminClient admin(environment, /*timeout=*/30s);
  ZS_CO_ASSIGN(const uint32_t cluster_version, co_await admin.finalize_upgrade());
  fmt::print("The cluster has cluster_version={}.\n", cluster_version);
  co_return {};
}

Task<Result<void>> switch_coding(NodeEnvironment environment, std::string code) {
  ZS_CO_ASSIGN(const CodingPolicy policy, parse_coding_policy(code));
  AdminClient admin(environment, /*timeout=*/30s);
  ZS_CO_TRY(co_await admin.get_status());
  // A controller of release 0.3.0 does not know the request.
  ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kCodedSegments));
  ZS_CO_TRY(co_await admin.set_coding_policy(policy));
  fmt::print("Coding is {}. Stored data is rewritten in the background; `zonestore status` shows the progress.\n",
             format_coding_policy(policy));
  co_return {};
}

Task<Result<void>> administer_node(NodeEnvironment environment, pb::AdminAction action, std::string node_name,
                                   std::string drive_id) {
  std::optional<uint64_t> drive;
  if (!drive_id.empty() && !absl::SimpleHexAtoi(drive_id, &drive.emplace())) {
    co_return make_error(ErrorCode::kInvalidArgument, "--drive {}: expected a drive id from `zonestore status --json`",
                         drive_id);
  }
  if (action == pb::ADMIN_ACTION_REMOVE && !drive) co_return co_await remove_named_nodes(environment, node_name);
  AdminClient admin(environment);
  if (action == pb::ADMIN_ACTION_UNDRAIN) co_return co_await admin.undrain_node(node_name, drive);
  if (action == pb::ADMIN_ACTION_REMOVE) co_return co_await admin.remove_node(node_name, drive);
  if (action == pb::ADMIN_ACTION_DECLARE_LOST) co_return co_await admin.declare_lost(node_name, drive);
  if (action == pb::ADMIN_ACTION_ADMIT) {
    if (drive) co_return make_error(ErrorCode::kInvalidArgument, "admit applies to a whole target; omit --drive");
    co_return co_await admin.admit_drives(node_name);
  }
  ZS_CO_TRY(co_await admin.drain_node(node_name, drive));
  fmt::print("Draining has started. `zonestore status` shows `drained` when it is complete.\n");
  co_return {};
}

}  // namespace zonestore
