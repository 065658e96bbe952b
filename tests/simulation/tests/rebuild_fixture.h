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

  std::string read_value(const std::string& key) { return cluster.get_coordinator_store().read_key(key).value; }

  RebuildCommand command{cluster};
  RebuildOptions options{.target_count = cluster.get_nodes(Role::kTarget).size()};
};

}  // namespace zonestore::simulation
