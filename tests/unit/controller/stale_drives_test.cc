#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

class StaleDrivePolicyTest : public ControllerFixture {
 protected:
  // The first target's drive becomes stale. It must not be erased while a segment lacks a replica.
  bool is_readmitted_within(Duration timeout) {
    FakeTarget& target = *targets_["target-1"];
    target.report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
    const pb::Directives& directives = target.get_membership().get_directives();
    const bool has_directive = wait_until(
        [&] { return directives.readmitted_drive_ids_size() + directives.released_drive_ids_size() > 0; }, timeout);
    EXPECT_EQ(directives.released_drive_ids_size(), 0);
    return has_directive;
  }
};

TEST_F(StaleDrivePolicyTest, ReadmitsDriveThatBlocksWritesOnceAllTargetsAreUp) {
  start_cluster({.target_count = 3, .drive_count = 1});
  kill_node("target-2");
  workload_.under_replicated_segments = 5;
  EXPECT_FALSE(is_readmitted_within(10s));
  start_target("target-2");
  EXPECT_TRUE(is_readmitted_within(5s));
}

TEST_F(StaleDrivePolicyTest, KeepsDriveUntilEveryRangeHasReadItsLogWithoutIt) {
  start_cluster({.target_count = 3, .drive_count = 1});
  workload_ = {.under_replicated_segments = 5, .topology_version = 0};
  EXPECT_FALSE(is_readmitted_within(3min));
  workload_ = {.under_replicated_segments = 5};
  EXPECT_TRUE(is_readmitted_within(5s));
}

TEST_F(StaleDrivePolicyTest, ReadmitsDriveAtOnceIfRepairLacksZones) {
  start_cluster({});
  workload_.under_replicated_segments = workload_.single_copy_segments = 5;
  EXPECT_FALSE(is_readmitted_within(20s));
  workload_.lacks_repair_zones = true;
  EXPECT_TRUE(is_readmitted_within(5s));
}

TEST_F(StaleDrivePolicyTest, ReadmitsDriveAtOnceIfTheOthersCannotHoldTheData) {
  start_cluster({});
  workload_.under_replicated_segments = 5;
  workload_.missing_bytes = get_status().capacity_bytes();
  EXPECT_TRUE(is_readmitted_within(5s));
}

// The other drives still have free zones, but only their reserves.
TEST_F(StaleDrivePolicyTest, ReadmitsDriveAtOnceIfWritesAreRefusedForSpace) {
  start_cluster({});
  workload_.under_replicated_segments = 5;
  EXPECT_FALSE(is_readmitted_within(20s));
  workload_.gc.set_is_out_of_space(true);
  EXPECT_TRUE(is_readmitted_within(5s));
}

TEST_F(StaleDrivePolicyTest, OnlyANewMinimumOfUnderReplicatedSegmentsPostponesTheReadmission) {
  start_cluster({});
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const auto is_readmitted_after = [&](std::initializer_list<uint32_t> segment_counts) {
    for (const uint32_t segment_count : segment_counts) {
      workload_.under_replicated_segments = segment_count;
      runtime_.run_for(20s);
    }
    return targets_["target-1"]->get_membership().get_directives().readmitted_drive_ids_size() == 1;
  };
  EXPECT_FALSE(is_readmitted_after({9, 8, 7, 6, 5}));
  EXPECT_TRUE(is_readmitted_after({6, 5, 6, 5}));
}

// The parameter is whether the stale drive's target stops. Otherwise it cannot carry out the readmission.
class BlockedReadmissionTest : public ControllerFixture, public testing::WithParamInterface<bool> {};

