#include "range/segment_table.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

using enum SegmentState;

TEST(SegmentTableTest, LogSegmentIsInTheRootUntilItIsClosed) {
  SegmentTable table;
  for (const SegmentState state : {kStandby, kReserving, kOpen, kRetired, kDisposable}) {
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
  EXPECT_EQ(table.list_checkpoint_segments(), (std::vector<SegmentId>{1, 2, 3}));
  for (const SegmentId segment_id : {1, 2, 3}) EXPECT_EQ(table.is_in_root(segment_id), segment_id == 1);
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
