#include <set>

#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using FailureDomainTest = ScenarioTest;

Task<> store_failure_domain(Coordinator& coordinator, std::string target_name, std::string failure_domain) {
  const std::string key = make_node_key(compute_node_id(target_name));
  const CoordinatorEntry entry = (co_await coordinator.read_key(key)).value();
  pb::NodeRecord record;
  EXPECT_TRUE(record.ParseFromString(entry.value));
  record.set_failure_domain(failure_domain);
  EXPECT_TRUE(co_await coordinator.compare_and_swap(key, entry.revision, record.SerializeAsString()));
}

// Version 0.1.0 placed segments on three spellings of one failure domain.
TEST_F(FailureDomainTest, RepairSpreadsSegmentsOfStoredSpellings) {
  append_chunks(3);
  const std::vector<Node*> targets = locate_trip();
  for (Node& node : cluster.get_nodes()) node.process.crash_process();
  simulator.run_for(1s);
  SimulatedCoordinator coordinator(cluster.get_coordinator_store(), cluster.get_client_process());
  const std::array spellings{"rack9", "Rack9", "rack9 "};
  for (size_t index = 0; index < spellings.size(); ++index) {
    targets.at(index)->failure_domain = 9;
    run_task(store_failure_domain(coordinator, targets[index]->process.get_name(), spellings.at(index)));
  }
  for (Node& node : cluster.get_nodes()) node.process.start_process();

  run_task(wait_for_redundancy(60s));
  std::set<size_t> domains;
  for (const Node* target : locate_trip()) domains.insert(target->failure_domain);
  EXPECT_EQ(domains.size(), 3);
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
