#include <ranges>

#include "protocol/controller_methods.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using ScaleTest = ControllerFixture;

TEST_F(ScaleTest, BoundsControlTrafficAtProductionCounts) {
  constexpr int kRangeCount = 1536;
  constexpr int kDurationSeconds = 10;
  workload_.gc.set_reclaimable_bytes(uint64_t{1} << 32);
  start_cluster({.gateway_count = 48,
                 .thread_count = 4,
                 .target_count = 320,
                 .drive_count = 12,
                 .controller_count = 5,
                 .range_count = kRangeCount});
  for (int index = 0; index < kRangeCount; ++index) workload_.keys[make_key(index)] = {520, uint64_t{750} << 20};
  runtime_.run_for(2s);

  const auto epochs = read_epochs();
  int64_t revision = coordinator_.get_state().revision;
  rpc_count_ = rpc_bytes_ = 0;
  for (int second = 0; second < kDurationSeconds; ++second) {
    for (const auto& [name, target] : targets_) {
      for (pb::DriveReport& drive : *target->report.mutable_drives()) {
        drive.set_free_zone_count(drive.free_zone_count() - 1);
        drive.set_write_count(drive.write_count() + 300);
      }
    }
    runtime_.run_for(1s);
  }
  EXPECT_EQ(read_epochs(), epochs);
  EXPECT_LT(rpc_count_ / kDurationSeconds, 650);
  EXPECT_LT(rpc_bytes_ / kDurationSeconds, 2'500'000);
  EXPECT_LT((coordinator_.get_state().revision - revision) / kDurationSeconds, 5);
  RecordProperty("rpcs_per_second", std::to_string(rpc_count_ / kDurationSeconds));
  RecordProperty("bytes_per_second", std::to_string(rpc_bytes_ / kDurationSeconds));

  ASSERT_EQ(count_ranges("gateway-7"), 32);
  revision = coordinator_.get_state().revision;
  kill_node("gateway-7");
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-7"); }, 500ms));
  EXPECT_LE(coordinator_.get_state().revision - revision, 6);
  for (const auto& [address, gateway] : gateways_) EXPECT_LE(gateway->ranges.size(), 9) << address;
}

TEST_F(ScaleTest, DetectsKilledGatewayAtEveryPhaseOfTheHeartbeatInterval) {
  start_cluster({.gateway_count = 48, .thread_count = 4, .target_count = 320, .range_count = 192});
  for (int index = 1; index <= 12; ++index) {
    runtime_.run_for(5s + (index * 50ms));
    const std::string name = fmt::format("gateway-{}", 10 + index);
    ASSERT_TRUE(has_route_to(name));
    kill_node(name);
    EXPECT_TRUE(wait_until([&] { return !has_route_to(name); }, 500ms)) << name;
  }
}

// Thread 0 is the first sender of its gateway's heartbeats.
TEST_F(ScaleTest, StuckThreadLosesItsRangesAndTheOthersKeepTheirs) {
  start_cluster({.gateway_count = 3, .thread_count = 4, .range_count = 12});
  const auto count_thread_ranges = [&](const std::string& address) {
    return std::ranges::count(read_roots(), address, [](const pb::RangeRoot& root) { return root.owner().address(); });
  };
  int64_t failover_count = 0;
  for (const std::string address : {"gateway-1:0", "gateway-1:3", "gateway-1:1"}) {
    ASSERT_GT(count_thread_ranges(address), 0);
    failover_count += count_thread_ranges(address);
    gateways_.erase(address);
    network_.set_fault(address, Fault::kDropRequest);
    EXPECT_TRUE(wait_until([&] { return count_thread_ranges(address) == 0; }, 1500ms)) << address;
    runtime_.run_for(5s);
    EXPECT_EQ(get_status().failover_count(), failover_count);
  }
  EXPECT_GT(count_thread_ranges("gateway-1:2"), 0);
  EXPECT_EQ(gateways_["gateway-1:2"]->get_membership().find_route(make_key(5))->epoch,
            get_view().find_route(make_key(5))->epoch);
}

TEST_F(ScaleTest, SlowThreadDoesNotMakeTheOthersOfItsGatewayLookStarved) {
  start_cluster({.gateway_count = 3, .thread_count = 2, .range_count = 6});
  for (int index = 0; index < 6; ++index) workload_.keys[make_key(index)].request_rate = 400;
  runtime_.run_for(2s);
  std::map<uint64_t, uint64_t> other_epochs = read_epochs();
  for (const pb::RangeRoot& root : read_roots()) {
    if (root.owner().address() != "gateway-1:0") continue;
    workload_.keys.lower_bound(root.interval().start())->second.request_rate = 120;
    other_epochs.erase(root.range_id());
  }
  ASSERT_EQ(count_ranges("gateway-1"), 2);
  ASSERT_EQ(other_epochs.size(), 5);
  workload_.queue_delays["gateway-1:0"] = 500ms;
  send_delays_["gateway-1:0"] = 20ms;
  network_.set_extra_delay("gateway-1:0", 20ms);
  runtime_.run_for(10s);
  EXPECT_THAT(read_epochs(), testing::IsSupersetOf(other_epochs));
  EXPECT_THAT(get_problem_codes(), testing::ElementsAre("gateway_starved"));
  EXPECT_FALSE(
      std::ranges::any_of(read_roots(), [](const auto& root) { return root.owner().address() == "gateway-1:0"; }));
}

TEST_F(ScaleTest, SilentFailureDomainIsNoCongestion) {
  start_cluster({.gateway_count = 8, .target_count = 120});
  for (int index = 0; index < 60; ++index) start_target(fmt::format("rack-{}", index), "rack");
  runtime_.run_for(5s);
  ASSERT_EQ(get_status().health(), "ok");
  partition_nodes("rack-");
  const auto is_rack_down = [&] {
    return std::ranges::count(get_view().get_targets() | std::views::values, false, &TargetInfo::is_up) == 60;
  };
  EXPECT_TRUE(wait_until(is_rack_down, 3s));
}

TEST_F(ScaleTest, NewControllerReturnsToTheNormalHeartbeatRate) {
  start_cluster({.gateway_count = 48, .target_count = 320, .range_count = 48});
  const std::string name = get_active_controller();
  kill_node(name);
  start_controller(name);
  runtime_.run_for(4s);
  rpc_count_ = 0;
  runtime_.run_for(2s);
  EXPECT_GT(rpc_count_ / 2, 0.9 * config_.max_heartbeat_rate);
}

TEST_F(ScaleTest, ProbesDoNotAmplifyControllerOverload) {
  start_cluster({.gateway_count = 200, .target_count = 320});
  int probe_count = 0;
  network_.select_fault = [&](const std::string&, const std::string&, uint16_t method_id) {
    if (method_id == kProbeNode.id) ++probe_count;
    return method_id == kHeartbeat.id ? Fault::kDropRequest : Fault::kNone;
  };
  runtime_.run_for(2s);
  network_.select_fault = nullptr;
  EXPECT_LT(probe_count, 1500);
  EXPECT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 5s));
  RecordProperty("probe_count", probe_count);
}

}  // namespace
}  // namespace zonestore
