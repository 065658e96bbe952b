#include "maintenance/victim_score.h"

#include <gtest/gtest.h>

#include "support/coded_segment.h"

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

TEST(VictimScoreTest, CodedSegmentHoldsOneZoneOfRecordsPerDataMember) {
  pb::Segment segment = make_coded_segment(4, 2, 3);
  segment.set_capacity_bytes(250'000);
  segment.set_block_size(512);
  const SegmentUsage half{6, 6 * 65'536};
  EXPECT_DOUBLE_EQ(estimate_utilization(segment, half, std::nullopt), 0.5);
  EXPECT_NEAR(estimate_live_footprint(segment, half), 1.5 * 65'536, 1000);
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

std::vector<Victim> make_victims(size_t victim_count, double utilization) {
  return std::vector(victim_count, Victim{.score = 100, .utilization = utilization, .record_count = 64});
}

TEST(GroupPlanTest, EndsWithTheVictimThatFillsTheLastOutput) {
  const GroupPlan plan = plan_group(make_victims(20, 0.3), /*max_victim_count=*/10, INFINITY);
  EXPECT_EQ(plan.output_count, 2);
  EXPECT_EQ(plan.victim_count, 7);
}

TEST(GroupPlanTest, SpareZonesLimitTheOutputsToNoFewerThanOne) {
  EXPECT_EQ(plan_group(make_victims(20, 0.8), 10, /*max_output_count=*/3.5).output_count, 3);
  const GroupPlan plan = plan_group(make_victims(20, 0.8), 10, /*max_output_count=*/0);
  EXPECT_EQ(plan.output_count, 1);
  EXPECT_EQ(plan.victim_count, 2);
}

TEST(GroupPlanTest, MuchWorseVictimsOnlyFillTheFirstOutput) {
  std::vector<Victim> victims = make_victims(10, 0.4);
  for (Victim& victim : std::span(victims).subspan(2)) victim.score = 10;
  EXPECT_EQ(plan_group(victims, 10, INFINITY).victim_count, 3);
}

TEST(GroupPlanTest, RecordsOfOtherRangesNeedNoOutput) {
  EXPECT_EQ(plan_group(make_victims(3, 0), 10, INFINITY).output_count, 0);
}

}  // namespace
}  // namespace zonestore
