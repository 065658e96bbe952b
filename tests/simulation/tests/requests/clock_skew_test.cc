#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kDayLength = 60s;
// A write that is dated by the reference time is early by the age of the heartbeats that carried it.
constexpr Duration kMinExpiryAge = kDayLength - 1s;

// One host has a wrong wall clock. It runs the range's owner, the controller and a target.
class ClockSkewTest : public ScenarioTest, public testing::WithParamInterface<size_t> {
 protected:
  explicit ClockSkewTest(size_t domain_count = 3, size_t targets_per_domain = 1)
      : ScenarioTest({.target_count = domain_count * targets_per_domain,
                      .failure_domain_count = domain_count,
                      .gateway{.maintenance{.lifecycle{.interval = 1s, .day_length = kDayLength}}}}) {
    min_expiry_age = kMinExpiryAge;
    EXPECT_TRUE(run_task(client.enable_expiry(kMainBucket)));
  }

  void set_clock_offset(Duration offset) {
    for (Node& node : cluster.get_nodes()) {
      if (node.role != Role::kTarget || node.failure_domain == GetParam()) node.process.set_wall_clock_offset(offset);
    }
  }

  // The hosts run the range's owner, and targets in two failure domains.
  void set_two_host_clock_offsets(Duration offset) {
    const std::span<Node* const> targets = cluster.get_nodes(Role::kTarget);
    ASSERT_NE(targets[0]->failure_domain, targets[1]->failure_domain);
    for (Node* node : {targets[0], targets[1], &get_gateway(/*is_owner=*/true)})
      node->process.set_wall_clock_offset(offset);
  }

  void put_expiring_object() { put_expiring_object(trip); }
  void put_expiring_object(const ObjectName& name, Node* gateway = nullptr) {
    const uint64_t id = client.allocate_id();
    Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
    request.tags = {.id = id, .matches_expiry_rule = true};
    run_task(retry_until_definite("put an object", 10s,
                                  [&] { return client.execute_request(name, request, {.gateway = gateway}); }));
  }

  void expect_expiry_after_one_day() {
    simulator.run_for(kMinExpiryAge);
    EXPECT_EQ(run_task(client.get_object(trip)).outcome, Outcome::kSucceeded);
    simulator.run_for(5s);
    EXPECT_EQ(run_task(client.get_object(trip)).outcome, Outcome::kNotFound);
  }
};

TEST_P(ClockSkewTest, ClockThatIsAheadExpiresNothingEarly) {
  put_expiring_object();
  set_clock_offset(48h);
  expect_expiry_after_one_day();
}

TEST_P(ClockSkewTest, ClockThatJumpsBackDoesNotBackdateTheNextWrite) {
  set_clock_offset(-48h);
  put_expiring_object();
  set_clock_offset(0h);
  expect_expiry_after_one_day();
}

TEST_P(ClockSkewTest, ClockThatIsBehindAfterAPowerLossDoesNotBackdateTheFirstWrite) {
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  set_clock_offset(-48h);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  put_expiring_object();
  set_clock_offset(0h);
  expect_expiry_after_one_day();
}

TEST_P(ClockSkewTest, ClockThatIsBehindDoesNotBackdateAWriteWithoutAController) {
  Process& controller = cluster.get_nodes(Role::kController).front()->process;
  controller.crash_process();
  set_clock_offset(-48h);
  simulator.run_for(2 * kDayLength);
  put_expiring_object();
  set_clock_offset(0h);
  controller.start_process();
  expect_expiry_after_one_day();
}

TEST_P(ClockSkewTest, TargetWhoseClockIsAheadDoesNotPostponeTheExpiry) {
  cluster.get_nodes(Role::kTarget)[GetParam()]->process.set_wall_clock_offset(48h);
  put_expiring_object();
  expect_expiry_after_one_day();
}

INSTANTIATE_TEST_SUITE_P(, ClockSkewTest, testing::Values(0, 1, 2));

class MajorityClockSkewTest : public ClockSkewTest {};

