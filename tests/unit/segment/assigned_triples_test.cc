#include <gtest/gtest.h>

#include <set>

#include "segment/placement.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

class AssignedTriplesTest : public testing::Test, protected SegmentServicesFixture {};

TEST_F(AssignedTriplesTest, RangesShareDisjointTriplesOfSmallTargets) {
  constexpr uint32_t kTargetCount = 96;
  constexpr uint32_t kRangeCount = 16;
  for (uint32_t index = 0; index < kTargetCount; ++index) view.add_target(index, 128);
  placement.set_range_count(kRangeCount);
  std::set<TargetTriple> triples;
  for (uint32_t index = 0; index < kRangeCount; ++index) {
    PlacementState state{.layer_seed = runtime.generate_random()};
    ASSERT_TRUE(placement.choose_targets(state));
    for (TargetTriple triple : state.assigned_triples.list_triples()) {
      std::ranges::sort(triple);
      triples.insert(triple);
    }
  }
  EXPECT_GT(triples.size(), kTargetCount / 4);
  EXPECT_LE(triples.size(), kTargetCount / kReplicaCount);
}

TEST_F(AssignedTriplesTest, MoreRangesNeedFewerTriplesToBalanceTheTargets) {
  for (uint32_t index = 0; index < 320; ++index) view.add_target(index % 16, 768);
  for (const auto& [range_count, expected_count] : {std::pair(96, 9), std::pair(170, 5), std::pair(270, 4)}) {
    placement.set_range_count(range_count);
    PlacementState state{.layer_seed = runtime.generate_random()};
    ASSERT_TRUE(placement.choose_targets(state));
    EXPECT_EQ(state.assigned_triples.list_triples().size(), expected_count);
  }
}

}  // namespace
}  // namespace zonestore
