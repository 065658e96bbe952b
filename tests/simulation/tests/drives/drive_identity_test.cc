// An operator's mistakes with drives and etcd: unmounted, copied and foreign drives, absent targets, repeated rebuilds.

#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "controller/cluster_creation.h"
#include "format/zone.pb.h"
#include "format/zone_header.h"
#include "rebuild/cluster_selection.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/tests/drive_identity_fixture.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Returns a drive of target0 that has a log record of another cluster, with an epoch above those of the test.
SimulatedMedia::Snapshot create_foreign_image() {
  TestHarness other(~get_scenario_seed(), {.gateway_count = 1, .target_count = 3, .failure_domain_count = 3},
                    TraceLevel::kNone);
  for (int count = 0; count < 4; ++count) {
    Process& gateway = other.cluster.get_nodes(Role::kGateway).front()->process;
    other.run_task(other.create_bucket(fmt::format("foreign{}", count)));
    gateway.crash_process();
    gateway.start_process();
  }
  return other.cluster.get_nodes(Role::kTarget).front()->drives.front().take_snapshot();
}

class ForeignDriveTest : public DriveIdentityTest {
 protected:
  // Only one simulator can exist at a time.
  static void SetUpTestSuite() { foreign_image = create_foreign_image(); }
  static void TearDownTestSuite() { foreign_image.reset(); }

  static inline std::optional<Image> foreign_image;
};

TEST_F(ForeignDriveTest, RebuildRefusesUntilTheTargetIsStopped) {
  restart_with_drive(*targets[0], foreign_image);
  lose_coordinator();
  EXPECT_THAT(expect_refusal(), AllOf(HasSubstr("several clusters"), HasSubstr("drive_count=1 (drive0 of target0)")));
  EXPECT_EQ(read_value(kClusterKey), "");

  targets[0]->process.crash_process();
  simulator.run_for(5s);
  options.declares_loss = true;
  EXPECT_THAT(expect_rebuild().bucket_names, testing::ElementsAre(kMainBucket));
  restart_target(*targets[0]);
  EXPECT_EQ(targets[0]->get_reported_state(targets[0]->drives[0]), pb::DRIVE_STATE_FOREIGN);
  expect_complete_trip();
  EXPECT_TRUE(has_contents(*targets[0], *foreign_image));
}

TEST_F(ForeignDriveTest, RebuildFromASnapshotIgnoresIt) {
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  restart_target(*targets[1]);
  lose_coordinator_and([&] { exchange_drive(*targets[0], foreign_image); }, snapshot);
  options.declares_loss = true;
  EXPECT_THAT(expect_rebuild().bucket_names, testing::ElementsAre(kMainBucket));
  expect_complete_trip();
  EXPECT_TRUE(has_contents(*targets[0], *foreign_image));
}

// Until the upgrade from release 0.4.0 is finalized.
class VersionTwoIdentityTest : public DriveIdentityTest {
 protected:
  VersionTwoIdentityTest() : DriveIdentityTest(/*target_count=*/3, /*drive_count=*/1, /*cluster_version=*/2) {}
};

TEST_F(VersionTwoIdentityTest, OneReplacedDriveIsNotAwaitedAfterARollbackAndAPowerLoss) {
  replace_and_roll_back_drives_during_power_loss();
  expect_complete_trip();
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, OneReplacedDriveIsNotAwaitedAfterARollbackAndAPlannedOutage) {
  const Image copy = targets[1]->drives.back().take_snapshot();
  append_chunks(3);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) cluster.cut_power(*gateway);
  for (Node* target : targets) cluster.shut_down_node(*target);
  simulator.run_for(5s);
  for (Node* controller : cluster.get_nodes(Role::kController)) cluster.cut_power(*controller);
  exchange_drive(*targets[0]);
  exchange_drive(*targets[1], copy);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  expect_complete_trip();
  expect_healthy_cluster();
}

