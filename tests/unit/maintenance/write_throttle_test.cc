#include "maintenance/write_throttle.h"

#include <gtest/gtest.h>

#include "support/write_queue_fixture.h"

namespace zonestore {
namespace {

class WriteThrottleTest : public testing::Test, protected WriteQueueFixture {
 protected:
  WriteThrottleTest() { set_live_percent(85); }

  // The rest of the capacity is garbage.
  void set_live_percent(uint64_t live_percent, bool is_provisional = false) {
    pb::ClusterSpace cluster;
    cluster.set_total_zone_count(uint64_t{kTargetCount} * kZoneCount);
    cluster.set_capacity_bytes(cluster.total_zone_count() * StaticClusterView::kZoneCapacityBytes);
    cluster.set_live_bytes(cluster.capacity_bytes() * live_percent / 100);
    cluster.mutable_gc()->set_reclaimable_bytes(cluster.capacity_bytes() - cluster.live_bytes());
    cluster.set_range_count(1);
    cluster.set_is_provisional(is_provisional);
    space.set_cluster_space(cluster);
  }

  Task<Result<Semaphore::Permit>> start_write(std::string_view key, uint64_t payload_bytes = 65536) {
    WriteWindow::Turn turn;
    co_return co_await queue.admit_write({.id = get_write_id(key), .size{payload_bytes}}, reserved, turn);
  }

  Result<Semaphore::Permit> admit_write(std::string_view key = "key", uint64_t payload_bytes = 65536) {
    return runtime.run_task(start_write(key, payload_bytes));
  }

