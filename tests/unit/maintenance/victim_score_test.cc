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

TEST(VictimScoreTest, CountsBytesOfBetterVictims) {
  pb::GcSummary summary;
  add_reclaimable_bytes(summary, 10.2, 100);
  add_reclaimable_bytes(summary, 30.7, 40);
  EXPECT_EQ(count_better_bytes(summary, 31), 0);
  EXPECT_EQ(count_better_bytes(summary, 20), 40);
  EXPECT_EQ(count_better_bytes(summary, 10.5), 90);
}

}  // namespace
}  // namespace zonestore
