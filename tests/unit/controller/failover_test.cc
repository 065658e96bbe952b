#include "base/probe.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using testing::Contains;
using testing::HasSubstr;
using FailoverTest = ControllerFixture;

TEST_F(FailoverTest, SpreadsRangesOfKilledGatewayOverSurvivors) {
  start_cluster({.range_count = 12});
  ASSERT_EQ(count_ranges("gateway-1"), 4);
  kill_node("gateway-1");
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 500ms));
  EXPECT_EQ(count_ranges("gateway-0"), 6);
  EXPECT_EQ(count_ranges("gateway-2"), 6);
  EXPECT_THAT(get_problem_codes(), Contains("gateway_down"));
}

TEST_F(FailoverTest, PeerSuspicionDetectsKilledGatewayBeforeHeartbeatIsOverdue) {
  start_cluster({.range_count = 3});
  kill_node("gateway-1");
  get_view().report_unresponsive_peer("gateway-1:0");
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 50ms));
}

TEST_F(FailoverTest, ReassignsRangesOfRestartedGateway) {
  start_cluster({.gateway_count = 1});
  kill_node("gateway-0");
  start_gateway("gateway-0");
  EXPECT_TRUE(wait_until([&] { return gateways_["gateway-0:0"]->ranges.size() == 1; }, 200ms));
  EXPECT_EQ(read_roots()[0].epoch(), 2);
}

TEST_F(FailoverTest, FirstOfManyRestartedGatewaysDoesNotReceiveAllRanges) {
  start_cluster({.gateway_count = 6, .range_count = 60});
  for (int index = 0; index < 6; ++index) kill_node(fmt::format("gateway-{}", index));
  runtime_.run_for(1s);
  start_gateway("gateway-0");
  EXPECT_FALSE(wait_until([&] { return gateways_["gateway-0:0"]->ranges.size() > 10; }, 3s));
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-0") == 60; }, 3s));
}

TEST_F(FailoverTest, FewRangesWaitASecondForTheOtherRestartedGateway) {
  start_cluster({.gateway_count = 2, .range_count = 6});
  for (const char* name : {"gateway-0", "gateway-1"}) kill_node(name);
  runtime_.run_for(5s);
  start_gateway("gateway-0");
  EXPECT_FALSE(wait_until([&] { return gateways_["gateway-0:0"]->ranges.size() > 3; }, 900ms));
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-0") == 6; }, 500ms));
}

TEST_F(FailoverTest, IgnoresSuspicionsThatPredateRestart) {
  start_cluster({.range_count = 3});
  kill_node("gateway-1");
  for (const auto& [address, gateway] : gateways_) gateway->get_membership().report_unresponsive_peer("gateway-1:0");
  runtime_.run_for(1020ms);
  start_gateway("gateway-1");
  EXPECT_FALSE(wait_until([&] { return get_node_state("gateway-1") == "unreachable"; }, 2s));
}

TEST_F(FailoverTest, IsolatedOwnerThatUpdatesItsRootsLosesThem) {
  workload_.root_update_interval = 20ms;
  start_cluster({.range_count = 96});
  const uint64_t retry_count = get_probe_counts()["controller.assignment_retried"];
  partition_nodes("gateway-1");
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 1400ms));
  EXPECT_GT(get_probe_counts()["controller.assignment_retried"], retry_count);
}

TEST_F(FailoverTest, ToleratesShortOutageAndFalseSuspicions) {
  start_cluster({.range_count = 3});
  const auto epochs = read_epochs();
  partition_nodes("gateway-1");
  runtime_.run_for(600ms);
  network_.select_fault = nullptr;
  for (int round = 0; round < 50; ++round) {
    for (const auto& [address, gateway] : gateways_) gateway->get_membership().report_unresponsive_peer("gateway-1:0");
    runtime_.run_for(100ms);
  }
  EXPECT_EQ(read_epochs(), epochs);
}

