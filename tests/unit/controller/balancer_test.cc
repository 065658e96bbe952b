#include <random>

#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

constexpr int kKeyCount = 2000;

// The parameter is the zone count of a drive: 256 allows 13 ranges for the 12 threads, and 10,000 allows 48.
class BalancerTest : public ControllerFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster(
        {.gateway_count = 4, .thread_count = 3, .target_count = 12, .drive_count = 4, .zones_per_drive = GetParam()});
  }

  void set_uniform_load(const std::string& prefix, int key_count = kKeyCount) {
    workload_.keys.clear();
    for (int index = 0; index < key_count; ++index) workload_.keys[prefix + make_key(index)].request_rate = 10;
  }

  std::map<std::string, double> get_gateway_load_ratios() {
    std::map<std::string, double> ratios;
    double total_load = 0;
    for (const auto& [name, key] : workload_.keys) {
      total_load += key.request_rate;
      ratios[get_view().find_route(name)->owner_name] += key.request_rate;
    }
    for (auto& [name, ratio] : ratios) ratio *= shape_.gateway_count / total_load;
    return ratios;
  }

  // Returns the load of the busiest thread divided by the mean.
  double get_load_ratio() {
    std::map<std::string, double> loads;
    double total_load = 0;
    double max_load = 0;
    for (const auto& [name, key] : workload_.keys) {
      total_load += key.request_rate;
      max_load = std::max(max_load, loads[get_view().find_route(name)->owner_address] += key.request_rate);
    }
    return max_load * static_cast<double>(gateways_.size()) / total_load;
  }

  bool wait_until_balanced(Duration timeout = 15s) {
    const TimePoint start_time = runtime_.get_time();
    const auto is_balanced = [&] {
      runtime_.run_for(200ms);
      return get_load_ratio() <= 1.25;
    };
    const bool result = wait_until(is_balanced, timeout);
    RecordProperty("balance_time_ms", static_cast<int>((runtime_.get_time() - start_time) / 1ms));
    return result;
  }

  void expect_repartition_only_for_busy_thread() {
    runtime_.run_for(2s);
    set_uniform_load("");
    for (const auto utilization : {pb::THREAD_UTILIZATION_UNKNOWN, pb::THREAD_UTILIZATION_LOW}) {
      workload_.utilization = utilization;
      runtime_.run_for(30s);
      EXPECT_EQ(get_status().planned_change_count(), 0);
    }
    workload_.utilization = pb::THREAD_UTILIZATION_HIGH;
    EXPECT_TRUE(wait_until([&] { return read_roots().size() > 1; }, 3s));
  }

  void expect_stable_ranges() {
    runtime_.run_for(60s);
    const auto epochs = read_epochs();
    runtime_.run_for(5min);
    EXPECT_EQ(read_epochs(), epochs);
    EXPECT_EQ(get_status().failover_count(), 0);
  }

  static size_t get_range_limit() { return GetParam() == 256 ? 13 : 48; }
};

