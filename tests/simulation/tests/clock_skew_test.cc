#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using ClockSkewTest = ScenarioTest;

TEST_F(ClockSkewTest, ObjectExpiresOnlyIfOwnerAndControllerAgree) {
  const auto advance_clocks = [&](Role role, Duration offset) {
    for (Node* node : cluster.get_nodes(role)) node->process.set_wall_clock_offset(offset);
    simulator.run_for(20s);
    return run_task(client.get_object(trip, {}, {})).outcome;
  };
  ASSERT_TRUE(run_task(client.enable_expiry(kMainBucket)));
  const uint64_t id = client.allocate_id();
  Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
  request.tags = {.id = id, .matches_expiry_rule = true};
  ASSERT_EQ(run_task(client.execute_request(trip, request)).outcome, Outcome::kSucceeded);

  EXPECT_EQ(advance_clocks(Role::kController, 48h), Outcome::kSucceeded);
  advance_clocks(Role::kController, 0h);
  EXPECT_EQ(advance_clocks(Role::kGateway, 48h), Outcome::kSucceeded);
  EXPECT_EQ(advance_clocks(Role::kController, 48h), Outcome::kNotFound);
  expected_violation = testing::HasSubstr("read -> not_found");  // In simulated time, no day has passed.
}

}  // namespace
}  // namespace zonestore::simulation