TEST_F(FailoverTest, ExcludesGatewayWhileItsPeersCannotReachIt) {
  start_cluster({.range_count = 3});
  partition_nodes("gateway-1", "gateway");
  get_view().report_unresponsive_peer("gateway-1:0");
  gateways_["gateway-1:0"]->get_membership().report_unresponsive_peer("gateway-0:0");
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 1700ms));
  EXPECT_FALSE(wait_until([&] { return has_route_to("gateway-1"); }, 20s));
  EXPECT_EQ(get_status().failover_count(), 1);
  EXPECT_EQ(get_node_state("gateway-1"), "unreachable");

  network_.select_fault = nullptr;
  EXPECT_TRUE(wait_until([&] { return has_route_to("gateway-1"); }, 3s));
}

// Like those of version 0.3.0, the other gateways cannot be polled, and report only in their heartbeats.
TEST_F(FailoverTest, OldWitnessesAreHeardAndNotExcluded) {
  start_cluster({.range_count = 3});
  for (const char* address : {"gateway-0:0", "gateway-2:0"}) {
    gateways_[address]->get_dispatcher().register_handler(kTestLinks, [](const pb::TestLinksRequest&) {
      return Result<pb::TestLinksResponse>(make_error(ErrorCode::kNotImplemented, "no handler"));
    });
  }
  partition_nodes("gateway-1", "target");
  gateways_["gateway-1:0"]->get_membership().report_unresponsive_peer("target-0");
  runtime_.run_for(5s);
  EXPECT_THAT(get_problem_codes(), testing::ElementsAre("gateway_unreachable", "peer_unreachable"));
  EXPECT_EQ(get_node_state("gateway-1"), "unreachable");

  // Only the old gateways' reports show that the target is at fault.
  network_.select_fault = nullptr;
  runtime_.run_for(10s);
  partition_nodes("gateway", "target-0");
  gateways_["gateway-1:0"]->get_membership().report_unresponsive_peer("target-0");
  runtime_.run_for(5s);
  EXPECT_THAT(get_problem_codes(), testing::ElementsAre("target_unreachable", "peer_unreachable"));
}

TEST_F(FailoverTest, ReassignsStalledRangeSoonIfOwnerCannotReachTargets) {
  start_cluster({.range_count = 3});
  partition_nodes("gateway-1", "target");
  FakeGateway& gateway = *gateways_["gateway-1:0"];
  gateway.stall_start_time = runtime_.get_time();
  gateway.get_membership().report_unresponsive_peer("target-0");
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 1400ms));
  EXPECT_FALSE(wait_until([&] { return has_route_to("gateway-1"); }, 20s));
}

TEST_F(FailoverTest, RangeThatAwaitsZonesKeepsItsOwner) {
  start_cluster({.range_count = 3});
  const auto epochs = read_epochs();
  FakeGateway& gateway = *gateways_["gateway-1:0"];
  gateway.stall_start_time = runtime_.get_time();
  gateway.awaits_zones = true;
  runtime_.run_for(3 * config_.stall_timeout);
  EXPECT_EQ(read_epochs(), epochs);
  gateway.awaits_zones = false;
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, config_.stall_timeout + 1s));
}

// An overloaded target delays commits, and fails the probes of whichever gateway uses it.
TEST_F(FailoverTest, OneFailedTargetLinkDoesNotShortenTheStallTimeout) {
  start_cluster({.target_count = 40, .range_count = 3});
  const auto epochs = read_epochs();
  FakeGateway& gateway = *gateways_["gateway-1:0"];
  gateway.stall_start_time = runtime_.get_time();
  runtime_.run_for(2s);
  partition_nodes("gateway-", "target-0");
  gateway.get_membership().report_unresponsive_peer("target-0");
  runtime_.run_for(3s);
  EXPECT_EQ(read_epochs(), epochs);
}

