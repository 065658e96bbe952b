#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using testing::Contains;

// Twelve ranges of 300 MiB, of which five fit in a gateway.
class OwnerSelectionTest : public ControllerFixture {
 protected:
  static constexpr int kRangeCount = 12;

  OwnerSelectionTest() {
    start_cluster({.gateway_count = 4, .range_count = kRangeCount, .thread_memory_limit_bytes = uint64_t{1800} << 20});
    for (int index = 0; index < kRangeCount; ++index) workload_.keys[make_key(index)].index_bytes = uint64_t{300} << 20;
    runtime_.run_for(2s);
  }

  size_t count_open_ranges() const {
    size_t count = 0;
    for (const auto& [address, gateway] : gateways_) count += gateway->ranges.size();
    return count;
  }

  void kill_two_gateways() {
    kill_node("gateway-2");
    kill_node("gateway-3");
    runtime_.run_for(30s);
    EXPECT_EQ(count_ranges("gateway-0"), 5);
    EXPECT_EQ(count_ranges("gateway-1"), 5);
  }
};

TEST_F(OwnerSelectionTest, WarnsBeforeAFailoverCanLackMemory) {
  EXPECT_EQ(get_status().health(), "ok");
  kill_node("gateway-3");
  EXPECT_TRUE(wait_until([&] { return count_open_ranges() == kRangeCount; }, 1s));
  EXPECT_THAT(get_problem_codes(), Contains("index_memory_missing"));
}

TEST_F(OwnerSelectionTest, RangesThatDoNotFitWaitForAnAbsentGateway) {
  kill_two_gateways();
  start_gateway("gateway-2");
  EXPECT_TRUE(wait_until([&] { return count_open_ranges() == kRangeCount; }, 1s));
}

TEST_F(OwnerSelectionTest, LimitIsExceededEvenlyOnceNoGatewayIsAbsent) {
  kill_two_gateways();
  for (const char* name : {"gateway-2", "gateway-3"}) ASSERT_TRUE(runtime_.run_task(admin_.remove_node(name)));
  EXPECT_TRUE(wait_until([&] { return count_open_ranges() == kRangeCount; }, 1s));
  EXPECT_EQ(count_ranges("gateway-0"), 6);
}

TEST_F(OwnerSelectionTest, DrainStopsAtTheLimitOfTheOthers) {
  for (const char* name : {"gateway-2", "gateway-3"}) ASSERT_TRUE(runtime_.run_task(admin_.drain_node(name)));
  runtime_.run_for(10s);
  EXPECT_EQ(count_ranges("gateway-0") + count_ranges("gateway-1"), 10);
  EXPECT_EQ(count_open_ranges(), kRangeCount);
}

using GatewayOutageTest = ControllerFixture;

TEST_F(GatewayOutageTest, RangesWaitOnlyOnceForTheCrashedGateways) {
  constexpr int kRangeCount = 27;
  start_cluster({.gateway_count = 9, .controller_count = 3, .range_count = kRangeCount});
  auto& ranges = gateways_.at("gateway-0:0")->ranges;
  const auto has_every_range = [&] { return ranges.size() == kRangeCount; };
  for (int index = 1; index < 9; ++index) kill_node(fmt::format("gateway-{}", index));
  ASSERT_TRUE(wait_until(has_every_range, 8s));
  runtime_.run_for(500ms);
  ranges.erase(ranges.begin());
  EXPECT_TRUE(wait_until(has_every_range, 1500ms));
}

// The first gateways could not serve a larger share, and their backlog would delay the moves that correct it.
TEST_F(GatewayOutageTest, GatewaysThatReturnOverSecondsGetEqualLoads) {
  constexpr int kGatewayCount = 24;
  constexpr int kRangeCount = 36;
  constexpr double kThreadLoad = 600;
  start_cluster({.gateway_count = kGatewayCount, .range_count = kRangeCount});
  for (int index = 0; index < kRangeCount; ++index)
    workload_.keys[make_key(index)].request_rate = index % 3 == 0 ? kThreadLoad : kThreadLoad / 2;
  runtime_.run_for(20s);
  for (int index = 0; index < kGatewayCount; ++index) kill_node(fmt::format("gateway-{}", index));
  runtime_.run_for(3s);
  std::map<std::string, double> loads;
  for (int index = 0; index < kGatewayCount; ++index) {
    start_gateway(fmt::format("gateway-{}", index));
    runtime_.run_for(150ms);
    loads.clear();
    const pb::ClusterStatus status = get_status();
    for (const pb::ClusterStatus::Range& range : status.ranges()) {
      if (range.state() != "unassigned") loads[range.owner()] += range.load();
    }
    for (const auto& [name, load] : loads) ASSERT_LE(load, 1.2 * kThreadLoad) << name << " at index=" << index;
  }
  EXPECT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 1s));
}

// The owner of a verified root skips the restore check.
class RootVerificationTest : public ControllerFixture {
 protected:
  RootVerificationTest() { start_cluster({.range_count = 3}); }

  bool is_next_root_verified() {
    EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 5s));
    const pb::RangeRoot root = std::ranges::max(read_roots(), {}, &pb::RangeRoot::epoch);
    return root.verified_epoch() == root.epoch();
  }
};

TEST_F(RootVerificationTest, FailoverVerifiesTheRoot) {
  kill_node("gateway-1");
  EXPECT_TRUE(is_next_root_verified());
}

TEST_F(RootVerificationTest, FailoverAcrossAnEtcdOutageDoesNot) {
  coordinator_.set_available(false);
  kill_node("gateway-1");
  runtime_.run_for(5s);
  coordinator_.set_available(true);
  EXPECT_FALSE(is_next_root_verified());
}

TEST_F(RootVerificationTest, FailoverByANewControllerDoesNot) {
  const std::string name = get_active_controller();
  kill_node(name);
  kill_node("gateway-1");
  start_controller(name);
  EXPECT_FALSE(is_next_root_verified());
}

}  // namespace
}  // namespace zonestore
