#include "protocol/keys.h"
#include "simulation/tests/known_issue.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

constexpr Duration kStep = 50ms;
constexpr double kGatewayCapacity = 2400;

// A closed loop as a fluid. Requests have uniform keys, wait at their owner, and share the capacity of its gateway.
class ClosedLoopTest : public ControllerFixture {
 protected:
  static constexpr int kKeyCount = 4000;
  static constexpr double kRequestsPerGateway = 256;
  static constexpr double kBaseLatencySeconds = 0.02;

  void start_load(Shape shape) {
    start_cluster(shape);
    for (int index = 0; index < shape.gateway_count; ++index)
      capacities_[fmt::format("gateway-{}", index)] = kGatewayCapacity * (0.95 + (0.01 * (index % 11)));
    for (int index = 0; index < kKeyCount; ++index)
      keys_.push_back({&*workload_.keys.try_emplace(make_key(index)).first});
    unqueued_count_ = kRequestsPerGateway * shape.gateway_count;
  }

  // Returns the rate of requests, divided by the sum of the capacities.
  double measure_utilization(Duration duration) {
    double served_count = 0;
    for (Duration time{}; time < duration; time += kStep) {
      for (int count = 0; count < 2; ++count) served_count += serve_requests(to_seconds(kStep) / 2);
      runtime_.run_for(kStep);
    }
    double total_capacity = 0;
    for (const auto& [name, capacity] : capacities_) total_capacity += capacity;
    return served_count / to_seconds(duration) / total_capacity;
  }

  uint64_t count_changes(Duration duration) {
    const uint64_t initial_count = get_status().planned_change_count();
    measure_utilization(duration);
    return get_status().planned_change_count() - initial_count;
  }

  std::map<std::string, double> capacities_;  // By gateway.

 private:
  struct Key {
    std::pair<const std::string, FakeWorkload::Key>* entry = nullptr;
    double queued_count = 0;
    const RangeRoute* route = nullptr;
  };

  double serve_requests(double seconds) {
    const double arrival_count = unqueued_count_ * std::min(1.0, seconds / kBaseLatencySeconds);
    std::map<std::string, double> gateway_counts;
    double* gateway_count = nullptr;
    for (const RangeRoute* route = nullptr; Key & key : keys_) {
      key.route = route != nullptr && contains_key(route->interval, key.entry->first)
                      ? route
                      : get_view().find_route(key.entry->first);
      if (std::exchange(route, key.route) != key.route) gateway_count = &gateway_counts[route->owner_name];
      *gateway_count += key.queued_count += arrival_count / kKeyCount;
    }
    double served_count = 0;
    double served_fraction = 0;
    workload_.queue_delays.clear();
    for (const RangeRoute* route = nullptr; Key & key : keys_) {
      if (std::exchange(route, key.route) != key.route) {
        const double backlog_seconds = gateway_counts[route->owner_name] / capacities_.at(route->owner_name);
        served_fraction = std::min(1.0, seconds / backlog_seconds);
        workload_.queue_delays[route->owner_address] =
            std::chrono::round<Duration>(std::clamp(backlog_seconds - seconds, 0.0, 1.0) * 1s);
      }
      const double count = key.queued_count * served_fraction;
      key.queued_count -= count;
      key.entry->second.request_rate = count / seconds;
      served_count += count;
    }
    unqueued_count_ += served_count - arrival_count;
    return served_count;
  }

  std::vector<Key> keys_;
  double unqueued_count_ = 0;
};

// 24 gateways may have 120 ranges.
class LargeClosedLoopTest : public ClosedLoopTest {
 protected:
  LargeClosedLoopTest() {
    start_load({.gateway_count = 24, .thread_count = 2, .drive_count = 18, .zones_per_drive = 1000});
  }

  void scale_capacities(std::initializer_list<int> gateway_indexes, double factor) {
    for (const int index : gateway_indexes) capacities_.at(fmt::format("gateway-{}", index)) *= factor;
  }
};

TEST_F(LargeClosedLoopTest, SlowGatewaysDoNotLimitTheOthersAndRangesSettle) {
  scale_capacities({1, 8, 15}, 0.3);
  measure_utilization(30s);
  EXPECT_GT(measure_utilization(30s), 0.8);
  measure_utilization(60s);
  EXPECT_LT(count_changes(60s), 60);
  EXPECT_EQ(get_status().failover_count(), 0);
}

TEST_F(LargeClosedLoopTest, FollowsGatewaysThatBecomeSlow) {
  measure_utilization(30s);
  scale_capacities({1, 8, 15}, 0.3);
  measure_utilization(10s);
  EXPECT_GT(measure_utilization(20s), 0.75);
  scale_capacities({1, 8, 15}, 1 / 0.3);
  scale_capacities({2, 9, 16}, 0.3);
  measure_utilization(10s);
  EXPECT_GT(measure_utilization(20s), 0.7);
  EXPECT_EQ(get_status().failover_count(), 0);
}

class SaturationTest : public ControllerFixture {
 protected:
  static constexpr const char* kAddress = "gateway-1:0";