TEST_F(MajorityClockSkewTest, ClocksThatJumpAheadExpireNothingEarly) {
  put_expiring_object();
  simulator.run_for(100ms);
  set_two_host_clock_offsets(48h);
  expect_expiry_after_one_day();
}

TEST_F(MajorityClockSkewTest, ClocksThatReturnFromThePastExpireNothingEarly) {
  set_two_host_clock_offsets(-48h);
  simulator.run_for(2s);
  put_expiring_object(trip, &get_gateway(/*is_owner=*/true));
  set_two_host_clock_offsets(0h);
  simulator.run_for(kMinExpiryAge - 1s);
  EXPECT_EQ(run_task(client.get_object(trip)).outcome, Outcome::kSucceeded);
}

TEST_F(MajorityClockSkewTest, RestartAfterAJumpExpiresObjectsEarly) {
  min_expiry_age = 0s;
  put_expiring_object();
  set_two_host_clock_offsets(48h);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    gateway->process.crash_process();
    gateway->process.set_wall_clock_offset(48h);
    gateway->process.start_process();
  }
  simulator.run_for(kDayLength / 2);
  EXPECT_KNOWN_ISSUE("bugs/clock-jump-expires-objects.md",
                     EXPECT_EQ(run_task(client.get_object(trip)).outcome, Outcome::kSucceeded), "Outcome::kSucceeded");
}

class NineTargetClockSkewTest : public ClockSkewTest {
 protected:
  NineTargetClockSkewTest() : ClockSkewTest(/*domain_count=*/3, /*targets_per_domain=*/3) {}
};

TEST_F(NineTargetClockSkewTest, ClocksThatAreAheadInTwoDomainsExpireNothingEarly) {
  put_expiring_object();
  set_two_host_clock_offsets(48h);
  expect_expiry_after_one_day();
}

class SixTargetClockSkewTest : public ClockSkewTest {
 protected:
  SixTargetClockSkewTest() : ClockSkewTest(/*domain_count=*/3, /*targets_per_domain=*/2) {}
};

TEST_F(SixTargetClockSkewTest, ClocksThatAreAheadInTwoDomainsExpireNothingEarly) {
  put_expiring_object();
  set_two_host_clock_offsets(48h);
  expect_expiry_after_one_day();
}

TEST_F(SixTargetClockSkewTest, ClocksThatAreBehindInTwoDomainsBackdateNoWrite) {
  set_two_host_clock_offsets(-48h);
  simulator.run_for(2s);
  put_expiring_object(trip, &get_gateway(/*is_owner=*/true));
  set_two_host_clock_offsets(0h);
  expect_expiry_after_one_day();
}

class FourDomainClockSkewTest : public ClockSkewTest {
 protected:
  FourDomainClockSkewTest() : ClockSkewTest(/*domain_count=*/4) {}
};

TEST_F(FourDomainClockSkewTest, ClocksThatAreAheadInTwoDomainsExpireNothingEarly) {
  put_expiring_object();
  set_two_host_clock_offsets(48h);
  expect_expiry_after_one_day();
}

class SixDomainClockSkewTest : public ClockSkewTest {
 protected:
  SixDomainClockSkewTest() : ClockSkewTest(/*domain_count=*/6) {}
};

TEST_F(SixDomainClockSkewTest, TwoClocksThatAreAheadPostdateNoWrite) {
  constexpr Duration kOffset = 48h;
  const std::span<Node* const> targets = cluster.get_nodes(Role::kTarget);
  std::vector<ObjectName> names;
  targets[0]->process.set_wall_clock_offset(kOffset);
  for (Node* target : targets.subspan(1)) {
    target->process.set_wall_clock_offset(kOffset);
    for (int count = 0; count < 20; ++count) {
      names.push_back({kMainBucket, std::to_string(names.size())});
      put_expiring_object(names.back(), &get_gateway(/*is_owner=*/true));
    }
    target->process.set_wall_clock_offset(0h);
  }
  simulator.run_for(kDayLength + 5s);
  for (const ObjectName& name : names) ASSERT_EQ(run_task(client.get_object(name)).outcome, Outcome::kNotFound);
}

}  // namespace
}  // namespace zonestore::simulation
