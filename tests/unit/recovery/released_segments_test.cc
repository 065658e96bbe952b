#include <gtest/gtest.h>

#include "protocol/keys.h"
#include "recovery/record_rewriter.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

// A manifest of epoch 5, and a replica of the last segment that it proves dead.
class ReleasedSegmentsTest : public testing::Test, public SegmentServicesFixture {
 protected:
  ReleasedSegmentsTest() {
    *manifest.mutable_interval() = *header.mutable_interval() = make_interval("b", "d");
    manifest.add_segments()->set_epoch(5);
    manifest.set_first_pending_segment_id(100);
    header.set_segment_epoch(5);
    header.set_segment_id(99);
  }

  bool is_released(const SegmentMap& table = {}) const { return is_released_before_checkpoint(root, table, header); }

  pb::RangeRoot root;
  pb::ManifestReference& manifest = *root.add_manifests();
  pb::ReplicaHeader header;
};

TEST_F(ReleasedSegmentsTest, SegmentMustBeUnlistedAndOlderThanTheBound) {
  EXPECT_TRUE(is_released());
  EXPECT_FALSE(is_released({{99, {}}}));
  header.set_segment_epoch(6);
  EXPECT_FALSE(is_released());
  header.set_segment_epoch(5);
  header.set_segment_id(100);
  EXPECT_FALSE(is_released());
  header.set_segment_epoch(4);
  EXPECT_TRUE(is_released());
  manifest.clear_first_pending_segment_id();
  EXPECT_FALSE(is_released());
}

TEST_F(ReleasedSegmentsTest, OnlyTheManifestOfThePrimaryRangeCounts) {
  header.mutable_interval()->set_start("a");
  EXPECT_FALSE(is_released());
}

TEST_F(ReleasedSegmentsTest, BoundExcludesPinnedSegmentsThatTheTableLacks) {
  SegmentAllocator allocator(services, /*range_id=*/1, /*epoch=*/5, manifest.interval());
  const SegmentId next_id = allocator.find_first_pending_id({});
  const SegmentPin pin = allocator.pin_segment(next_id - 1);
  EXPECT_EQ(allocator.find_first_pending_id({}), next_id - 1);
  EXPECT_EQ(allocator.find_first_pending_id({{next_id - 1, {}}}), next_id);
}

}  // namespace
}  // namespace zonestore
