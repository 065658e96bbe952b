#include <gtest/gtest-spi.h>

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

// gateway-1 is the one with packet loss.
class PacketLossTest : public ControllerFixture {
 protected:
  PacketLossTest() { start_cluster({.gateway_count = 2, .range_count = 4}); }

  // One heartbeat per second waits for a retransmission.
  void delay_heartbeats(const std::string& address) {
    scope_.spawn([this, address]() -> Task<> {
      while (true) {
        send_delays_[address] = 300ms;
        co_await runtime_.sleep_for(200ms);
        send_delays_[address] = {};
        co_await runtime_.sleep_for(800ms);
      }
    });
  }

  // Fails the probes from gateway-1 to `address` for 1 s. Returns whether gateway-0 is voted out meanwhile.
  bool fail_probes(const std::string& address) {
    partition_nodes("gateway-1", address);
    gateways_["gateway-1:0"]->get_membership().report_unresponsive_peer(address);
    const bool is_voted_out = wait_until([&] { return get_node_state("gateway-0") == "unreachable"; }, 1s);
    network_.select_fault = nullptr;
    return is_voted_out;
  }

  TaskScope scope_;
};

TEST_F(PacketLossTest, GatewayLosesItsRangesAndItsVote) {
  delay_heartbeats("gateway-1:0");
  runtime_.run_for(5s);
  ASSERT_FALSE(fail_probes("target-0"));
  for (int round = 0; round < 60; ++round) {
    ASSERT_FALSE(fail_probes("gateway-0:0"));
    ASSERT_FALSE(has_route_to("gateway-1"));
  }
}

TEST_F(PacketLossTest, ExcludedGatewayTakesOverAtOnce) {
  delay_heartbeats("gateway-1:0");
  runtime_.run_for(5s);
  fail_probes("target-0");
  ASSERT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 1s));
  partition_nodes("gateway-0");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") > 0; }, 2s));
}

TEST_F(PacketLossTest, RecoveredGatewayReplacesAStarvedOneBeforeItsExclusionEnds) {
  delay_heartbeats("gateway-1:0");
  runtime_.run_for(5s);
  fail_probes("target-0");
  ASSERT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 1s));
  scope_.cancel_tasks();
  send_delays_["gateway-1:0"] = {};
  delay_heartbeats("gateway-0:0");
  workload_.late_owner_addresses = {"gateway-0:0"};
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-0"); }, 10s));
}

TEST_F(PacketLossTest, LateHeartbeatsAloneDoNotSuspendTheVote) {
  delay_heartbeats("gateway-1:0");
  runtime_.run_for(30s);
  EXPECT_EQ(get_status().failover_count(), 0);
  EXPECT_TRUE(fail_probes("gateway-0:0"));
}

TEST_F(PacketLossTest, NoGatewayIsExcludedIfAllHeartbeatsAreLate) {
  for (const char* address : {"gateway-0:0", "gateway-1:0"}) delay_heartbeats(address);
  runtime_.run_for(5s);
  fail_probes("target-0");
  EXPECT_THAT(get_problem_codes(), testing::Not(testing::Contains("gateway_starved")));
}

using PacketLossKnownIssueTest = PacketLossTest;

// Expected failure: journal/bugs/lossy-gateway-votes-out-peers.md
TEST_F(PacketLossKnownIssueTest, GatewayWithAnIntactLinkToTheControllerDoesNotVoteOutItsPeer) {
  for (const char* address : {"target-0", "target-1", "target-2"}) ASSERT_FALSE(fail_probes(address));
  runtime_.run_for(2s);
  const bool is_voted_out = fail_probes("gateway-0:0");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_voted_out), "is_voted_out");
}

}  // namespace
}  // namespace zonestore
