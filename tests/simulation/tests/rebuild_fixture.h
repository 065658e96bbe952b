#pragma once

#include "simulation/runner/coordinator_loss.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {

class RebuildTest : public ScenarioTest {
 protected:
  explicit RebuildTest(const ClusterConfig& config = {}) : ScenarioTest(config) {}

  void lose_coordinator(CoordinatorStore::Snapshot snapshot = {}) {
    replace_coordinator(cluster, std::move(snapshot));
    simulator.run_for(5s);
  }

  RebuildReport expect_rebuild() {
    const Result<RebuildReport> report = command.run_command(options);
    EXPECT_TRUE(report) << report.error().message;
    return report.value_or(RebuildReport());
  }

  // Returns an empty string if the rebuild succeeds.
  std::string get_rebuild_error() {
    const Result<RebuildReport> report = command.run_command(options);
    return report ? "" : report.error().message;
  }

  void start_nodes(std::span<Node* const> nodes) {
    for (Node* node : nodes) node->process.start_process();
    simulator.run_for(5s);
  }

  static size_t count_written_zones(const Node& target) {
    return std::ranges::count_if(target.drives.front().get_state().zones,
                                 [](const SimulatedMedia::Zone& zone) { return !zone.writes.empty(); });
  }

  std::string read_value(const std::string& key) { return cluster.get_coordinator_store().read_key(key).value; }

  RebuildCommand command{cluster};
  RebuildOptions options{.target_count = cluster.get_nodes(Role::kTarget).size()};
};

}  // namespace zonestore::simulation
