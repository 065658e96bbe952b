#include "cli/cluster_connection.h"
#include "cli/node_commands.h"
#include "cli/node_process.h"
#include "controller/controller_node.h"

namespace zonestore {

Result<void> run_controller(Settings settings) {
  initialize_node_process(settings, "controller", settings.controller);
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, settings, settings.controller));
  ControllerNode node(
      connection.get_environment(),
      {.name = settings.controller.name, .restart_grace_period = std::chrono::seconds(settings.restart_grace_seconds)});
  ZS_ASSIGN(const auto metrics, serve_metrics(loop, settings.controller.metrics_listen, [] { return std::nullopt; }));
  ZS_TRY(loop.run_task(wait_for_stop_signal(loop, {connection.get_tls()})));
  return {};
}

}  // namespace zonestore
