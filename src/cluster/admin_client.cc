#include "cluster/admin_client.h"

#include <absl/algorithm/container.h>

#include "base/log.h"
#include "protocol/cluster_version.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kPollInterval = 100ms;

}  // namespace

template <typename Request, typename Response>
Task<Result<Response>> AdminClient::call_controller(RpcMethod<Request, Response> method, Request request) {
  const TimePoint deadline = environment_.runtime.get_time() + timeout_;
  while (true) {
    auto response = co_await locator_.call_controller(method, request, std::min(timeout_, kAttemptTimeout));
    if (has_error(response, ErrorCode::kInvalidArgument) && response.error().detail == kAwaitsReportsDetail &&
        environment_.runtime.get_time() < deadline) {
      co_await environment_.runtime.sleep_for(kRetryInterval);
      continue;
    }
    if (response || has_error(response, ErrorCode::kInvalidArgument) || has_error(response, ErrorCode::kNotFound) ||
        has_error(response, ErrorCode::kNotImplemented)) {
      co_return response;
    }
    if (environment_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no active controller answered within timeout={}s ({}); check that a controller and a "
                           "majority of the etcd members are running",
                           to_seconds(timeout_), response.error().message);
    }
  }
}

Task<Result<pb::ClusterStatus>> AdminClient::get_status() { return call_controller(kGetClusterStatus, {}); }

Task<Result<void>> AdminClient::drain_node(std::string name, std::optional<uint64_t> drive_id) {
  return administer_node(pb::ADMIN_ACTION_DRAIN, std::move(name), drive_id);
}

Task<Result<void>> AdminClient::undrain_node(std::string name, std::optional<uint64_t> drive_id) {
  return administer_node(pb::ADMIN_ACTION_UNDRAIN, std::move(name), drive_id);
}

Task<Result<void>> AdminClient::remove_node(std::string name, std::optional<uint64_t> drive_id) {
  ZS_CO_TRY(co_await administer_node(pb::ADMIN_ACTION_REMOVE, name, drive_id));
  if (drive_id.value_or(0) == 0) co_return {};
  if (const Result<void> stored = co_await wait_for_stored_removal(name, *drive_id); !stored) {
    log_warning("drive_id={:016x} is removed, but a rebuild of etcd expects it until target={} has stored that: {}",
                *drive_id, name, stored.error().message);
  }
  co_return {};
}

Task<Result<void>> AdminClient::wait_for_stored_removal(std::string name, uint64_t drive_id) {
  const TimePoint deadline = environment_.runtime.get_time() + timeout_;
  ZS_CO_ASSIGN(const pb::ClusterStatus status, co_await get_status());
  const auto node = absl::c_find_if(status.nodes(), [&](const auto& entry) { return entry.name() == name; });
  if (node == status.nodes().end()) co_return {};
  pb::DescribeDrivesRequest request;
  request.set_is_outside_rebuild(true);
  while (environment_.runtime.get_time() < deadline) {
    const auto reply =
        co_await call_rpc(environment_.transport, node->address(), kDescribeDrives, request, kAttemptTimeout);
    if (!reply) co_return std::unexpected(reply.error());
    if (!absl::c_linear_search(reply->message.expected_drive_ids(), drive_id)) co_return {};
    co_await environment_.runtime.sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "its drives still list it after timeout={}s", to_seconds(timeout_));
}

Task<Result<void>> AdminClient::declare_lost(std::string name, std::optional<uint64_t> drive_id) {
  return administer_node(pb::ADMIN_ACTION_DECLARE_LOST, std::move(name), drive_id);
}

Task<Result<uint32_t>> AdminClient::finalize_upgrade() {
  const TimePoint deadline = environment_.runtime.get_time() + timeout_;
  while (true) {
    const auto response = co_await call_controller(kFinalizeUpgrade, {});
    if (has_error(response, ErrorCode::kNotImplemented)) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "nothing was changed, because a controller still runs release 0.3.0. Upgrade every node first");
    }
    ZS_CO_TRY(response);
    if (response->pending_step().empty() && response->cluster_version() < kMaxClusterVersion) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "the cluster has cluster_version={}, expected {}, because a controller still runs an earlier "
          "release. Upgrade every node first",
          response->cluster_version(), kMaxClusterVersion);
    }
    if (response->pending_step().empty()) co_return response->cluster_version();
    if (environment_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "the finalization has not ended within timeout={}s, and continues by itself: {}",
                           to_seconds(timeout_), response->pending_step());
    }
    co_await environment_.runtime.sleep_for(kPollInterval);
  }
}

Task<Result<void>> AdminClient::set_coding_policy(CodingPolicy policy) {
  const TimePoint deadline = environment_.runtime.get_time() + timeout_;
  pb::SetCodingPolicyRequest request;
  request.set_data_count(policy.data_count);
  request.set_parity_count(policy.parity_count);
  while (true) {
    ZS_CO_ASSIGN(const auto response, co_await call_controller(kSetCodingPolicy, request));
    if (response.is_on_drives()) co_return {};
    if (environment_.runtime.get_time() >= deadline) {
      co_return make_error(
          ErrorCode::kTimeout,
          "coding is {}, but no range has stored that on the drives within timeout={}s, so a rebuild of "
          "etcd would not restore it yet. That continues by itself; see `zonestore status`",
          format_coding_policy(policy), to_seconds(timeout_));
    }
    co_await environment_.runtime.sleep_for(kPollInterval);
  }
}

Task<Result<void>> AdminClient::administer_node(pb::AdminAction action, std::string name,
                                                std::optional<uint64_t> drive_id) {
  pb::AdministerNodeRequest request;
  request.set_action(action);
  request.set_node_name(std::move(name));
  if (drive_id) request.set_drive_id(*drive_id);
  ZS_CO_TRY(co_await call_controller(kAdministerNode, std::move(request)));
  co_return {};
}

}  // namespace zonestore