// The nodes see the same as in DiskThatIsMountedLateIsAwaitedAfterTwoRollbacks.
TEST_F(ThreeTargetIdentityTest, OneReplacedDriveNeedsOnlyItsDeclarationAfterARollbackAndAPowerLoss) {
  replace_and_roll_back_drives_during_power_loss();
  simulator.run_for(5s);
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());
  run_task(declare_replaced_drives_lost(cluster.get_admin_client()));
  expect_complete_trip();
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, EmptyTargetsFormNoCluster) {
  std::vector<Image> images;
  lose_coordinator_and([&] {
    for (Node* target : targets) images.push_back(exchange_drive(*target));
  });
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());
  EXPECT_FALSE(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kPut)).is_definite());
  EXPECT_EQ(run_task(cluster.get_admin_client().get_status()).value().problems(0).code(), "no_cluster");
  EXPECT_THAT(expect_refusal(), HasSubstr("no running target has a drive with data"));

  for (size_t index = 0; index < targets.size(); ++index)
    EXPECT_EQ(restart_with_drive(*targets[index], images[index]).zones[0].writes.size(), 0);
  EXPECT_TRUE(
      has_error(cluster.get_coordinator_store().commit_transaction(make_cluster_creation(1, 1)), ErrorCode::kConflict));
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(ThreeTargetIdentityTest, OriginalEtcdServesAfterAStartWithAnEmptyOne) {
  CoordinatorStore::Snapshot original;
  lose_coordinator_and([&] { original = cluster.get_coordinator_store().get_snapshot(); });
  // The rebuild crashes after the targets have mounted their drives.
  EXPECT_FALSE(command.run_command(options, /*crash_probe_count=*/2));
  ASSERT_NE(read_value(kClusterKey), "");
  lose_coordinator(original);
  expect_healthy_cluster();
}

TEST_F(TwoDriveIdentityTest, RebuildRefusesUntilAddedDrivesAreMounted) {
  std::vector<Image> images;
  lose_coordinator_and([&] {
    for (Node* target : targets) images.push_back(exchange_drive(*target));
  });
  const auto names_targets = AllOf(HasSubstr("target0 in rack0"), HasSubstr("target1"), HasSubstr("target2"));
  EXPECT_THAT(expect_refusal(), names_targets);

  // Only the other drives show that these exist.
  for (Node* target : targets) {
    target->attached_drive_count = 1;
    restart_target(*target);
  }
  EXPECT_THAT(expect_refusal(), names_targets);

  for (size_t index = 0; index < targets.size(); ++index) {
    targets[index]->attached_drive_count = 2;
    restart_with_drive(*targets[index], images[index]);
  }
  EXPECT_THAT(expect_rebuild().incomplete_domains, IsEmpty());
  expect_healthy_cluster();
}

TEST_F(TwoDriveIdentityTest, ReplacedDrivesAreMissingOnlyUntilTheirRepair) {
  for (Node* target : targets) {
    restart_with_drive(*target);
    expect_healthy_cluster();
  }
  simulator.run_for(2s);
  lose_coordinator();
  EXPECT_THAT(expect_rebuild().incomplete_domains, IsEmpty());
  expect_healthy_cluster();

  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  simulator.run_for(5s);
  restart_with_drive(*targets[0]);
  restart_target(*targets[0]);
  lose_coordinator();
  options.declares_loss = true;
  EXPECT_THAT(expect_rebuild().incomplete_domains, testing::ElementsAre("target0 in rack0"));
}

TEST_F(TwoDriveIdentityTest, AddedDrivesAreNotWithheldAfterRepairedLosses) {
  for (Node* target : targets) {
    target->attached_drive_count = 1;
    restart_with_drive(*target);
    run_task(wait_for_redundancy(120s));
    simulator.run_for(3s);
  }
  for (Node* target : targets) {
    target->process.crash_process();
    target->attached_drive_count = 2;
    target->process.start_process();
  }
  expect_healthy_cluster();
}

TEST_F(TwoDriveIdentityTest, OldCopyIsStaleWithoutEtcd) {
  const Image copy = targets[0]->drives.back().take_snapshot();
  restart_target(*targets[0]);
  append_chunks(20);
  lose_coordinator_and([&] { exchange_drive(*targets[0], copy); });
  options.declares_loss = true;
  EXPECT_THAT(expect_rebuild().incomplete_domains, SizeIs(1));
  EXPECT_EQ(targets[0]->get_reported_state(targets[0]->drives.back()), pb::DRIVE_STATE_STALE);
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, RebuildAwaitsTheThirdTargetOfTwoWithOldDrives) {
  const std::array copies{targets[0]->drives.back().take_snapshot(), targets[1]->drives.back().take_snapshot()};
  for (Node* target : targets) restart_target(*target);
  append_chunks(3);
  for (size_t index = 0; index < copies.size(); ++index) exchange_drive(*targets[index], copies[index]);
  targets[2]->process.crash_process();
  lose_coordinator();
  for (size_t index = 0; index < copies.size(); ++index) restart_target(*targets[index]);
  EXPECT_THAT(expect_refusal(), HasSubstr("--declare-lost"));

  restart_target(*targets[2]);
  EXPECT_THAT(expect_refusal(), HasSubstr("a log replica on an unknown target"));
  options.declares_loss = true;
  expect_rebuild();
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, RebuildRefusesALeftoverFileInAMountPoint) {
  const Image disk = restart_with_drive(*targets[0]);
  expect_healthy_cluster();
  simulator.run_for(2s);
  const Image leftover = restart_with_drive(*targets[0], disk);
  expect_healthy_cluster();
  std::vector<Image> disks;
  lose_coordinator_and([&] {
    disks = {exchange_drive(*targets[0], leftover), exchange_drive(*targets[1]), exchange_drive(*targets[2])};
  });
  EXPECT_THAT(expect_refusal(), AllOf(HasSubstr("target1"), HasSubstr("target2")));

  for (size_t index = 0; index < targets.size(); ++index) restart_with_drive(*targets[index], disks[index]);
  expect_rebuild();
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, RebuildRefusesATemporaryClusterId) {
  // What version 0.2.0 leaves in an empty etcd: a new id, the list of drives, and a halt.
  const std::string cluster_record = read_value(kClusterKey);
  pb::ClusterRecord temporary;
  temporary.set_cluster_id(1);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction(
      {.writes = {{kClusterKey, temporary.SerializeAsString()}, {kHaltKey, "etcd was lost"}}}));
  lose_coordinator_and([] {}, cluster.get_coordinator_store().get_snapshot());
  options.ignores_missing_targets = true;
  EXPECT_THAT(expect_refusal(), HasSubstr("with an empty etcd"));

  lose_coordinator();
  const pb::ClusterRecord original = decode_cluster_record(cluster_record).value();
  EXPECT_EQ(expect_rebuild().cluster_id, original.cluster_id());
  expect_healthy_cluster();
}

