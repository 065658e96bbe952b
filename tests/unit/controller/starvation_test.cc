#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

class StarvationTest : public ControllerFixture {
 protected:
  static constexpr const char* kAddress = "gateway-1:0";

  explicit StarvationTest(uint64_t thread_memory_limit_bytes = 0) {
    // Ranges of this size do not merge.
    for (int index = 0; index < 3; ++index) workload_.keys[make_key(index)].index_bytes = uint64_t{300} << 20;
    start_cluster({.range_count = 3, .thread_memory_limit_bytes = thread_memory_limit_bytes});
  }

  void starve_gateway() {
    send_delays_[kAddress] = 50ms;
    workload_.late_owner_addresses = {kAddress};
  }

  void starve_until_ranges_leave() {
    starve_gateway();
    ASSERT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 5s));
  }

  void end_starvation() {
    send_delays_[kAddress] = {};
    workload_.late_owner_addresses.clear();
  }

  bool wait_until_ranges_return(Duration timeout) {
    return wait_until([&] { return has_route_to("gateway-1"); }, timeout);
  }

  void expect_no_failover() {
    runtime_.run_for(30s);
    EXPECT_EQ(get_status().failover_count(), 0);
  }
};

TEST_F(StarvationTest, GatewayGetsNoRangeUntilItRecovers) {
  starve_until_ranges_leave();
  EXPECT_FALSE(wait_until_ranges_return(60s));
  EXPECT_THAT(get_problem_codes(), testing::Contains("gateway_starved"));
  EXPECT_EQ(get_status().health(), "degraded");
  end_starvation();
  EXPECT_TRUE(wait_until_ranges_return(10s));
}

TEST_F(StarvationTest, GatewayKeepsItsRangesWhileNoOtherCouldRecoverThem) {
  for (int index = 2; index < shape_.target_count; ++index) kill_node(fmt::format("target-{}", index));
  runtime_.run_for(10s);
  starve_gateway();
  expect_no_failover();
}

TEST_F(StarvationTest, ExclusionDoublesForAGatewayThatIsSlowOnlyUnderLoad) {
  for (const Duration exclusion_duration : {30s, 60s}) {
    starve_until_ranges_leave();
    end_starvation();
    EXPECT_FALSE(wait_until_ranges_return(exclusion_duration - 5s));
    EXPECT_TRUE(wait_until_ranges_return(10s));
  }
}

TEST_F(StarvationTest, LastGatewayGetsEveryRange) {
  starve_until_ranges_leave();
  kill_node("gateway-0");
  kill_node("gateway-2");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") == 3; }, 2s));
}

TEST_F(StarvationTest, OwnerOfAHotKeyKeepsItsRange) {
  for (const pb::RangeRoot& root : read_roots()) {
    if (root.owner().address() == kAddress) workload_.keys[root.interval().start()].request_rate = 5000;
  }
  starve_gateway();
  expect_no_failover();
}

TEST_F(StarvationTest, OverloadedClusterKeepsEveryGateway) {
  workload_.utilization = pb::THREAD_UTILIZATION_HIGH;
  starve_gateway();
  expect_no_failover();
}

TEST_F(StarvationTest, LateRepliesOfAResponsiveGatewayCauseNoFailover) {
  workload_.late_owner_addresses = {kAddress};
  expect_no_failover();
}

class StarvationWithOneSpareGatewayTest : public StarvationTest {
 protected:
  StarvationWithOneSpareGatewayTest() : StarvationTest(uint64_t{700} << 20) {}
};

TEST_F(StarvationWithOneSpareGatewayTest, ExcludedGatewayGetsARangeThatFitsNowhereElse) {
  starve_until_ranges_leave();
  end_starvation();
  kill_node("gateway-0");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") + count_ranges("gateway-2") == 3; }, 2s));
}

}  // namespace
}  // namespace zonestore
