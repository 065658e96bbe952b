#include "controller/controller_node.h"

#include "base/log.h"
#include "controller/active_controller.h"
#include "protocol/controller_methods.h"

namespace zonestore {

ControllerNode::ControllerNode(NodeEnvironment environment, ControllerConfig config, StatusCallback extend_status)
    : environment_(environment),
      config_(std::move(config)),
      extend_status_(std::move(extend_status)),
      election_(std::make_unique<Election>(environment, config_)),
      dispatcher_(environment.transport) {
  forward_method(kRegisterNode, &ActiveController::register_node);
  forward_method(kHeartbeat, &ActiveController::handle_heartbeat);
  forward_method(kFetchMap, &ActiveController::fetch_map);
  forward_method(kGetClusterStatus, &ActiveController::get_status);
  forward_method(kAdministerNode, &ActiveController::administer_node);
  forward_method(kFinalizeUpgrade, &ActiveController::finalize_upgrade);
  forward_method(kSetCodingPolicy, &ActiveController::switch_coding);
  dispatcher_.register_handler(kProbeNode, [](const pb::ProbeNodeRequest&, BufferChain payload) {
    return Result<WithPayload<pb::ProbeNodeResponse>>({{}, std::move(payload)});
  });
  scope_.spawn(run_terms());
}

ControllerNode::~ControllerNode() = default;

template <typename Request, typename Response>
void ControllerNode::forward_method(RpcMethod<Request, Response> method,
                                    Task<Result<Response>> (ActiveController::*handler)(Request)) {
  dispatcher_.register_handler(method, [this, handler](Request request) -> Task<Result<Response>> {
    const std::shared_ptr<ActiveController> active = active_;
    if (!active) co_return make_error(ErrorCode::kNotOwner, "controller={} is not active", config_.name);
    Result<Response> response = co_await ((*active).*handler)(std::move(request));
    if constexpr (std::is_same_v<Response, pb::ClusterStatus>) {
      if (response && extend_status_) extend_status_(*response);
    }
    co_return response;
  });
}

Task<> ControllerNode::run_terms() {
  while (true) {
    co_await election_->win_election();
    log_info("controller={} starts term={}", config_.name, election_->get_record().term());
    co_await run_term();
  }
}

Task<> ControllerNode::run_term() {
  Condition ended;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await election_->renew_term();
    ended.notify_all();
  });
  scope.spawn([&]() -> Task<> {
    co_await activate_controller();
    co_await active_->manage_cluster();
    ended.notify_all();
  });
  co_await ended.wait();
  scope.cancel_tasks();
  if (active_) std::exchange(active_, nullptr)->end_term();
  log_warning("controller={} ends term={}", config_.name, election_->get_record().term());
}

Task<> ControllerNode::activate_controller() {
  while (true) {
    auto controller = std::make_shared<ActiveController>(environment_, config_, *election_);
    const Result<void> loaded = co_await controller->load_cluster();
    if (loaded) {
      active_ = std::move(controller);
      election_->record_load();
      co_return;
    }
    log_warning("cannot load the cluster from etcd: {}", loaded.error().message);
    co_await environment_.runtime.sleep_for(config_.renewal_interval);
  }
}

}  // namespace zonestore
