#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

// Two gateways, so no majority can decide. The parameter is whether the loss spares the link to the controller.
class PacketLossTest : public ControllerFixture, public testing::WithParamInterface<bool> {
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

  // Half of the probes to and from `address` fail, and both gateways suspect each other.
  void start_loss(const std::string& address) {
    scope_.cancel_tasks();
    for (auto& [name, delay] : send_delays_) delay = {};
    network_.drops_large_requests = [this, address](const std::string& source, const std::string& destination) {
      return (source == address || destination == address) && runtime_.generate_random() % 2 == 0;
    };
    if (!GetParam()) delay_heartbeats(address);
    scope_.spawn([this]() -> Task<> {
      while (true) {
        gateways_["gateway-0:0"]->get_membership().report_unresponsive_peer("gateway-1:0");
        gateways_["gateway-1:0"]->get_membership().report_unresponsive_peer("gateway-0:0");
        co_await runtime_.sleep_for(500ms);
      }
    });
  }

  // Fails the probes from gateway-1 to `address` for 1 s. Returns whether gateway-0 is excluded meanwhile.
  bool fail_probes(const std::string& address) {
    partition_nodes("gateway-1", address);
    gateways_["gateway-1:0"]->get_membership().report_unresponsive_peer(address);
    const bool is_excluded = wait_until([&] { return get_node_state("gateway-0") == "unreachable"; }, 1s);
    network_.select_fault = nullptr;
    return is_excluded;
  }

  TaskScope scope_;
};

INSTANTIATE_TEST_SUITE_P(SparesController, PacketLossTest, testing::Bool());

TEST_P(PacketLossTest, LossyGatewayLosesItsRangesAndItsPeerStays) {
  start_loss("gateway-1:0");
  ASSERT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 6s));
  EXPECT_FALSE(wait_until([&] { return has_route_to("gateway-1") || get_node_state("gateway-0") != "up"; }, 60s));
  EXPECT_EQ(get_status().failover_count(), 2);
  EXPECT_THAT(get_problem_codes(), testing::ElementsAre("gateway_unreachable", "peer_unreachable"));
}

TEST_P(PacketLossTest, ExcludedGatewayTakesOverAtOnce) {
  start_loss("gateway-1:0");
  ASSERT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 6s));
  partition_nodes("gateway-0");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") > 0; }, 2s));
}

TEST_P(PacketLossTest, RangesFollowWhenTheLossMoves) {
  for (const std::string name : {"gateway-1", "gateway-0", "gateway-1", "gateway-0"}) {
    start_loss(name + ":0");
    ASSERT_TRUE(wait_until([&] { return count_ranges(name) == 0; }, 6s)) << name;
    ASSERT_FALSE(wait_until([&] { return count_ranges(name) > 0; }, 10s)) << name;
  }
}

TEST_P(PacketLossTest, BriefFailuresOfOneGatewayExcludeNoPeer) {
  if (!GetParam()) delay_heartbeats("gateway-1:0");
  for (const char* address : {"target-0", "target-1", "target-2"}) ASSERT_FALSE(fail_probes(address));
  runtime_.run_for(2s);
  EXPECT_FALSE(fail_probes("gateway-0:0"));
}

// TCP's backoff stalls the connection to the peer for up to 2 s after the repair. Here the parameter selects the
// faulty gateway.
TEST_P(PacketLossTest, RepairedGatewayBlamesNoPeer) {
  const std::string faulty = GetParam() ? "gateway-0:0" : "gateway-1:0";
  const std::string healthy = GetParam() ? "gateway-1" : "gateway-0";
  const auto drop_requests = [&](const std::string& peer_prefix, Duration duration) {
    network_.drops_large_requests = [=](const std::string& source, const std::string& destination) {
      return (source == faulty && destination.starts_with(peer_prefix)) ||
             (destination == faulty && source.starts_with(peer_prefix));
    };
    return wait_until([&] { return get_node_state(healthy) != "up"; }, duration);
  };
  for (Duration duration = 200ms; duration < 4s; duration += 200ms) {
    for (const std::string& address : {healthy + ":0", std::string("target-0")})
      gateways_[faulty]->get_membership().report_unresponsive_peer(address);
    ASSERT_FALSE(drop_requests("", duration)) << "duration_ms=" << duration / 1ms;
    ASSERT_FALSE(drop_requests(healthy, std::min<Duration>(duration, 2s))) << "duration_ms=" << duration / 1ms;
    ASSERT_FALSE(drop_requests("nobody", 3s)) << "duration_ms=" << duration / 1ms;
    runtime_.run_for(40s);
  }
}

TEST_P(PacketLossTest, LateHeartbeatsAloneExcludeNobody) {
  delay_heartbeats("gateway-1:0");
  if (!GetParam()) delay_heartbeats("gateway-0:0");
  runtime_.run_for(30s);
  fail_probes("target-0");
  EXPECT_EQ(get_status().failover_count(), 0);
  EXPECT_THAT(get_problem_codes(), testing::IsEmpty());
}

}  // namespace
}  // namespace zonestore