  size_t count_writes_in(Duration duration) {
    size_t write_count = 0;
    for (const TimePoint deadline = runtime.get_time() + duration; runtime.get_time() < deadline; ++write_count) {
      EXPECT_TRUE(admit_write());
    }
    return write_count;
  }
};

TEST_F(WriteThrottleTest, RateFallsWithFreeZones) {
  size_t previous_count = SIZE_MAX;
  for (const uint32_t zone_count : {16, 8, 4, 2, 1}) {
    set_zones_above_reserve(zone_count);
    const size_t write_count = count_writes_in(100ms);
    EXPECT_LT(write_count, previous_count);
    previous_count = write_count;
  }
  EXPECT_GT(previous_count, 1);
}

TEST_F(WriteThrottleTest, WriteNeedsReservedSpaceWhateverTheEstimate) {
  reserved.is_exhausted = true;
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
  reserved.is_exhausted = false;
  EXPECT_TRUE(admit_write());
}

TEST_F(WriteThrottleTest, LastingRefusalsAreReportedAsAStall) {
  EXPECT_TRUE(admit_write());
  reserved.is_exhausted = true;
  for (int index = 0; index < 5; ++index) {
    EXPECT_FALSE(throttle.has_stalled_writes());
    EXPECT_TRUE(has_error(admit_write(std::to_string(index)), ErrorCode::kOverloaded));
  }
  EXPECT_TRUE(throttle.has_stalled_writes());
  reserved.is_exhausted = false;
  EXPECT_TRUE(admit_write());
  EXPECT_FALSE(throttle.has_stalled_writes());
}

TEST_F(WriteThrottleTest, RetriesWithoutThreeFailureDomainsDoNotCause507) {
  pb::ClusterSpace cluster = space.get_cluster_space();
  cluster.set_live_bytes(0);
  cluster.clear_gc();
  space.set_cluster_space(cluster);
  reserved.is_exhausted = true;
  const auto set_targets_up = [&](bool is_up) {
    for (uint32_t target_id = 3; target_id <= kTargetCount; ++target_id) view.edit_target(target_id).is_up = is_up;
    runtime.run_for(10ms);
  };
  set_targets_up(false);
  for (int count = 0; count < 8; ++count) EXPECT_TRUE(has_error(admit_write(), ErrorCode::kUnavailable));
  set_targets_up(true);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
}

TEST_F(WriteThrottleTest, ReservedBytesAreUsableAtTheFloor) {
  set_zones_above_reserve(0);
  reserved.unclaimed_bytes = 1 << 20;
  EXPECT_TRUE(admit_write());
}

TEST_F(WriteThrottleTest, RateFallsOverTheWholeBandOfLargeTargets) {
  for (uint32_t target_id = 1; target_id <= kTargetCount; ++target_id) {
    view.edit_target(target_id).total_zone_count = 94'000;
    view.edit_target(target_id).zone_capacity_bytes = uint64_t{1} << 30;
  }
  // The 470 zones below the throttle watermark hold 940 segments, of which 5% may be used per evacuation.
  constexpr double kRateAtWatermark = 47.0 * (1 << 30) / (65536 + 512) / 20;
  for (int count = 0; count < 4; ++count) space.record_evacuation(20s, 20s);
  set_zones_above_reserve(400);
  runtime.run_for(1h);
  for (const uint32_t zone_count : {400, 235, 100, 25}) {
    set_zones_above_reserve(zone_count);
    const double expected_rate = kRateAtWatermark * std::pow(zone_count / 470.0, 2);
    EXPECT_NEAR(count_writes_in(1s), expected_rate, 0.1 * expected_rate);
  }
}

TEST_F(WriteThrottleTest, OnlyLastingHighPressureLowersTheRate) {
  for (const auto& [zone_count, expected_ratio] : {std::pair(18, 1.0), std::pair(8, 0.1)}) {
    set_zones_above_reserve(zone_count);
    count_writes_in(20ms);
    const auto first_count = static_cast<double>(count_writes_in(20ms));
    count_writes_in(3s);
    EXPECT_NEAR(static_cast<double>(count_writes_in(20ms)) / first_count, expected_ratio, 0.1);
  }
}

TEST_F(WriteThrottleTest, OneFastEvacuationRestoresBothRatesAfterAStall) {
  set_zones_above_reserve(8);
  count_writes_in(3s);
  for (int count = 0; count < 10; ++count) space.record_evacuation(2s, 2s);
  const size_t slow_write_count = count_writes_in(1s);
  const double slow_gc_rate = space.get_headroom().victims_per_second;
  space.record_evacuation(20ms, 20ms);
  EXPECT_GT(count_writes_in(1s), 50 * slow_write_count);
  EXPECT_GT(space.get_headroom().victims_per_second, 50 * slow_gc_rate);
}

TEST_F(WriteThrottleTest, FewEmptyTargetsDoNotHideThePressureOnTheOthers) {
  constexpr uint32_t kLargeTargetCount = 40;
  for (uint32_t index = kTargetCount; index < kLargeTargetCount; ++index) view.add_target(index, kZoneCount);
  const auto measure_pressure = [&](uint32_t empty_count) {
    for (uint32_t target_id = 1; target_id <= kLargeTargetCount; ++target_id)
      view.edit_target(target_id).free_zone_count = target_id <= empty_count ? kZoneCount : 0;
    runtime.run_for(1s);
    return space.get_headroom().get_pressure();
  };
  EXPECT_NEAR(measure_pressure(4), 0.9, 0.01);
  EXPECT_EQ(measure_pressure(20), 0);
}

TEST_F(WriteThrottleTest, GcOverlapsRoundTripsOnlyUnderLastingHighPressure) {
  for (const auto& [zone_count, expected_ratio] : {std::pair(18, 1.0), std::pair(8, 3.0)}) {
    set_zones_above_reserve(zone_count);
    const auto measure_gc_rate = [&](Duration copy_duration) {
      for (int count = 0; count < 100; ++count) space.record_evacuation(30ms, copy_duration);
      runtime.run_for(1h);
      space.get_headroom();
      runtime.run_for(1h);
      return space.get_headroom().victims_per_second;
    };
    const double drive_limited_rate = measure_gc_rate(30ms);
    EXPECT_NEAR(measure_gc_rate(10ms) / drive_limited_rate, expected_ratio, 0.1);
  }
}

TEST_F(WriteThrottleTest, GcRateFollowsLastingDeficitsMoreThanBriefOnes) {
  set_zones_above_reserve(100);
  EXPECT_EQ(space.get_headroom().victims_per_second, 0);
  set_zones_above_reserve(8);
  const double brief_rate = space.get_headroom().victims_per_second;
  EXPECT_GT(brief_rate, 0);
  runtime.run_for(1s);
  EXPECT_GT(space.get_headroom().victims_per_second, 2 * brief_rate);
}

TEST_F(WriteThrottleTest, OnlyLastingLatenessThatDelaysWritesExcludesATarget) {
  const auto record_late_copies = [&](uint32_t zone_count) {
    set_zones_above_reserve(zone_count);
    runtime.run_for(3s);
    for (int count = 0; count < 100; ++count) space.record_copy(/*target_id=*/1, /*is_late=*/true);
    runtime.run_for(10ms);
  };
  record_late_copies(/*zone_count=*/2);
  EXPECT_TRUE(space.accepts_copies(1));
  record_late_copies(/*zone_count=*/12);
  EXPECT_TRUE(space.accepts_copies(1));
  record_late_copies(/*zone_count=*/2);
  EXPECT_FALSE(space.accepts_copies(1));
}

TEST_F(WriteThrottleTest, RetryOfRefusedWritePrecedesNewerWrites) {
  set_zones_above_reserve(0);
  ASSERT_FALSE(admit_write());
  std::vector<std::string> admitted_keys;
  TaskScope scope;
  for (const char* key : {"newer", "key", "newest"}) {
    scope.spawn([&, key]() -> Task<> {
      if (co_await start_write(key)) admitted_keys.emplace_back(key);
    });
    runtime.run_for(10ms);
  }
  set_zones_above_reserve(5);
  runtime.run_for(100ms);
  EXPECT_EQ(admitted_keys, (std::vector<std::string>{"key", "newer", "newest"}));
}

TEST_F(WriteThrottleTest, RateGrowsWithTheAgeOfALongBacklog) {
  const auto measure_wait = [&](int refusal_count) {
    const std::string key = std::to_string(refusal_count);
    set_zones_above_reserve(0);
    for (int count = 0; count < refusal_count; ++count) EXPECT_FALSE(admit_write(key));
    set_zones_above_reserve(1);
    EXPECT_TRUE(admit_write("large", /*payload_bytes=*/256 << 10));
    const TimePoint start_time = runtime.get_time();
    EXPECT_TRUE(admit_write(key));
    return to_seconds(runtime.get_time() - start_time);
  };
  const double younger_wait_s = measure_wait(/*refusal_count=*/4);
  EXPECT_LT(measure_wait(/*refusal_count=*/9), 0.75 * younger_wait_s);
}

TEST_F(WriteThrottleTest, FullClusterStaysFullWhileItsGarbageFluctuates) {
  set_zones_above_reserve(0);
  pb::ClusterSpace cluster = space.get_cluster_space();
  cluster.mutable_gc()->set_is_out_of_space(true);
  for (const uint64_t garbage_permille : {8, 11, 8, 25}) {
    cluster.mutable_gc()->set_reclaimable_bytes(cluster.capacity_bytes() * garbage_permille / 1000);
    space.set_cluster_space(cluster);
    EXPECT_TRUE(has_error(admit_write(), garbage_permille < 20 ? ErrorCode::kNoSpace : ErrorCode::kOverloaded))
        << "garbage_permille=" << garbage_permille;
  }
}

TEST_F(WriteThrottleTest, BelowTheFillCeilingAnAdmissionEndsEarlyRefusals) {
  set_zones_above_reserve(0);
  pb::ClusterSpace cluster = space.get_cluster_space();
  cluster.mutable_gc()->set_is_out_of_space(true);
  cluster.mutable_gc()->set_reclaimable_bytes(cluster.capacity_bytes() * 15 / 1000);
  space.set_cluster_space(cluster);
  ASSERT_TRUE(has_error(admit_write(), ErrorCode::kNoSpace));
  set_zones_above_reserve(5);
  ASSERT_TRUE(admit_write());
  set_zones_above_reserve(0);
  const TimePoint start_time = runtime.get_time();
  EXPECT_FALSE(admit_write());
  EXPECT_GE(runtime.get_time() - start_time, 500ms);
}

TEST_F(WriteThrottleTest, ExhaustionWithGarbageIsOverloadNotNoSpace) {
  set_zones_above_reserve(0);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
}

TEST_F(WriteThrottleTest, FullClusterRefusesPromptlyAndResumes) {
  set_zones_above_reserve(0);
  set_live_percent(100);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kNoSpace));
  const TimePoint start_time = runtime.get_time();
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kNoSpace));
  EXPECT_EQ(runtime.get_time(), start_time);
  set_zones_above_reserve(5);
  EXPECT_TRUE(admit_write());
}

