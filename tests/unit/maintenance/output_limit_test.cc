#include <gtest/gtest.h>

#include "maintenance/survivor_writer.h"

namespace zonestore {
namespace {

// 320 targets of 12 drives, each with 13 active zones for replicas.
TEST(OutputLimitTest, OpenSegmentsFitInTheActiveZones) {
  constexpr size_t kActiveSegmentLimit = 320 * 12 * 13 / kReplicaCount;
  for (const size_t range_count : {768, 1536, 2300, 3072}) {
    const size_t output_count = compute_output_limit({.segment_count = 5500,
                                                      .garbage_segment_count = 700,
                                                      .active_segment_limit = kActiveSegmentLimit / range_count,
                                                      .main_triple_count = 46});
    EXPECT_GE(output_count, 2);
    // A range also has two log segments and a checkpoint segment.
    EXPECT_LE(range_count * (output_count + 3), kActiveSegmentLimit) << range_count;
  }
}

TEST(OutputLimitTest, SmallOrFullRangeHasFewOutputs) {
  EXPECT_EQ(compute_output_limit({.segment_count = 340, .garbage_segment_count = 40, .active_segment_limit = 17}), 6);
  EXPECT_EQ(compute_output_limit({.segment_count = 340, .garbage_segment_count = 1, .active_segment_limit = 17}), 2);
  EXPECT_EQ(compute_output_limit({.segment_count = 40, .garbage_segment_count = 20, .active_segment_limit = 17}), 1);
}

}  // namespace
}  // namespace zonestore