TEST_F(DriveIdentityTest, DrivesThatAreMountedDuringTheHaltServe) {
  std::map<Node*, Image> images;
  lose_coordinator_and([&] {
    for (Node* target : std::span(targets).subspan(1, 4)) images.emplace(target, exchange_drive(*target));
  });
  EXPECT_THAT(expect_refusal(), HasSubstr("target4 in rack4"));
  for (Node* target : std::span(targets).subspan(1, 4)) restart_with_drive(*target, images.at(target));
  expect_rebuild();
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, OriginalDrivesServeAfterAStartWithOldCopies) {
  std::vector<Image> images;
  for (Node* target : targets) {
    images.push_back(target->drives.back().take_snapshot());
    restart_target(*target);
  }
  append_chunks(3);
  for (const pb::DriveState expected_state : {pb::DRIVE_STATE_STALE, pb::DRIVE_STATE_HEALTHY}) {
    for (size_t index = 0; index < targets.size(); ++index)
      images[index] = exchange_drive(*targets[index], images[index]);
    for (Node* target : targets) {
      restart_target(*target);
      EXPECT_EQ(target->get_reported_state(target->drives.back()), expected_state);
    }
  }
  expect_complete_trip();
}

TEST_F(DriveIdentityTest, DriveThatMissedARebuildReturnsAfterAStartWithoutIt) {
  for (const bool restores_snapshot : {false, true}) {
    const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
    for (Node* target : {targets[0], targets[0], targets[0], targets[1]}) restart_target(*target);
    const Image original = exchange_drive(*targets[0]);
    lose_coordinator(restores_snapshot ? snapshot : CoordinatorStore::Snapshot());
    options.declares_loss = true;
    expect_rebuild();
    restart_target(*targets[0]);
    restart_with_drive(*targets[0], original);
    expect_healthy_cluster();
  }
}

TEST_F(DriveIdentityTest, OriginalIsStaleOnceItsCopyHasServedAfterARebuild) {
  const Image copy = targets[0]->drives.back().take_snapshot();
  for (int count = 0; count < 3; ++count) restart_target(*targets[0]);
  const Image original = exchange_drive(*targets[0], copy);
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  restart_target(*targets[0]);
  append_chunks(20);
  exchange_drive(*targets[0], original);
  targets[0]->process.start_process();
  EXPECT_TRUE(simulator.run_until(
      [&] { return targets[0]->get_reported_state(targets[0]->drives.back()) == pb::DRIVE_STATE_STALE; }, 5s));
  expect_healthy_cluster();
}

TEST_F(DriveIdentityTest, TargetStartsAsTheRebuildEnds) {
  restart_target(*targets[0]);
  targets[0]->process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  restart_target(*targets[0]);
  EXPECT_EQ(targets[0]->get_reported_state(targets[0]->drives[0]), pb::DRIVE_STATE_HEALTHY);
  restart_target(*targets[0]);
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, DriveThatWasReplacedInOneRebuildReturnsAfterTheNext) {
  lose_coordinator_and([&] { exchange_drive(*targets[0]); });
  options.declares_loss = true;
  expect_rebuild();
  expect_healthy_cluster();
  targets[0]->process.crash_process();
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(5s);
  restart_target(*targets[0]);
  expect_healthy_cluster();
}

