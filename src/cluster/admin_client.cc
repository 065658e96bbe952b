#include "cluster/admin_client.h"

namespace zonestore {
namespace {

constexpr Duration kAttemptTimeout = 2s;

}  // namespace

template <typename Request, typename Response>
Task<Result<Response>> AdminClient::call_controller(RpcMethod<Request, Response> method, Request request) {
  const TimePoint deadline = environment_.runtime.get_time() + timeout_;
  while (true) {
    auto response = co_await locator_.call_controller(method, request, std::min(timeout_, kAttemptTimeout));
    if (response || has_error(response, ErrorCode::kInvalidArgument) || has_error(response, ErrorCode::kNotFound)) {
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
  return administer_node(pb::ADMIN_ACTION_REMOVE, std::move(name), drive_id);
}

Task<Result<void>> AdminClient::declare_lost(std::string name, std::optional<uint64_t> drive_id) {
  return administer_node(pb::ADMIN_ACTION_DECLARE_LOST, std::move(name), drive_id);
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