  explicit SaturationTest(uint64_t thread_memory_limit_bytes = 0) {
    start_cluster({.range_count = 3, .thread_memory_limit_bytes = thread_memory_limit_bytes});
    // Ranges of this size do not merge.
    for (int index = 0; index < 3; ++index)
      workload_.keys[make_key(index)] = {.request_rate = 200, .index_bytes = uint64_t{300} << 20};
    runtime_.run_for(60s);
  }

  // Its requests wait. By default it needs longer to close a range than they can.
  void starve_gateway(Duration close_delay = 8s) {
    send_delays_[kAddress] = 50ms;
    workload_.queue_delays[kAddress] = 1s;
    workload_.close_delays[kAddress] = close_delay;
    for (const pb::RangeRoot& root : read_roots()) {
      if (root.owner().address() == kAddress) get_first_key(root).request_rate = 50;
    }
  }

  void starve_until_ranges_leave() {
    starve_gateway();
    ASSERT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 5s));
    workload_.queue_delays.clear();
    for (auto& [name, key] : workload_.keys) key.request_rate = 200;
  }

  void end_starvation() { send_delays_[kAddress] = workload_.close_delays[kAddress] = {}; }

  FakeWorkload::Key& get_first_key(const pb::RangeRoot& root) {
    return workload_.keys.lower_bound(root.interval().start())->second;
  }

  void expect_stable_ranges() {
    const auto epochs = read_epochs();
    runtime_.run_for(30s);
    EXPECT_EQ(read_epochs(), epochs);
  }
};

TEST_F(SaturationTest, OwnerThatCannotCloseItsRangeLosesItForSomeTime) {
  starve_until_ranges_leave();
  EXPECT_THAT(get_problem_codes(), testing::Contains("gateway_starved"));
  const auto has_ranges = [&] { return has_route_to("gateway-1"); };
  EXPECT_FALSE(wait_until(has_ranges, 60s));
  EXPECT_THAT(get_problem_codes(), testing::Contains("gateway_starved"));
  EXPECT_KNOWN_ISSUE("gateway-capacity.md", EXPECT_EQ(get_status().health(), "degraded"), "\"ok\"");
  end_starvation();
  EXPECT_KNOWN_ISSUE("gateway-capacity.md", EXPECT_TRUE(wait_until(has_ranges, 10s)), "has_ranges");
  EXPECT_TRUE(wait_until(has_ranges, 60s));
}

TEST_F(SaturationTest, OwnerThatCanCloseItsRangeLosesItWithoutAFailover) {
  starve_gateway(/*close_delay=*/0s);
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 5s));
  EXPECT_EQ(get_status().failover_count(), 0);
}

TEST_F(SaturationTest, GatewayKeepsItsRangesWhileNoOtherCouldRecoverThem) {
  for (int index = 2; index < shape_.target_count; ++index) kill_node(fmt::format("target-{}", index));
  runtime_.run_for(10s);
  starve_gateway();
  runtime_.run_for(30s);
  EXPECT_EQ(get_status().failover_count(), 0);
}

TEST_F(SaturationTest, LastGatewayGetsEveryRange) {
  starve_until_ranges_leave();
  kill_node("gateway-0");
  kill_node("gateway-2");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") == 3; }, 2s));
}

TEST_F(SaturationTest, FailoverAvoidsASlowGateway) {
  starve_until_ranges_leave();
  kill_node("gateway-0");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-2") == 3; }, 2s));
}

TEST_F(SaturationTest, OwnerOfAHotKeyKeepsItsRange) {
  for (const pb::RangeRoot& root : read_roots()) {
    if (root.owner().address() == kAddress) get_first_key(root).request_rate = 5000;
  }
  runtime_.run_for(5s);
  workload_.queue_delays[kAddress] = 1s;
  expect_stable_ranges();
}

TEST_F(SaturationTest, OwnerWhoseWritesWaitForTargetsKeepsItsRangeUntilItsLinkIsBusy) {
  workload_.has_spare_cpu = true;
  starve_gateway(/*close_delay=*/0s);
  send_delays_[kAddress] = {};
  runtime_.run_for(10s);
  EXPECT_TRUE(has_route_to("gateway-1"));
  EXPECT_THAT(get_problem_codes(), testing::IsEmpty());
  send_delays_[kAddress] = 25ms;
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 5s));
}

TEST_F(SaturationTest, OverloadedClusterKeepsItsRanges) {
  for (const auto& [address, gateway] : gateways_) workload_.queue_delays[address] = 500ms;
  workload_.queue_delays[kAddress] = 1s;
  expect_stable_ranges();
}

class SaturationWithOneSpareGatewayTest : public SaturationTest {
 protected:
  SaturationWithOneSpareGatewayTest() : SaturationTest(uint64_t{700} << 20) {}
};

TEST_F(SaturationWithOneSpareGatewayTest, SlowGatewayGetsARangeThatFitsNowhereElse) {
  starve_until_ranges_leave();
  end_starvation();
  kill_node("gateway-0");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") + count_ranges("gateway-2") == 3; }, 2s));
  EXPECT_GE(count_ranges("gateway-1"), 1);
}

}  // namespace
}  // namespace zonestore