TEST_P(BlockedReadmissionTest, DoesNotProlongTheRetentionOfAnotherDrive) {
  start_cluster({});
  workload_.under_replicated_segments = 5;
  targets_["target-0"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  runtime_.run_for(2s);
  if (GetParam()) kill_node("target-0");
  workload_.gc.set_is_out_of_space(true);
  runtime_.run_for(2s);
  FakeTarget& target = *targets_["target-1"];
  target.report.mutable_drives(0)->set_retains_old_replicas(true);
  EXPECT_TRUE(
      wait_until([&] { return target.get_membership().get_directives().resettable_drive_ids_size() == 1; }, 8s));
}

INSTANTIATE_TEST_SUITE_P(IsStopped, BlockedReadmissionTest, testing::Bool());

// At cluster version 1, a needed drive is erased.
using EarlyErasureTest = ControllerFixture;

TEST_F(EarlyErasureTest, ReleasesStaleDriveThatBlocksRepairOnceAllTargetsAreUp) {
  start_cluster({.target_count = 3, .drive_count = 1, .cluster_version = kMinClusterVersion});
  kill_node("target-2");
  workload_.under_replicated_segments = 5;
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const pb::Directives& directives = targets_["target-1"]->get_membership().get_directives();
  EXPECT_FALSE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 10s));
  start_target("target-2");
  EXPECT_TRUE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 5s));
}

TEST_F(EarlyErasureTest, KeepsStaleDriveThatBlocksPlacementWhileASegmentHasNoVerifiedCopy) {
  start_cluster({.target_count = 3, .drive_count = 1, .cluster_version = kMinClusterVersion});
  workload_.under_replicated_segments = workload_.single_copy_segments = workload_.no_intact_copy_segments = 1;
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const pb::Directives& directives = targets_["target-1"]->get_membership().get_directives();
  EXPECT_FALSE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 3min));
  workload_.no_intact_copy_segments = 0;
  EXPECT_TRUE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 5s));
}

TEST_F(EarlyErasureTest, ReleasesStaleDriveDuringAStalledRepairOnlyWithTwoVerifiedCopies) {
  start_cluster({.cluster_version = kMinClusterVersion});
  workload_.under_replicated_segments = workload_.single_copy_segments = 1;
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const pb::Directives& directives = targets_["target-1"]->get_membership().get_directives();
  EXPECT_FALSE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 3min));
  workload_.single_copy_segments = 0;
  EXPECT_TRUE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 5s));
}

TEST_F(EarlyErasureTest, ReleasesStaleDriveWhoseZonesTheRepairOfALastCopyNeeds) {
  start_cluster({.cluster_version = kMinClusterVersion});
  workload_.under_replicated_segments = workload_.single_copy_segments = workload_.no_intact_copy_segments = 1;
  workload_.lacks_repair_zones = true;
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const pb::Directives& directives = targets_["target-1"]->get_membership().get_directives();
  EXPECT_FALSE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 3min));
  workload_.no_intact_copy_segments = 0;
  EXPECT_TRUE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 5s));
}

TEST_F(EarlyErasureTest, ReleasesStaleDriveAtOnceWithTwoCopiesIfRepairLacksZones) {
  start_cluster({.cluster_version = kMinClusterVersion});
  workload_ = {.under_replicated_segments = 5, .lacks_repair_zones = true};
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const pb::Directives& directives = targets_["target-1"]->get_membership().get_directives();
  EXPECT_TRUE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 5s));
}

TEST_F(EarlyErasureTest, ReleasesStaleDriveAtOnceWithOneCopyOnlyIfTheOthersCannotHoldTheData) {
  start_cluster({.cluster_version = kMinClusterVersion});
  workload_.under_replicated_segments = workload_.single_copy_segments = 5;
  workload_.lacks_repair_zones = true;
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const pb::Directives& directives = targets_["target-1"]->get_membership().get_directives();
  EXPECT_FALSE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 20s));
  workload_.missing_bytes = get_status().capacity_bytes();
  EXPECT_TRUE(wait_until([&] { return directives.released_drive_ids_size() == 1; }, 5s));
}

TEST_F(EarlyErasureTest, OnlyANewMinimumOfUnderReplicatedSegmentsPostponesTheReleaseOfAStaleDrive) {
  start_cluster({.cluster_version = kMinClusterVersion});
  targets_["target-1"]->report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  const auto is_released_after = [&](std::initializer_list<uint32_t> segment_counts) {
    for (const uint32_t segment_count : segment_counts) {
      workload_.under_replicated_segments = segment_count;
      runtime_.run_for(20s);
    }
    return targets_["target-1"]->get_membership().get_directives().released_drive_ids_size() == 1;
  };
  EXPECT_FALSE(is_released_after({9, 8, 7, 6, 5}));
  EXPECT_TRUE(is_released_after({6, 5, 6, 5}));
}

}  // namespace
}  // namespace zonestore