TEST_F(FailoverTest, AvoidsGatewaysWhoseRangesStall) {
  start_cluster({.gateway_count = 5, .range_count = 5});
  for (int index = 0; index < 100; ++index) workload_.keys[make_key(index)].request_rate = 50;
  runtime_.run_for(10s);
  const auto are_both_owners = [&] { return count_ranges("gateway-1") > 0 && count_ranges("gateway-2") > 0; };
  const auto is_either_owner = [&] { return count_ranges("gateway-1") > 0 || count_ranges("gateway-2") > 0; };
  ASSERT_TRUE(are_both_owners());
  for (const char* address : {"gateway-1:0", "gateway-2:0"}) {
    gateways_[address]->stall_start_time = runtime_.get_time();
    runtime_.run_for(1s);
  }
  ASSERT_TRUE(wait_until(std::not_fn(is_either_owner), config_.stall_timeout));
  EXPECT_FALSE(wait_until(is_either_owner, 25s));
  for (const auto& [address, gateway] : gateways_) gateway->stall_start_time.reset();
  EXPECT_TRUE(wait_until(are_both_owners, 2min));
}

TEST_F(FailoverTest, NoRangeReturnsToGatewayThatStillStalls) {
  start_cluster({.range_count = 3});
  for (int index = 0; index < 100; ++index) workload_.keys[make_key(index)].request_rate = 50;
  runtime_.run_for(10s);
  network_.drops_large_requests = [](const std::string& source, const std::string& destination) {
    return source == "gateway-1:0" && destination.starts_with("target");
  };
  FakeGateway& gateway = *gateways_["gateway-1:0"];
  gateway.stall_start_time = runtime_.get_time();
  gateway.get_membership().report_unresponsive_peer("target-0");
  ASSERT_TRUE(wait_until([&] { return count_ranges("gateway-1") == 0; }, 10s));
  EXPECT_FALSE(wait_until([&] { return count_ranges("gateway-1") > 0; }, 2min));
  EXPECT_EQ(get_node_state("gateway-1"), "unreachable");
}

TEST_F(FailoverTest, DoublesStallTimeoutAndReportsReason) {
  start_cluster({});
  for (const auto& [address, gateway] : gateways_) gateway->stall_start_time = runtime_.get_time();
  runtime_.run_for(config_.stall_timeout * (1 + 2 + 4) + 5s);
  EXPECT_EQ(read_roots()[0].epoch(), 4);
  const pb::ClusterStatus status = get_status();
  EXPECT_EQ(status.health(), "unavailable");
  EXPECT_THAT(status.problems(0).description(), HasSubstr("no replica answers"));
}

TEST_F(FailoverTest, ReassignsStoppedAndMissingRanges) {
  start_cluster({.gateway_count = 1});
  auto& ranges = gateways_["gateway-0:0"]->ranges;
  ranges.begin()->second.state = pb::RANGE_STATE_STOPPED;
  EXPECT_TRUE(wait_until([&] { return ranges.begin()->second.root.epoch() == 2; }, 300ms));
  ranges.clear();
  ASSERT_TRUE(wait_until([&] { return !ranges.empty(); }, 1200ms));
  EXPECT_EQ(ranges.begin()->second.root.epoch(), 3);
}

TEST_F(FailoverTest, CompletesFailoverAfterEtcdOutage) {
  start_cluster({.range_count = 3});
  coordinator_.set_available(false);
  kill_node("gateway-1");
  runtime_.run_for(5s);
  EXPECT_THAT(get_problem_codes(), Contains("etcd_unavailable"));
  EXPECT_EQ(get_status().health(), "unavailable");
  coordinator_.set_available(true);
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 500ms));
  EXPECT_EQ(get_status().failover_count(), 1);
}

TEST_F(FailoverTest, ReopensRangeAfterLostCloseReply) {
  start_cluster({.range_count = 3});
  network_.select_fault = [](const std::string&, const std::string&, uint16_t method_id) {
    return method_id == kCloseRange.id ? Fault::kDropReply : Fault::kNone;
  };
  EXPECT_TRUE(runtime_.run_task(gateways_["gateway-1:0"]->get_membership().leave_cluster(2s)));
  EXPECT_FALSE(has_route_to("gateway-1"));
}

}  // namespace
}  // namespace zonestore