TEST_F(WriteThrottleTest, LongBacklogIsNoSpaceOnlyIfGarbageIsScarce) {
  set_zones_above_reserve(0);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
  set_live_percent(98);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kNoSpace));
  EXPECT_TRUE(throttle.has_reported_no_space());
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
  runtime.run_for(20s);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
}

// Two slow targets hold all free space, and the others have no garbage.
TEST_F(WriteThrottleTest, FreeZonesOnTwoTargetsAreNoSpaceOnlyIfNoMoveCanUseThem) {
  set_zones_above_reserve(0);
  set_zones_above_reserve(kZoneCount / 3, /*target_count=*/2);
  pb::ClusterSpace cluster = space.get_cluster_space();
  cluster.mutable_gc()->set_reclaimable_bytes(0);
  for (int count = 0; count < 10; ++count) {
    space.set_cluster_space(cluster);
    EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded)) << "count=" << count;
  }
  cluster.set_unplaceable_bytes(cluster.capacity_bytes() / 9);
  space.set_cluster_space(cluster);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kNoSpace));
}

TEST_F(WriteThrottleTest, LongBacklogBelowTheFillCeilingIsOverload) {
  set_zones_above_reserve(0);
  pb::ClusterSpace cluster = space.get_cluster_space();
  cluster.mutable_gc()->set_reclaimable_bytes(cluster.capacity_bytes() / 40);
  space.set_cluster_space(cluster);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
}

