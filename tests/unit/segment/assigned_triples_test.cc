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

}  // namespace
}  // namespace zonestore
