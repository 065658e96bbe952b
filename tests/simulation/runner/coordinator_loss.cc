#include "simulation/runner/coordinator_loss.h"

namespace zonestore::simulation {
namespace {

struct RebuildProgram {
  RebuildProgram(SimulatedCluster& cluster, Process& process)
      : transport(cluster.get_network(), process, "rebuild:1"), coordinator(cluster.get_coordinator_store(), process) {}

  SimulatedTransport transport;
  SimulatedCoordinator coordinator;
  TaskScope scope;
};

}  // namespace

void fail_appends(std::span<Node* const> targets, double probability) {
  for (Node* target : targets) {
    for (SimulatedMedia& drive : target->drives) drive.get_faults().append_failure_probability = probability;
  }
}

void replace_coordinator(SimulatedCluster& cluster, CoordinatorStore::Snapshot snapshot) {
  std::vector<Node*> stopped_nodes;
  for (Node& node : cluster.get_nodes()) {
    if (node.process.is_running()) stopped_nodes.push_back(&node);
    cluster.cut_power(node);
  }
  fail_appends(cluster.get_nodes(Role::kTarget), /*probability=*/0);
  // Delayed transactions and messages end with the processes that they were sent to. This exceeds every injected delay.
  cluster.get_simulator().run_for(20s);
  cluster.get_coordinator_store().restore_snapshot(std::move(snapshot));
  for (Node* node : stopped_nodes) node->process.start_process();
}

Result<RebuildReport> RebuildCommand::run_command(RebuildOptions options, std::optional<uint64_t> crash_probe_count) {
  Simulator& simulator = cluster_.get_simulator();
  Result<RebuildReport> result = make_error(ErrorCode::kConnectionLost, "the rebuild crashed or did not end");
  simulator.on_probe = [&](Process& process, std::string_view /*name*/) {
    if (&process == &process_ && crash_probe_count && --*crash_probe_count == 0) process_.crash_process();
  };
  bool has_ended = false;
  process_.set_program([&] {
    auto program = std::make_shared<RebuildProgram>(cluster_, process_);
    const NodeEnvironment environment{process_, program->transport, program->coordinator};
    program->scope.spawn([&, environment]() -> Task<> {
      result = co_await rebuild_coordinator(environment, options);
      has_ended = true;
    });
    return program;
  });
  process_.start_process();
  simulator.run_until([&] { return has_ended || !process_.is_running(); }, 10min);
  process_.crash_process();
  simulator.on_probe = nullptr;
  return result;
}

}  // namespace zonestore::simulation
