#include "rebuild/cluster_selection.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

class ClusterSelectionTest : public testing::Test {
 protected:
  // Each drive has its own target and failure domain.
  pb::DescribeDrivesResponse::Drive& add_drive() {
    pb::ClusterStatus::Node& node = *survey.status.add_nodes();
    node.set_node_id(survey.status.nodes_size());
    node.set_failure_domain(std::to_string(node.node_id()));
    pb::DescribeDrivesResponse::Drive& drive = *survey.descriptions[node.node_id()].add_drives();
    drive.set_drive_id(node.node_id());
    return drive;
  }

  void add_unmounted_drive(uint64_t cluster_id, uint64_t lowest_epoch, const std::vector<uint64_t>& segment_ids) {
    pb::DescribeDrivesResponse::Drive& drive = add_drive();
    drive.set_cluster_id(cluster_id);
    drive.set_lowest_epoch(lowest_epoch);
    drive.mutable_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
  }

  void add_rebuilt_drives(size_t drive_count, uint64_t epoch, const std::vector<uint64_t>& rebuild_ids) {
    for (size_t index = 0; index < drive_count; ++index) {
      pb::DescribeDrivesResponse::Drive& drive = add_drive();
      drive.mutable_rebuild_ids()->Add(rebuild_ids.begin(), rebuild_ids.end());
      inventory.highest_written_epochs[drive.drive_id()] = epoch;
    }
  }

  DriveSurvey survey;
  ZoneInventory inventory;
};

TEST_F(ClusterSelectionTest, SharedSegmentsConnectTemporaryIdsWithTheOldest) {
  add_unmounted_drive(/*cluster_id=*/1, 2 * kEpochMargin, {30});
  add_unmounted_drive(/*cluster_id=*/2, /*lowest_epoch=*/1, {10, 20});
  add_unmounted_drive(/*cluster_id=*/3, kEpochMargin, {20});
  add_unmounted_drive(/*cluster_id=*/3, kEpochMargin, {30});
  EXPECT_EQ(find_cluster_id(survey).value_or(0), 2);

  add_unmounted_drive(/*cluster_id=*/4, /*lowest_epoch=*/1, {40});
  EXPECT_TRUE(has_error(find_cluster_id(survey), ErrorCode::kInvalidArgument));
}

TEST_F(ClusterSelectionTest, IgnoresATemporaryIdWithoutSegments) {
  add_unmounted_drive(/*cluster_id=*/1, /*lowest_epoch=*/UINT64_MAX, {});
  add_unmounted_drive(/*cluster_id=*/2, /*lowest_epoch=*/1, {10});
  EXPECT_EQ(find_cluster_id(survey).value_or(0), 2);
}

TEST_F(ClusterSelectionTest, RefusesOneDriveThatMissedARebuild) {
  add_rebuilt_drives(/*drive_count=*/5, kEpochMargin, {7});
  EXPECT_TRUE(check_rebuild_ids(survey, inventory));

  add_rebuilt_drives(/*drive_count=*/1, /*epoch=*/5, {});
  EXPECT_FALSE(check_rebuild_ids(survey, inventory));
}

TEST_F(ClusterSelectionTest, AcceptsARebuildAfterWhichNothingWasWritten) {
  add_rebuilt_drives(/*drive_count=*/1, /*epoch=*/9, {7});
  add_rebuilt_drives(/*drive_count=*/2, /*epoch=*/5, {});
  EXPECT_TRUE(check_rebuild_ids(survey, inventory));
}

TEST_F(ClusterSelectionTest, RefusesARehearsalWithTheEpochsOfARealRebuild) {
  add_rebuilt_drives(/*drive_count=*/1, kEpochMargin + 5, {7});
  add_rebuilt_drives(/*drive_count=*/4, kEpochMargin + 9, {8});
  EXPECT_FALSE(check_rebuild_ids(survey, inventory));
}

}  // namespace
}  // namespace zonestore
