#include "cli/admin_commands.h"

#include <absl/strings/numbers.h>

#include "cli/status_output.h"
#include "cluster/admin_client.h"
#include "protocol/range_methods.h"

namespace zonestore {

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
  }
  co_return status;
}

Task<Result<void>> print_status(NodeEnvironment environment, bool as_json) {
  const pb::ClusterStatus status = co_await fetch_status(environment, /*timeout=*/5s);
  fmt::print("{}", as_json ? format_status_json(status) : format_status_text(status));
  co_return {};
}

Task<Result<void>> print_placement(NodeEnvironment environment, std::string bucket, std::string key, bool as_json) {
  AdminClient admin(environment);
  ZS_CO_ASSIGN(const pb::ClusterStatus status, co_await admin.get_status());
  pb::LocateObjectRequest request;
  request.set_bucket(bucket);
  request.set_key(key);
  Error error{.code = ErrorCode::kUnavailable, .message = "no gateway is up"};
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.role() != "gateway" || node.state() != "up") continue;
    const auto reply = co_await call_rpc(environment.transport, node.address(), kLocateObject, request, 10s);
    if (reply) {
      fmt::print("{}", as_json ? format_placement_json(reply->message) : format_placement_text(reply->message));
      co_return {};
    }
    error = reply.error();
    if (error.code == ErrorCode::kNoSuchBucket || error.code == ErrorCode::kNoSuchKey) break;
  }
  co_return std::unexpected(error);
}

Task<Result<void>> administer_node(NodeEnvironment environment, pb::AdminAction action, std::string node_name,
                                   std::string drive_id) {
  std::optional<uint64_t> drive;
  if (!drive_id.empty() && !absl::SimpleHexAtoi(drive_id, &drive.emplace())) {
    co_return make_error(ErrorCode::kInvalidArgument, "--drive {}: expected a drive id from `zonestore status --json`",
                         drive_id);
  }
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
