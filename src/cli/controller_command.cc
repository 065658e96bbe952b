#include "cli/admin_commands.h"
#include "cli/cluster_connection.h"
#include "cli/monitoring/cluster_metrics.h"
#include "cli/monitoring/etcd_certificate_monitor.h"
#include "cli/monitoring/status_page.h"
#include "cli/node_commands.h"
#include "cli/node_process.h"
#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/control_plane/control_plane_monitor.h"
#include "controller/control_plane/key_monitor.h"
#include "controller/controller_node.h"

namespace zonestore {

Result<void> run_controller(Settings settings) { return run_controller_with_balancer(std::move(settings), {}); }

Result<void> run_controller_with_balancer(Settings settings, const BalancerConfig& balancer) {
  initialize_node_process(settings, "controller", settings.controller);
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, settings, settings.controller));
  const NodeEnvironment environment = connection.get_environment();
  ZS_ASSIGN(auto etcd_client,
            EtcdClient::create(loop, {.endpoints = settings.etcd_endpoints, .tls = connection.get_tls()}));
  ControlPlaneMonitor monitor(loop, environment, std::move(etcd_client));
  KeyMonitor key_monitor(environment);
  TaskScope scope;
  scope.spawn(refuse_outdated_peers(environment));
  const EtcdCertificateMonitor certificate_monitor(loop, settings.etcd_endpoints, connection.get_tls());
  ControllerNode node(environment,
                      {.name = settings.controller.name,
                       .restart_grace_period = settings.restart_grace_seconds.transform(
                           [](uint64_t seconds) { return Duration(seconds * 1s); }),
                       .balancer = balancer},
                      [&](pb::ClusterStatus& status) {
                        monitor.add_problems(status);
                        key_monitor.add_problems(status);
                      });
  key_monitor.register_handlers(node.get_dispatcher());

  const auto check_readiness = [&]() -> Task<Result<void>> {
    ZS_CO_TRY(co_await environment.coordinator.read_key(kLeaderKey));
    co_return {};
  };
  ClusterMetrics cluster_metrics;
  const auto update_metrics = [&]() -> Task<> {
    cluster_metrics.update_gauges(co_await fetch_status(environment, /*timeout=*/1s));
  };
  ZS_ASSIGN(const auto metrics,
            serve_metrics(loop, settings.controller.metrics_listen, {check_readiness, update_metrics}));
  std::unique_ptr<HttpServer> status_page;
  if (!settings.status_password.empty()) {
    ZS_ASSIGN(status_page, serve_status_page(loop, connection, settings));
  }
  ZS_TRY(loop.run_task(wait_for_stop_signal(loop, {connection.get_tls()})));
  return {};
}

}  // namespace zonestore
