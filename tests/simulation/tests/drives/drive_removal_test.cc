// Drives that an operator has removed, in a later rebuild or restart.

#include "simulation/tests/drive_identity_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::HasSubstr;

class DriveRemovalTest : public RebuildTest {
 protected:
  DriveRemovalTest() : RebuildTest({.target_count = 3, .failure_domain_count = 3, .drive_count = 2}) {}
};

TEST_F(DriveRemovalTest, IsStoredWhenTheCommandReturns) {
  append_chunks(3);
  Node& target = *cluster.get_nodes(Role::kTarget).front();
  const std::string& name = target.process.get_name();
  AdminClient& admin = cluster.get_admin_client();
  const pb::ClusterStatus status = run_task(admin.get_status()).value();
  const uint64_t drive_id =
      std::ranges::find(status.nodes(), name, &pb::ClusterStatus::Node::name)->drives(1).drive_id();
  ASSERT_TRUE(run_task(admin.drain_node(name, drive_id)));
  simulator.run_for(60s);
  ASSERT_TRUE(run_task(admin.remove_node(name, drive_id)));
  target.attached_drive_count = 1;
  lose_coordinator();
  ASSERT_EQ(get_rebuild_error(), "");
  expect_complete_trip();
}

class RemovedDriveTest : public TwoDriveIdentityTest {
 protected:
  pb::ClusterStatus::Drive fetch_last_drive(const Node& target) {
    const pb::ClusterStatus status = run_task(admin.get_status()).value();
    return std::ranges::find(status.nodes(), target.process.get_name(), &pb::ClusterStatus::Node::name)->drives(1);
  }

  void remove_last_drive(const Node& target) {
    const uint64_t drive_id = fetch_last_drive(target).drive_id();
    ASSERT_TRUE(run_task(admin.drain_node(target.process.get_name(), drive_id)));
    run_task(retry_until_success("remove a drive", 120s, [&]() -> Task<Problem> {
      const Result<void> removed = co_await admin.remove_node(target.process.get_name(), drive_id);
      co_return removed ? Problem() : removed.error().message;
    }));
    simulator.run_for(2s);
  }

  AdminClient& admin = cluster.get_admin_client();
};

TEST_F(RemovedDriveTest, IsNotMissingInARebuild) {
  for (const Node* target : targets) remove_last_drive(*target);
  lose_coordinator_and([&] {
    targets[0]->attached_drive_count = 1;
    targets[1]->drives.back().get_faults().is_failed = true;
    exchange_drive(*targets[2]);
  });
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(RemovedDriveTest, IsNotMissingInARebuildFromASnapshot) {
  remove_last_drive(*targets[0]);
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  restart_target(*targets[1]);
  lose_coordinator_and([&] { targets[0]->attached_drive_count = 1; }, snapshot);
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(RemovedDriveTest, IsMissingOnceItsRemovalIsUndone) {
  remove_last_drive(*targets[0]);
  ASSERT_TRUE(run_task(admin.undrain_node("target0", fetch_last_drive(*targets[0]).drive_id())));
  simulator.run_for(2s);
  lose_coordinator_and([&] { exchange_drive(*targets[0]); });
  EXPECT_THAT(expect_refusal(), HasSubstr("target0 in rack0"));
}

TEST_F(RemovedDriveTest, WithoutAnIdHidesNoLaterFailure) {
  const auto restart_with_failure = [&](bool is_failed) {
    targets[0]->drives.back().get_faults().is_failed = is_failed;
    restart_target(*targets[0]);
  };
  restart_with_failure(true);
  ASSERT_EQ(fetch_last_drive(*targets[0]).drive_id(), 0);
  remove_last_drive(*targets[0]);
  EXPECT_EQ(fetch_last_drive(*targets[0]).state(), "removed");
  restart_with_failure(false);
  restart_with_failure(true);
  EXPECT_EQ(fetch_last_drive(*targets[0]).state(), "failed");
}

}  // namespace
}  // namespace zonestore::simulation
