#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// Three targets reach the gateways and controllers, but no other target. Of the four without the tail, the parameter
// selects the one that stays connected. The range keeps its new owner, because another one would know of no failure.
class IsolatedTargetTest : public ScenarioTest, public testing::WithParamInterface<int> {
 protected:
  IsolatedTargetTest()
      : ScenarioTest({.target_count = 7, .failure_domain_count = 7, .controller = {.stall_timeout = 30s}}) {}

  void isolate_target(const Node& target) {
    for (const Node* peer : cluster.get_nodes(Role::kTarget)) {
      if (peer == &target) continue;
      cluster.get_network().set_link_state(target.process, peer->process, LinkState::kDropping);
      cluster.get_network().set_link_state(peer->process, target.process, LinkState::kDropping);
    }
  }
};

TEST_P(IsolatedTargetTest, RecoveryRewritesTheTailOnOtherTargets) {
  append_chunks(1);
  const std::vector<Node*> log_targets = locate_trip();
  int index = 0;
  for (const Node* target : cluster.get_nodes(Role::kTarget)) {
    if (std::ranges::count(log_targets, target) == 0 && index++ != GetParam()) isolate_target(*target);
  }
  Node& survivor = get_gateway(/*is_owner=*/false);
  Node& owner = get_gateway(/*is_owner=*/true);
  append_chunks(1);
  owner.process.crash_process();
  log_targets.front()->process.crash_process();

  const Duration start_time = simulator.get_time();
  run_task(retry_until_definite("delete an object", 10s, [&] {
    return client.execute_request({kMainBucket, "other"}, {.kind = RequestKind::kDelete}, {.gateway = &survivor});
  }));
  EXPECT_LT((simulator.get_time() - start_time) / 1ms, 10'000);
  expect_complete_trip({.gateway = &survivor});
}

INSTANTIATE_TEST_SUITE_P(Targets, IsolatedTargetTest, testing::Range(0, 4));

}  // namespace
}  // namespace zonestore::simulation