TEST_F(DriveIdentityTest, TargetThatWasPausedDuringARebuildStoresItsId) {
  const std::string key = kDriveGenerationsKeyPrefix + targets[0]->process.get_name();
  targets[0]->process.pause_process();
  simulator.run_for(5s);
  options.halts_cluster = true;
  options.declares_loss = true;
  expect_rebuild();
  simulator.run_for(5s);
  targets[0]->process.resume_process();
  expect_healthy_cluster();
  pb::DriveGenerations record;
  ASSERT_TRUE(record.ParseFromString(read_value(key)));
  EXPECT_NE(record.drives(0).rebuild_id(), 0);
}

TEST_F(DriveIdentityTest, RebuildRefusesUnmountedTargetsThatTheSnapshotPredates) {
  const std::span added_targets = std::span(targets).subspan(3);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  std::map<Node*, Image> images;
  for (Node* target : added_targets) {
    const std::string& name = target->process.get_name();
    ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction(
        {.writes = {{.key = kDriveGenerationsKeyPrefix + name}, {.key = make_node_key(compute_node_id(name))}}}));
    images.emplace(target, exchange_drive(*target));
  }
  // With the current list, the controller would take the deleted keys for a removal.
  ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction({.writes = {{.key = kTargetListKey}}}));
  lose_coordinator_and([] {}, cluster.get_coordinator_store().get_snapshot(), /*starts_gateways=*/false);
  restart_target(*added_targets[0]);
  options.halts_cluster = true;
  EXPECT_THAT(expect_refusal(), AllOf(HasSubstr("target3"), HasSubstr("target4"), HasSubstr("target5")));

  lose_coordinator_and([&] {
    for (Node* target : added_targets) exchange_drive(*target, images.at(target));
  });
  expect_rebuild();
  expect_healthy_cluster();
}

TEST_F(DriveIdentityTest, RefusalSaysHowToSupplyTheDomainsOfLostTargets) {
  for (Node* target : std::span(targets).first(3)) target->process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  EXPECT_THAT(expect_refusal(), HasSubstr("previous name and failure_domain"));
}

TEST_F(FourTargetIdentityTest, RebuildExceedsEpochsThatOnlyAnAbsentTargetHasWritten) {
  const std::vector<Node*> gateways = cluster.get_nodes(Role::kGateway);
  for (Node* gateway : gateways) gateway->process.crash_process();
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(3s);
  fail_appends(std::span(targets).subspan(1));
  for (int count = 0; count < 3; ++count) {
    for (Node* gateway : gateways) restart_target(*gateway);
  }
  const pb::RangeRoot abandoned = cluster.read_roots().at(0);
  targets[0]->process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  EXPECT_GT(cluster.read_roots().at(0).epoch(), abandoned.epoch());
  EXPECT_GT(cluster.read_roots().at(0).sequence(), abandoned.sequence());
  expect_complete_trip();
  append_chunks(3);

  lose_coordinator_and([] {});
  EXPECT_THAT(expect_refusal(), HasSubstr("drive_count=1 (drive0 of target0) did not"));
  options.accepts_old_drives = true;
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(ThreeTargetIdentityTest, DriveWithoutASuperblockCountsAsHavingMissedTheLastRebuild) {
  lose_coordinator();
  expect_rebuild();
  expect_healthy_cluster();
  lose_coordinator_and([&] {
    SimulatedMedia& drive = targets[0]->drives.back();
    for (ZoneId zone_id = 0; zone_id < drive.get_state().zones.size(); ++zone_id) {
      const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
      if (!header) continue;
      const bool is_old_replica = header->has_replica() && header->replica().creator_epoch() < kEpochMargin;
      drive.force_zone_state(zone_id, is_old_replica ? ZoneState::kReadOnly : ZoneState::kOffline);
    }
  });
  options.declares_loss = true;
  EXPECT_THAT(expect_refusal(), HasSubstr("drive_count=1 (drive0 of target0) did not"));
  EXPECT_EQ(targets[0]->target->make_report().drives(0).generation(), 0);
  options.accepts_old_drives = true;
  expect_rebuild();
  expect_healthy_cluster();
}

TEST_F(ThreeTargetIdentityTest, RebuildsOfRunningTargetsShareOneHistory) {
  options.halts_cluster = true;
  for (Node* target : targets) {
    restart_with_drive(*target);
    expect_healthy_cluster();
    simulator.run_for(2s);
    expect_rebuild();
    expect_healthy_cluster();
  }
}

TEST_F(DriveIdentityTest, SnapshotFromBeforeARebuildHaltsTheCluster) {
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(5s);
  lose_coordinator(snapshot);
  EXPECT_THAT(read_value(kHaltKey), HasSubstr("etcd was lost or restored"));
  expect_rebuild();
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  expect_healthy_cluster();
}

}  // namespace
}  // namespace zonestore::simulation