INSTANTIATE_TEST_SUITE_P(ZonesPerDrive, BalancerTest, testing::Values(256, 10'000));

TEST_P(BalancerTest, SpreadsNewBucketOverAllThreadsThenStops) {
  set_uniform_load("");
  EXPECT_TRUE(wait_until([&] { return read_roots().size() >= 12; }, 1s));
  EXPECT_TRUE(wait_until_balanced());
  expect_stable_ranges();
  EXPECT_LE(read_roots().size(), get_range_limit());
}

using BalancerWithManyThreadsTest = ControllerFixture;

TEST_F(BalancerWithManyThreadsTest, SettlesIfTheCapacityAllowsFewRanges) {
  start_cluster(
      {.gateway_count = 40, .thread_count = 16, .target_count = 12, .drive_count = 1, .zones_per_drive = 180});
  std::minstd_rand random(runtime_.generate_random());
  const auto run_load = [&](Duration duration) {
    for (; duration > 0s; duration -= 2s) {
      for (int index = 0; index < 200; ++index)
        workload_.keys[make_key(index)].request_rate = std::uniform_real_distribution(20.0, 80.0)(random);
      runtime_.run_for(2s);
    }
    return get_status().planned_change_count();
  };
  const uint64_t initial_count = run_load(30s);
  const pb::ClusterStatus status = get_status();
  EXPECT_GE(status.ranges_size(), 6);
  EXPECT_LE(status.ranges_size(), 12);
  for (const auto& range : status.ranges()) EXPECT_LT(range.load(), 1.5 * 200 * 50 / status.ranges_size());
  const uint64_t later_count = run_load(3min) - initial_count;
  EXPECT_LE(later_count, status.ranges_size());
  RecordProperty("changed_range_count", std::to_string(later_count));
}

TEST_P(BalancerTest, FollowsDateFirstKeysWithBoundedRangeCount) {
  for (int day = 10; day < 30; ++day) {
    set_uniform_load(fmt::format("2027-01-{}/", day));
    EXPECT_TRUE(wait_until_balanced()) << "day=" << day;
    runtime_.run_for(40s);
    EXPECT_LE(read_roots().size(), get_range_limit());
  }
}

TEST_P(BalancerTest, IsolatesHotKey) {
  set_uniform_load("");
  workload_.keys[make_key(777)].request_rate = 10.0 * kKeyCount;
  expect_stable_ranges();
  EXPECT_LE(get_load_ratio(), 6 * 1.1);  // The key alone has half of the load of 12 threads.
}

TEST_P(BalancerTest, DoesNotSplitForStrictlyAscendingWrites) {
  set_uniform_load("");
  workload_.is_ascending = true;
  runtime_.run_for(30s);
  EXPECT_EQ(get_status().planned_change_count(), 0);
}

TEST_P(BalancerTest, SpreadsOpenTripsWithAscendingKeys) {
  set_uniform_load("");
  ASSERT_TRUE(wait_until_balanced());
  double ratio_sum = 0;
  for (int index = 0; index < kKeyCount; ++index) {  // A trip is open for 1,000 s.
    workload_.keys.erase(make_key(index));
    workload_.keys[make_key(kKeyCount + index)].request_rate = 10;
    runtime_.run_for(500ms);
    ratio_sum += get_load_ratio();
  }
  EXPECT_LE(ratio_sum / kKeyCount, 1.25);
  EXPECT_LE(read_roots().size(), get_range_limit());
  RecordProperty("mean_load_ratio", std::to_string(ratio_sum / kKeyCount));
  RecordProperty("changed_range_count", std::to_string(get_status().planned_change_count()));
}

// Every 5 s, each of 24 groups of adjacent keys draws a new rate. No change can improve the balance for long.
TEST_P(BalancerTest, StopsFollowingFluctuations) {
  set_uniform_load("");
  ASSERT_TRUE(wait_until_balanced());
  std::minstd_rand random(runtime_.generate_random());
  const auto count_changes = [&](Duration duration) {
    const uint64_t initial_count = get_status().planned_change_count();
    for (; duration > 0s; duration -= 5s) {
      double rate = 0;
      for (int index = 0; auto& [name, key] : workload_.keys) {
        if (index++ % (kKeyCount / 24) == 0) rate = std::uniform_real_distribution(6.0, 14.0)(random);
        key.request_rate = rate;
      }
      runtime_.run_for(5s);
    }
    return get_status().planned_change_count() - initial_count;
  };
  RecordProperty("early_change_count", std::to_string(count_changes(5min)));
  const uint64_t change_count = count_changes(10min);
  EXPECT_LE(change_count, 40);
  RecordProperty("late_change_count", std::to_string(change_count));
  set_uniform_load("new/");
  EXPECT_TRUE(wait_until_balanced());
}

// gateway-1 has 60% of the capacity that an equal share needs. Above it, its queues delay every message.
TEST_P(BalancerTest, MovesLoadAwayFromSaturatedGateway) {
  set_uniform_load("");
  ASSERT_TRUE(wait_until_balanced());
  for (int second = 0; second < 40; ++second) {
    const bool is_saturated = get_gateway_load_ratios()["gateway-1"] > 0.6;
    for (int index = 0; index < shape_.thread_count; ++index) {
      send_delays_[fmt::format("gateway-1:{}", index)] = is_saturated ? 50ms : 0ms;
    }
    runtime_.run_for(1s);
  }
  EXPECT_THAT(get_gateway_load_ratios()["gateway-1"], testing::AllOf(testing::Gt(0.3), testing::Le(0.6)));
  EXPECT_EQ(get_status().failover_count(), 0);
}

TEST_P(BalancerTest, MovesLoadAwayFromBackloggedOwnersUnlessMostAre) {
  set_uniform_load("");
  runtime_.run_for(60s);
  const auto epochs = read_epochs();
  for (const auto& [address, gateway] : gateways_) workload_.queue_delays[address] = 500ms;
  runtime_.run_for(20s);
  EXPECT_EQ(read_epochs(), epochs);

  workload_.queue_delays = {{"gateway-1:0", 500ms}, {"gateway-1:1", 500ms}, {"gateway-1:2", 500ms}};
  runtime_.run_for(20s);
  EXPECT_LT(get_gateway_load_ratios()["gateway-1"], 0.7);
}

// Such a gateway receives no ranges, but must still be able to give some up.
TEST_P(BalancerTest, MovesLoadAwayFromSaturatedGatewayOnWhichARangeHasStalled) {
  set_uniform_load("");
  runtime_.run_for(30s);
  gateways_.at("gateway-1:0")->stall_start_time = runtime_.get_time();
  ASSERT_TRUE(wait_until([&] { return get_status().failover_count() > 0; }, 10s));
  const double initial_ratio = get_gateway_load_ratios()["gateway-1"];
  workload_.queue_delays = {{"gateway-1:1", 1s}, {"gateway-1:2", 1s}};
  EXPECT_TRUE(wait_until([&] { return get_gateway_load_ratios()["gateway-1"] < 0.7 * initial_ratio; }, 8s));
}

TEST_P(BalancerTest, RebalancesAfterGatewayLeavesAndReturns) {
  set_uniform_load("");
  runtime_.run_for(30s);
  kill_node("gateway-1");
  runtime_.run_for(1s);
  EXPECT_TRUE(wait_until_balanced());
  start_gateway("gateway-1");
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") >= 3; }, 15s));
  EXPECT_TRUE(wait_until_balanced());
}

TEST_P(BalancerTest, StopsFollowingAscendingKeysWhileThreadsHaveSpareCapacity) {
  workload_.utilization = pb::THREAD_UTILIZATION_LOW;
  set_uniform_load("");
  ASSERT_TRUE(wait_until_balanced());
  int first_index = 0;
  const auto count_changes = [&] {
    const uint64_t initial_count = get_status().planned_change_count();
    for (const int end_index = first_index + kKeyCount; first_index < end_index; ++first_index) {
      workload_.keys.erase(make_key(first_index));
      workload_.keys[make_key(kKeyCount + first_index)].request_rate = 10;
      runtime_.run_for(10ms);
    }
    return get_status().planned_change_count() - initial_count;
  };
  count_changes();
  EXPECT_LE(count_changes(), 4);  // Cold ranges still merge.
  workload_.utilization = pb::THREAD_UTILIZATION_HIGH;
  EXPECT_GT(count_changes(), 10);
}

TEST_P(BalancerTest, RebalancesWithoutFreeZonesAfterThreeGatewaysReturn) {
  workload_.utilization = pb::THREAD_UTILIZATION_LOW;
  set_uniform_load("");
  runtime_.run_for(30s);
  workload_.has_zones_for_more_ranges = false;
  for (auto& [name, target] : targets_) {
    for (pb::DriveReport& drive : *target->report.mutable_drives()) drive.set_free_zone_count(1);
  }
  const std::array names{"gateway-1", "gateway-2", "gateway-3"};
  for (const char* name : names) kill_node(name);
  runtime_.run_for(30s);
  for (const char* name : names) start_gateway(name);
  EXPECT_TRUE(wait_until_balanced());
}

TEST_P(BalancerTest, RepartitionsDuringASpaceBacklogOnlyForABusyThread) {
  workload_.has_space_backlog = true;
  expect_repartition_only_for_busy_thread();
}

TEST_P(BalancerTest, RepartitionsAboveTheFillCeilingOnlyForABusyThread) {
  workload_.missing_bytes = get_status().capacity_bytes();
  expect_repartition_only_for_busy_thread();
}

TEST_P(BalancerTest, SplitsLargeIndexesAndMergesAfterDeletion) {
  for (int index = 0; index < 32; ++index) workload_.keys[make_key(index)].index_bytes = uint64_t{1} << 30;
  expect_stable_ranges();
  EXPECT_EQ(read_roots().size(), std::min<size_t>(32, get_range_limit()));
  workload_.keys.clear();
  runtime_.run_for(3min);
  EXPECT_EQ(read_roots().size(), 12);
}

// 64 zones per drive allow 273 ranges for the 96 threads.
class LargeBalancerTest : public BalancerTest {
 protected:
  void SetUp() override {
    start_cluster({.gateway_count = 48,
                   .thread_count = 2,
                   .target_count = 320,
                   .drive_count = 12,
                   .zones_per_drive = GetParam()});
  }
};

INSTANTIATE_TEST_SUITE_P(ZonesPerDrive, LargeBalancerTest, testing::Values(64));

// Trips last 10 to 20 minutes, and 1% are 20 times faster, so the last range gains a thread's share in 9 s.
TEST_P(LargeBalancerTest, SpreadsShortTripsWithAscendingKeys) {
  constexpr int kTripCount = 12'288;
  std::minstd_rand random(runtime_.generate_random());
  std::multimap<int, std::string> trips;  // By the second in which they end.
  int key_count = 0;
  const auto start_trip = [&](int earliest_end, int latest_end) {
    const std::string key = make_key(key_count++);
    workload_.keys[key].request_rate = random() % 100 == 0 ? 100 : 5;
    trips.emplace(std::uniform_int_distribution(earliest_end, latest_end)(random), key);
  };
  while (key_count < kTripCount) start_trip(0, 900);
  std::multiset<double> peak_ratios;
  for (int second = 0; second < 180; ++second) {
    while (trips.begin()->first == second) {
      workload_.keys.erase(trips.extract(trips.begin()).mapped());
      start_trip(second + 600, second + 1200);
    }
    runtime_.run_for(1s);
    double peak_ratio = 0;
    for (const auto& [name, ratio] : get_gateway_load_ratios()) peak_ratio = std::max(peak_ratio, ratio);
    if (second >= 30) peak_ratios.insert(peak_ratio);
  }
  const auto get_percentile = [&](int percent) {
    return *std::next(peak_ratios.begin(), (std::ssize(peak_ratios) - 1) * percent / 100);
  };
  EXPECT_LE(get_percentile(95), 1.25);
  for (const int percent : {50, 95, 100})
    RecordProperty(fmt::format("p{}", percent), std::to_string(get_percentile(percent)));
  RecordProperty("changed_range_count", std::to_string(get_status().planned_change_count()));
}

TEST_P(LargeBalancerTest, SpreadsEachNewDateWithin30Seconds) {
  for (int day = 10; day < 15; ++day) {
    set_uniform_load(fmt::format("2027-01-{}/", day), 8000);
    EXPECT_TRUE(wait_until_balanced(30s)) << "day=" << day;
    runtime_.run_for(15s);
  }
}

using SmallClusterBalancerTest = ControllerFixture;

// journal/bugs/few-zones-refuse-writes.md: with two ranges, this cluster refuses writes below 85% fill.
TEST_F(SmallClusterBalancerTest, ThreeTargetsOf160ZonesKeepOneRange) {
  start_cluster({.gateway_count = 3, .thread_count = 1, .target_count = 3, .drive_count = 1, .zones_per_drive = 160});
  for (int index = 0; index < kKeyCount; ++index) workload_.keys[make_key(index)].request_rate = 10;
  runtime_.run_for(60s);
  EXPECT_EQ(get_status().ranges_size(), 1);
}

}  // namespace
}  // namespace zonestore