TEST_F(WriteThrottleTest, ProvisionalTotalsNeverMeanFull) {
  set_live_percent(100, /*is_provisional=*/true);
  set_zones_above_reserve(0);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kOverloaded));
}

TEST_F(WriteThrottleTest, GarbageWithoutZonesForSurvivorsIsNoSpace) {
  for (uint32_t target_id = 1; target_id <= kTargetCount; ++target_id)
    view.edit_target(target_id).free_zone_count = compute_zone_floor(pb::ZONE_CLASS_RECLAIM, {});
  runtime.run_for(5s);
  set_live_percent(85);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kNoSpace));
}

TEST_F(WriteThrottleTest, SmallestTargetReservesZoneForSurvivors) {
  EXPECT_GT(space.get_watermarks({.total_zone_count = 8}).reserve, compute_zone_floor(pb::ZONE_CLASS_RECLAIM, {}));
}

TEST_F(WriteThrottleTest, NeedsFreeZonesInThreeDomains) {
  set_zones_above_reserve(0, /*target_count=*/3);
  EXPECT_TRUE(admit_write());
  set_zones_above_reserve(0, /*target_count=*/4);
  EXPECT_FALSE(admit_write());
}

TEST_F(WriteThrottleTest, TwoDomainsAreUnavailableNotFull) {
  for (uint32_t target_id = 3; target_id <= kTargetCount; ++target_id) view.edit_target(target_id).is_up = false;
  runtime.run_for(10ms);
  EXPECT_TRUE(has_error(admit_write(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace zonestore
