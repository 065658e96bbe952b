// Copies of drives that have served in the rehearsal of a rebuild.

#include "simulation/tests/drive_identity_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::HasSubstr;

// The parameter is whether the rehearsal restores a snapshot, with which the targets mount before the halt.
class RehearsalTest : public ThreeTargetIdentityTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(RestoresSnapshot, RehearsalTest, testing::Bool());

TEST_P(RehearsalTest, RebuildRefusesADriveFromARehearsal) {
  std::vector<Image> originals;
  CoordinatorStore::Snapshot original_coordinator;
  lose_coordinator_and([&] {
    original_coordinator = cluster.get_coordinator_store().get_snapshot();
    for (Node* target : targets) originals.push_back(target->drives.back().take_snapshot());
  });
  if (GetParam()) lose_coordinator(original_coordinator);
  options.halts_cluster = GetParam();
  expect_rebuild();
  simulator.run_for(5s);
  expect_complete_trip();
  std::optional<Image> rehearsed;
  lose_coordinator_and(
      [&] {
        rehearsed = exchange_drive(*targets[0], originals[0]);
        for (size_t index = 1; index < targets.size(); ++index) exchange_drive(*targets[index], originals[index]);
      },
      original_coordinator);
  append_chunks(3);
  lose_coordinator_and([&] { originals[0] = exchange_drive(*targets[0], rehearsed); });
  options.ignores_missing_targets = true;
  EXPECT_THAT(expect_refusal(), HasSubstr("drive_count=1 (drive0 of target0) served after"));

  lose_coordinator_and([&] { exchange_drive(*targets[0], originals[0]); });
  expect_rebuild();
  expect_healthy_cluster();
}

TEST_F(FourTargetIdentityTest, RehearsalCopyThatReturnsAfterARebuildIsForeign) {
  std::map<Node*, Image> originals;
  lose_coordinator_and([&] {
    for (Node* target : targets) originals.emplace(target, target->drives.back().take_snapshot());
  });
  expect_rebuild();
  simulator.run_for(5s);
  lose_coordinator_and([&] {
    for (Node* target : std::span(targets).subspan(1)) exchange_drive(*target, originals.at(target));
  });
  targets[0]->process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  restart_target(*targets[0]);
  EXPECT_EQ(targets[0]->get_reported_state(targets[0]->drives[0]), pb::DRIVE_STATE_FOREIGN);
  append_chunks(3);

  restart_with_drive(*targets[0], originals.at(targets[0]));
  lose_coordinator();
  EXPECT_THAT(expect_refusal(), HasSubstr("drive_count=1 (drive0 of target0) did not"));
  options.accepts_old_drives = true;
  expect_rebuild();
  expect_healthy_cluster();
}

}  // namespace
}  // namespace zonestore::simulation
