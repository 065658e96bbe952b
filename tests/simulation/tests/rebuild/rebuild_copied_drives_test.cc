// Rebuilds in which the targets of at least three failure domains have copies instead of their original drives.

#include "cluster/coordinator_keys.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::HasSubstr;
using Images = std::map<Node*, SimulatedMedia::Snapshot>;

class CopiedDrivesTest : public RebuildTest {
 protected:
  explicit CopiedDrivesTest(uint32_t cluster_version = kMaxClusterVersion)
      : RebuildTest(
            {.cluster_version = cluster_version, .target_count = 6, .failure_domain_count = 6, .drive_count = 1}) {
    options.target_timeout = 5s;
    append_chunks(3);
  }

  static Images copy_drives(std::span<Node* const> nodes) {
    Images images;
    for (Node* node : nodes) images.emplace(node, node->drives[0].take_snapshot());
    return images;
  }

  // Restarts all nodes with `images` and `snapshot`. Returns the previous contents of those drives.
  Images restart_cluster(const Images& images, CoordinatorStore::Snapshot snapshot = {}) {
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
    Images previous;
    for (Node* target : targets) {
      if (!images.contains(target)) continue;
      SimulatedMedia& drive = target->drives[0];
      previous.emplace(target, drive.take_snapshot());
      durability.replace_drive(drive, [&] { drive.restore_snapshot(images.at(target)); });
    }
    replace_coordinator(cluster, std::move(snapshot));
    for (Node& node : cluster.get_nodes()) node.process.start_process();
    simulator.run_for(5s);
    return previous;
  }

  // Rebuilds copies of all drives, and returns those of `nodes`. The original cluster then accepts more appends.
  // With an empty `name`, the rehearsal is not declared.
  Images rehearse_rebuild(std::span<Node* const> nodes, const std::string& name = "") {
    const std::string own_name = targets.front()->rehearsal;
    set_rehearsal(name);
    const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
    const Images originals = restart_cluster(copy_drives(targets));
    expect_rebuild();
    simulator.run_for(5s);
    expect_complete_trip();
    Images rehearsed = copy_drives(nodes);
    set_rehearsal(own_name);
    restart_cluster(originals, snapshot);
    expect_complete_trip();
    append_chunks(3);
    return rehearsed;
  }

  void set_rehearsal(const std::string& name) {
    for (Node* target : targets) target->rehearsal = name;
  }

  void expect_rebuild_from(const Images& originals) {
    restart_cluster(originals);
    expect_rebuild();
    expect_complete_trip();
  }

  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
};

TEST_F(CopiedDrivesTest, RebuildRefusesThreeDomainsThatAreOlderThanACheckpoint) {
  const auto old_targets = std::span(targets).first(3);
  const Images copies = copy_drives(old_targets);
  append_chunks(60);
  // The other targets get the last checkpoint and all later records.
  fail_appends(old_targets);
  for (int count = 0; count < 2; ++count) {
    append_chunks(1);
    get_gateway(/*is_owner=*/true).process.crash_process();
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
    simulator.run_for(5s);
  }
  const Images originals = restart_cluster(copies);
  ASSERT_THAT(get_rebuild_error(), HasSubstr("(target0 in rack0; target1 in rack1; target2 in rack2)"));
  expect_rebuild_from(originals);
}

TEST_F(CopiedDrivesTest, RebuildRefusesARehearsalWhileOneOriginalIsAttached) {
  const Images originals = restart_cluster(rehearse_rebuild(std::span(targets).subspan(1)));
  ASSERT_THAT(get_rebuild_error(), HasSubstr("drive_count=1 (drive0 of target0) did not"));
  expect_rebuild_from(originals);
}

// The parameter is the version of the live cluster.
class DeclaredRehearsalTest : public CopiedDrivesTest, public testing::WithParamInterface<uint32_t> {
 protected:
  DeclaredRehearsalTest() : CopiedDrivesTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(ClusterVersion, DeclaredRehearsalTest,
                         testing::Values(kMinClusterVersion, kMaxClusterVersion));

TEST_P(DeclaredRehearsalTest, RebuildRefusesARehearsalWithoutAnyOriginal) {
  const Images originals = restart_cluster(rehearse_rebuild(targets, "drill"));
  options.ignores_missing_targets = options.accepts_old_drives = true;
  ASSERT_THAT(get_rebuild_error(), HasSubstr("have served in rehearsal=drill"));
  expect_rebuild_from(originals);
}

TEST_F(CopiedDrivesTest, RehearsedDriveDoesNotHaltTheLiveCluster) {
  const Images copy = rehearse_rebuild(std::span(targets).first(1), "drill");
  const Images original = restart_cluster(copy, cluster.get_coordinator_store().get_snapshot());
  EXPECT_EQ(targets[0]->get_reported_state(targets[0]->drives[0]), pb::DRIVE_STATE_FOREIGN);
  EXPECT_EQ(read_value(kHaltKey), "");
  restart_cluster(original, cluster.get_coordinator_store().get_snapshot());
  append_chunks(3);
  expect_complete_trip();
}

// The originals are lost, so the operator keeps a rehearsal in service, with its setting.
TEST_F(CopiedDrivesTest, RehearsalThatStaysInServiceRefusesOnlyItsOwnRehearsals) {
  set_rehearsal("kept");
  expect_rebuild_from(copy_drives(targets));
  simulator.run_for(5s);
  const Images originals = restart_cluster(rehearse_rebuild(targets, "drill"));
  ASSERT_THAT(get_rebuild_error(), HasSubstr("have served in rehearsal=drill"));
  expect_rebuild_from(originals);
}

TEST_F(CopiedDrivesTest, RebuildAcceptsOldCopiesOfAllDrives) {
  const Images copies = copy_drives(targets);
  append_chunks(3);
  restart_cluster(copies);
  EXPECT_KNOWN_ISSUE("bugs/rebuild-believes-copied-drives.md", EXPECT_NE(get_rebuild_error(), "") << "no refusal",
                     "no refusal");
}

}  // namespace
}  // namespace zonestore::simulation
