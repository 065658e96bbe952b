#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

class DeposedControllerTest : public ScenarioTest {
 protected:
  DeposedControllerTest() : ScenarioTest({.controller_count = 2}) {}

  pb::ClusterStatus fetch_status() { return run_task(cluster.get_admin_client().get_status()).value(); }
};

// The active controller reads the roots once. If another one could still assign a range, the active one would route
// to an owner whose recovery waits for segments that the later epoch has reset.
TEST_F(DeposedControllerTest, AssignsNoRangeBeforeItLearnsOfTheNextTerm) {
  append_chunks(3);
  const std::string controller_name = fetch_status().controller_name();
  const std::vector<Node*>& controllers = cluster.get_nodes(Role::kController);
  Process& deposed = controllers[controllers[0]->process.get_name() == controller_name ? 0 : 1]->process;
  const uint64_t epoch = cluster.read_roots().front().epoch();

  // It pauses just after a false verdict on the owner, which it acts on when it resumes.
  cluster.get_network().set_link_state(deposed, get_gateway(/*is_owner=*/true).process, LinkState::kRefusing);
  cluster.get_network().set_link_state(get_gateway(/*is_owner=*/true).process, deposed, LinkState::kRefusing);
  run_until_probe("controller.connection_refused", [&](Process& process) { process.pause_process(); });
  simulator.run_for(8s);
  ASSERT_NE(fetch_status().controller_name(), controller_name);
  ASSERT_EQ(cluster.read_roots().front().epoch(), epoch);
  deposed.resume_process();
  simulator.run_for(5s);

  EXPECT_EQ(cluster.read_roots().front().epoch(), epoch);
  EXPECT_EQ(fetch_status().ranges(0).epoch(), epoch);
  append_chunks(1);
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
