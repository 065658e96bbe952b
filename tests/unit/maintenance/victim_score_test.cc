#include "maintenance/victim_score.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

TEST(VictimScoreTest, SpaceThatNoRecordFitsInIsNotGarbage) {
  pb::Segment segment;
  segment.set_capacity_bytes(250'000);
  segment.set_block_size(512);
  EXPECT_EQ(estimate_utilization(segment, {3, 196'608}, std::nullopt), 1);
  EXPECT_DOUBLE_EQ(estimate_utilization(segment, {1, 65'536}, std::nullopt), 1.0 / 3);
  EXPECT_EQ(estimate_utilization(segment, {10, 170'000}, SegmentLayout{1000, 180'000}), 1);
}

TEST(VictimScoreTest, OnlyCostBenefitPrefersOldData) {
  EXPECT_GT(compute_victim_score(VictimPolicy::kCostBenefit, 0.6, 100'000),
            compute_victim_score(VictimPolicy::kCostBenefit, 0.5, 10'000));
  EXPECT_LT(compute_victim_score(VictimPolicy::kGreedy, 0.6, 100'000),
            compute_victim_score(VictimPolicy::kGreedy, 0.5, 10'000));
}

TEST(VictimScoreTest, ClockJumpsKeepScoreInBounds) {
  EXPECT_GT(compute_victim_score(VictimPolicy::kCostBenefit, 0.5, -5000), 0);
  EXPECT_LT(compute_victim_score(VictimPolicy::kCostBenefit, 0, INT64_MAX), 400);
}

TEST(VictimScoreTest, CheckpointSegmentFullOfPaddedBlocksIsFullyUtilized) {
  pb::Segment segment;
  segment.set_kind(pb::SEGMENT_KIND_CHECKPOINT);
  segment.set_block_size(4096);
  segment.set_capacity_bytes(60 * get_record_footprint(0, 300, 4096));
  EXPECT_EQ(estimate_utilization(segment, {.record_count = 60, .payload_bytes = 18'000}, std::nullopt), 1);
}

TEST(VictimScoreTest, WorseVictimsNeedMorePressureButNeverAllOfIt) {
  pb::GcSummary cluster;
  cluster.set_weighted_score(100 * 50);
  cluster.set_segment_count(50);
  EXPECT_LT(get_required_pressure(cluster, 120), 0);
  EXPECT_GT(get_required_pressure(cluster, 100), 0);
  EXPECT_GT(get_required_pressure(cluster, 95), get_required_pressure(cluster, 100));
  EXPECT_LT(get_required_pressure(cluster, 0), 1);
}

}  // namespace
}  // namespace zonestore
