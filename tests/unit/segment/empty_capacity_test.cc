#include <gmock/gmock.h>

#include "segment/placement.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

constexpr uint32_t kTargetCount = 320;
constexpr uint32_t kDriveZoneCount = 8000;
constexpr uint32_t kTargetZoneCount = 12 * kDriveZoneCount;
constexpr uint32_t kGcFreeZoneCount = 2208;  // GC's watermark.
constexpr size_t kSegmentsPerMinute = 1460;  // At 26 GB/s.
constexpr double kFairShare = 3.0 / kTargetCount;

// The production shape in steady state. The parameter is the range count. Unless ZONESTORE_FULL_SCALE is set, only a
// sample of the ranges writes, for a shorter time, and shares are means over several empty targets.
class EmptyCapacityTest : public testing::TestWithParam<uint32_t>, protected SegmentServicesFixture {
 protected:
  EmptyCapacityTest() {
    for (uint32_t index = 0; index < kTargetCount; ++index)
      view.add_target(index % 8, kTargetZoneCount).free_zone_count = kGcFreeZoneCount;
    placement.set_range_count(GetParam());
    for (PlacementState& state : states) {
      state.layer_seed = runtime.generate_random();
      EXPECT_TRUE(placement.choose_targets(state));
    }
    for (uint32_t target_id = 100; target_id <= kTargetCount; target_id += is_full_scale ? kTargetCount : 17)
      target_ids.push_back(target_id);
  }

  // Returns the share of `target_ids`, as a multiple of the fair share.
  double place_segments(size_t minute_count) {
    const size_t segment_count = minute_count * kSegmentsPerMinute * states.size() / GetParam();
    std::map<uint32_t, double> replica_counts;
    for (size_t count = 0; count < segment_count; ++count) {
      const TargetTriple triple = placement.choose_targets(states[next_index++ % states.size()]).value();
      for (const uint32_t target_id : triple) ++replica_counts[target_id];
    }
    double max_count = 0;
    double mean_count = 0;
    for (const uint32_t target_id : target_ids) {
      max_count = std::max(max_count, replica_counts[target_id]);
      mean_count += replica_counts[target_id] / static_cast<double>(target_ids.size());
    }
    return (is_full_scale ? max_count : mean_count) / kFairShare / static_cast<double>(segment_count);
  }

  void expect_bounded_share(uint32_t free_zone_count, bool is_absent_first) {
    for (const uint32_t target_id : target_ids) view.edit_target(target_id).is_up = !is_absent_first;
    place_segments(30);
    for (const uint32_t target_id : target_ids) {
      view.edit_target(target_id).is_up = true;
      view.edit_target(target_id).free_zone_count = free_zone_count;
    }
    std::vector shares{place_segments(10)};
    for (int hour = 0; hour < (is_full_scale ? 12 : 1); ++hour) shares.push_back(place_segments(60));
    RecordProperty("shares", testing::PrintToString(shares));
    EXPECT_THAT(shares, testing::Each(testing::Le(2)));
    EXPECT_GT(shares.back(), 1);
  }

  const bool is_full_scale = std::getenv("ZONESTORE_FULL_SCALE") != nullptr;  // NOLINT(concurrency-mt-unsafe)
  std::vector<PlacementState> states = std::vector<PlacementState>(GetParam() / (is_full_scale ? 1 : 24));
  std::vector<uint32_t> target_ids;
  size_t next_index = 0;
};

TEST_P(EmptyCapacityTest, ReplacedDriveAtMostDoublesTheIngestOfItsTarget) {
  expect_bounded_share(kGcFreeZoneCount + kDriveZoneCount, /*is_absent_first=*/false);
}

TEST_P(EmptyCapacityTest, ReplacedTargetGetsAtMostTwiceItsShare) {
  expect_bounded_share(kTargetZoneCount, /*is_absent_first=*/true);
}

TEST_P(EmptyCapacityTest, ReturnedDomainGetsAtMostTwiceItsShare) {
  target_ids.clear();
  for (uint32_t target_id = 1; target_id <= kTargetCount; target_id += 8) target_ids.push_back(target_id);
  expect_bounded_share(kTargetZoneCount, /*is_absent_first=*/true);
}

// Ranges use whole layers in the first case, and assigned triples in the second.
INSTANTIATE_TEST_SUITE_P(, EmptyCapacityTest, testing::Values(768, 2300), testing::PrintToStringParamName());

}  // namespace
}  // namespace zonestore
