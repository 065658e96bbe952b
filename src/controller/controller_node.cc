#include "controller/controller_node.h"

#include "base/log.h"
#include "cluster/large_packet_monitor.h"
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
  forward_method(kGetClusterStatus, &ActiveController::get_status);
  forward_method(kAdministerNode, &ActiveController::administer_node);
  forward_method(kFinalizeUpgrade, &ActiveController::finalize_upgrade);
  dispatcher_.register_handler(kProbeNode, [](pb::ProbeNodeRequest) -> Task<Result<pb::ProbeNodeResponse>> {
    co_return pb::ProbeNodeResponse();
  });
  dispatcher_.register_handler(kProbePeers, [this](pb::ProbePeersRequest request) {
    return probe_peers(environment_.transport, std::move(request));
  });
  dispatcher_.register_handler(kEchoPeers, std::bind_front(echo_peers, std::ref(environment_.transport)));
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
  std::optional<uint32_t> resignation_count;
  Condition ended;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await election_->renew_term();
    ended.notify_all();
  });
  scope.spawn([&]() -> Task<> {
    if (co_await activate_controller()) {
      resignation_count = co_await active_->manage_cluster();
    } else {
      resignation_count = election_->get_record().resignation_count();
    }
    ended.notify_all();
  });
  co_await ended.wait();
  scope.cancel_tasks();
  if (active_) std::exchange(active_, nullptr)->end_term();
  log_warning("controller={} {}", config_.name, resignation_count ? "resigns" : "was replaced");
  if (resignation_count) co_await election_->resign_term(*resignation_count);
}

Task<bool> ControllerNode::activate_controller() {
  uint64_t continuity_id = election_->get_continuity_id();
  TimePoint start_time = environment_.runtime.get_time();
  while (true) {
    auto controller = std::make_shared<ActiveController>(environment_, config_, *election_);
    const Result<void> loaded = co_await controller->load_cluster();
    if (loaded) {
      active_ = std::move(controller);
      co_return true;
    }
    log_warning("cannot load the cluster from etcd: {}", loaded.error().message);
    // If the renewals fail too, etcd is down, or the term ends by election_timeout.
    if (continuity_id == 0 || continuity_id != election_->get_continuity_id()) {
      continuity_id = election_->get_continuity_id();
      start_time = environment_.runtime.get_time();
    }
    if (environment_.runtime.get_time() - start_time >= config_.isolation_timeout) co_return false;
    co_await environment_.runtime.sleep_for(config_.renewal_interval);
  }
}

}  // namespace zonestore
