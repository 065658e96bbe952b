#include "range/segment_table.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

using enum SegmentState;

TEST(SegmentTableTest, LogSegmentIsInTheRootUntilItIsClosed) {
  SegmentTable table;
  for (const SegmentState state : {kStandby, kReserving, kOpen, kFull, kRetired, kDisposable}) {
    table.set_state(1, state);
    EXPECT_TRUE(table.is_in_root(1));
  }
  table.set_state(1, kClosed);
  EXPECT_FALSE(table.is_in_root(1));
}

TEST(SegmentTableTest, OnlyTheManifestOfACheckpointIsInTheRoot) {
  SegmentTable table;
  table.set_state(3, kUninstalled);
  table.set_state(2, kIndex);
  table.set_state(1, kManifest);
  table.set_state(4, kStandby);
  for (const SegmentId segment_id : {1, 2, 3}) EXPECT_EQ(table.is_in_root(segment_id), segment_id == 1);
}

TEST(SegmentTableTest, InstalledCheckpointClosesOnlyTheCheckpointSegmentsThatItOmits) {
  SegmentTable table;
  table.set_state(1, kManifest);
  table.set_state(2, kUninstalled);
  table.set_state(3, kUninstalled);
  table.set_state(4, kSpare);
  pb::ManifestReference manifest;
  manifest.add_segments()->set_segment_id(3);
  table.install_checkpoint(manifest, std::vector<SegmentId>{2, 3});
  table.set_state(5, kUninstalled);
  table.abandon_checkpoint();
  SegmentId segment_id = 0;
  for (const SegmentState state : {kClosed, kIndex, kManifest, kSpare, kClosed})
    EXPECT_EQ(table.get_state(++segment_id), state);
}

TEST(SegmentTableDeathTest, SegmentOpensOnlyThroughAReservation) {
  SegmentTable table;
  table.set_state(1, kStandby);
  EXPECT_DEATH(table.set_state(1, kOpen), "");
  table.set_state(1, kRetired);
  EXPECT_DEATH(table.set_state(1, kReserving), "");
}

}  // namespace
}  // namespace zonestore
