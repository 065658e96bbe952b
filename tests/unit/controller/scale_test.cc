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
