// Targets that join or leave a cluster before it loses etcd.

#include "cluster/coordinator_keys.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/rebuild_fixture.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using Nodes = std::span<Node* const>;

// The cluster has had three targets so far, which is the count that the operator passes.
class ExpansionTest : public RebuildTest {
 protected:
  explicit ExpansionTest(size_t spare_count = 0)
      : RebuildTest({.target_count = 6 + spare_count,
                     .stopped_target_count = 3 + spare_count,
                     .failure_domain_count = 6 + spare_count,
                     .drive_count = 1}) {
    options.target_count = old_targets.size();
    options.target_timeout = 5s;
    append_chunks(1);
    simulator.run_for(2s);
  }

  static void stop_nodes(Nodes nodes) {
    for (Node* node : nodes) node->process.crash_process();
  }

  // Returns whether a chunk was acknowledged, which is then only on the new targets.
  bool append_to_new_targets() {
    fail_appends(old_targets);
    const uint64_t previous_size = trip_size;
    for (int attempt = 0; attempt < 10 && trip_size == previous_size; ++attempt) append_chunk();
    return trip_size > previous_size;
  }

  void expand_and_lose_coordinator(CoordinatorStore::Snapshot snapshot = {}) {
    start_nodes(new_targets);
    ASSERT_TRUE(append_to_new_targets());
    stop_nodes(new_targets);
    stop_nodes(gateways);
    lose_coordinator(std::move(snapshot));
  }

  // Only a target that was down during the expansion starts with the empty etcd.
  void lose_all_targets_that_saw_the_expansion() {
    stop_nodes(old_targets.first(1));
    expand_and_lose_coordinator();
    stop_nodes(old_targets);
    lose_coordinator();
    start_nodes(old_targets.first(1));
  }

  void expect_complete_rebuild() {
    EXPECT_THAT(expect_rebuild().incomplete_domains, IsEmpty());
    start_nodes(gateways);
    expect_complete_trip();
  }

  void expect_new_targets_to_wait() {
    for (const Node* target : new_targets) EXPECT_EQ(count_written_zones(*target), 1);
    EXPECT_THAT(run_task(admin.get_status()).value().SerializeAsString(), HasSubstr("target_joining"));
  }

  void expect_new_targets_to_await_another_rebuild() {
    start_nodes(new_targets);
    for (const Node* target : new_targets)
      ASSERT_EQ(target->get_reported_state(target->drives.front()), pb::DRIVE_STATE_FOREIGN);
    start_nodes(old_targets);
    lose_coordinator();
    expect_complete_rebuild();
  }

  void remove_target(const Node& target) {
    ASSERT_TRUE(run_task(admin.drain_node(target.process.get_name())));
    run_task(retry_until_success("remove a target", 120s, [&]() -> Task<Problem> {
      const Result<void> removed = co_await admin.remove_node(target.process.get_name());
      co_return removed ? Problem() : removed.error().message;
    }));
    simulator.run_for(2s);
  }

  // A target of the first controller term is known to be new.
  void begin_next_term() {
    stop_nodes(cluster.get_nodes(Role::kController));
    start_nodes(cluster.get_nodes(Role::kController));
  }

  // A new target with an old target's drive is that target with a mistyped name.
  void start_targets_with_mistyped_names() {
    for (size_t index = 0; index < old_targets.size(); ++index) {
      SimulatedMedia& drive = new_targets[index]->drives.front();
      durability.replace_drive(drive,
                               [&] { drive.restore_snapshot(old_targets[index]->drives.front().take_snapshot()); });
    }
    start_nodes(new_targets);
    for (const Node* target : new_targets)
      ASSERT_EQ(target->get_reported_state(target->drives.front()), pb::DRIVE_STATE_FOREIGN);
  }

  // target0 misses a rebuild, and the removal of target3 after it.
  void remove_target_after_a_rebuild() {
    start_nodes(new_targets);
    stop_nodes(old_targets.first(1));
    rebuild_with_declared_loss();
    remove_target(*new_targets[0]);
    stop_nodes(new_targets.first(1));
  }

  void rebuild_with_declared_loss() {
    lose_coordinator();
    options.declares_loss = true;
    expect_rebuild();
    options.declares_loss = false;
    start_nodes(gateways);
  }

  pb::TargetListRecord read_list_record() {
    pb::TargetListRecord record;
    EXPECT_TRUE(record.ParseFromString(read_value(kTargetListKey)));
    return record;
  }

  const Nodes old_targets = Nodes(cluster.get_nodes(Role::kTarget)).first(3);
  const Nodes new_targets = Nodes(cluster.get_nodes(Role::kTarget)).subspan(3, 3);
  const Nodes gateways = cluster.get_nodes(Role::kGateway);
  const testing::Matcher<std::string> names_new_targets =
      AllOf(HasSubstr("target3"), HasSubstr("target4"), HasSubstr("target5"));
  AdminClient& admin = cluster.get_admin_client();
};

TEST_F(ExpansionTest, RebuildNamesTheTargetsThatTheCountOmits) {
  expand_and_lose_coordinator();
  ASSERT_THAT(get_rebuild_error(), names_new_targets);
  start_nodes(new_targets);
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, DeclaredLossDoesNotCoverThreeOmittedTargets) {
  expand_and_lose_coordinator();
  stop_nodes(old_targets.first(2));
  lose_coordinator();
  options.declares_loss = true;
  EXPECT_THAT(get_rebuild_error(), names_new_targets);
}

TEST_F(ExpansionTest, RebuildAwaitsNewTargetsThatAreStillMounting) {
  expand_and_lose_coordinator();
  for (Node* target : new_targets) simulator.schedule_event(3s, [target] { target->process.start_process(); });
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, SnapshotFromBeforeItHaltsTheCluster) {
  expand_and_lose_coordinator(cluster.get_coordinator_store().get_snapshot());
  ASSERT_THAT(read_value(kHaltKey), HasSubstr("etcd was lost or restored"));
  ASSERT_THAT(get_rebuild_error(), names_new_targets);
  start_nodes(new_targets);
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, NewTargetsGetNoReplicaWhileNoOldOneRuns) {
  stop_nodes(old_targets);
  start_nodes(new_targets);
  simulator.run_for(60s);
  expect_new_targets_to_wait();
  start_nodes(old_targets);
  EXPECT_TRUE(append_to_new_targets());
}

TEST_F(ExpansionTest, NewTargetsWaitAcrossTermsUntilTheOldOnesCanWrite) {
  fail_appends(old_targets);
  start_nodes(new_targets);
  stop_nodes(cluster.get_nodes(Role::kController));
  start_nodes(cluster.get_nodes(Role::kController));
  expect_new_targets_to_wait();
  fail_appends(old_targets, /*probability=*/0);
  simulator.run_for(5s);
  EXPECT_TRUE(append_to_new_targets());
}

TEST_F(ExpansionTest, NewTargetsServeIfNoOldDriveHasAZoneForItsSuperblock) {
  for (Node* target : old_targets) {
    SimulatedMedia& drive = target->drives.front();
    for (ZoneId zone_id = 1; zone_id < drive.get_state().zones.size(); ++zone_id) {
      if (drive.get_state().zones[zone_id].writes.empty()) drive.force_zone_state(zone_id, ZoneState::kOffline);
    }
    drive.force_zone_state(/*zone_id=*/0, ZoneState::kFull);
  }
  start_nodes(new_targets);
  EXPECT_TRUE(append_to_new_targets());
}

TEST_F(ExpansionTest, TargetThatWasDownStoresTheListAfterItsReturn) {
  stop_nodes(old_targets.first(1));
  start_nodes(new_targets);
  start_nodes(old_targets);
  stop_nodes(new_targets);
  stop_nodes(old_targets.last(2));
  lose_coordinator();
  options.declares_loss = true;
  EXPECT_THAT(get_rebuild_error(), names_new_targets);
}

TEST_F(ExpansionTest, TargetsThatADeclaredLossDidNotNameKeepTheirZones) {
  lose_all_targets_that_saw_the_expansion();
  ASSERT_THAT(get_rebuild_error(), HasSubstr("missing in up to 2 failure domains"));
  options.declares_loss = true;
  expect_rebuild();
  expect_new_targets_to_await_another_rebuild();
}

TEST_F(ExpansionTest, TargetsThatMountTooLateForTheRebuildKeepTheirZones) {
  lose_all_targets_that_saw_the_expansion();
  options.declares_loss = true;
  // The rebuild has then read the zones, and has not yet ended the halt.
  for (Node* target : new_targets)
    simulator.schedule_event(options.target_timeout + 2s, [target] { target->process.start_process(); });
  expect_rebuild();
  for (const Node* target : new_targets) ASSERT_TRUE(target->process.is_running() && target->target->is_ready());
  expect_new_targets_to_await_another_rebuild();
}

TEST_F(ExpansionTest, DeclaredLossAcceptsAnExpansionThatNoPresentDriveSaw) {
  lose_all_targets_that_saw_the_expansion();
  options.declares_loss = true;
  EXPECT_KNOWN_ISSUE("bugs/rebuild-with-outdated-count.md", EXPECT_NE(get_rebuild_error(), "") << "no refusal",
                     "no refusal");
}

TEST_F(ExpansionTest, RebuildRefusesCopiesFromBeforeIt) {
  std::vector<SimulatedMedia::Snapshot> images;
  for (const Node* target : old_targets) images.push_back(target->drives.front().take_snapshot());
  const auto exchange_drives = [&] {
    stop_nodes(old_targets);
    for (size_t index = 0; index < images.size(); ++index) {
      SimulatedMedia& drive = old_targets[index]->drives.front();
      durability.replace_drive(drive,
                               [&] { drive.restore_snapshot(std::exchange(images[index], drive.take_snapshot())); });
    }
    lose_coordinator();
    start_nodes(old_targets);
  };
  append_chunks(3);
  stop_nodes(gateways);
  start_nodes(new_targets.first(1));
  exchange_drives();
  ASSERT_THAT(get_rebuild_error(), HasSubstr("(drive0 of target0, drive0 of target1, drive0 of target2)"));
  exchange_drives();
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, RemovedTargetsAreNotMissing) {
  start_nodes(new_targets);
  for (const Node* target : old_targets) remove_target(*target);
  // The drive of the first one still lists the other two.
  stop_nodes(old_targets.last(2));
  lose_coordinator();
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, RemovedTargetsThatStillRunAreNotCopies) {
  start_nodes(new_targets);
  for (const Node* target : old_targets) remove_target(*target);
  lose_coordinator();
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, RemovedTargetWithAnOldLogRejoinsOnlyWithAnEmptyDrive) {
  Node& target = *old_targets[0];
  start_nodes(new_targets);
  target.process.crash_process();
  remove_target(target);
  lose_coordinator();
  expect_complete_rebuild();
  start_nodes(old_targets);
  EXPECT_EQ(target.get_reported_state(target.drives.front()), pb::DRIVE_STATE_FOREIGN);
  destroy_target(target);
  start_nodes(old_targets);
  EXPECT_EQ(target.get_reported_state(target.drives.front()), pb::DRIVE_STATE_HEALTHY);
  expect_complete_trip();
}

TEST_F(ExpansionTest, RemovedTargetDoesNotCountForAMissingOne) {
  start_nodes(new_targets.first(1));
  remove_target(*new_targets[0]);
  stop_nodes(gateways);
  start_nodes(new_targets.last(1));
  stop_nodes(new_targets.last(1));
  lose_coordinator();
  options.target_count = 4;
  EXPECT_THAT(get_rebuild_error(), HasSubstr("target5"));
}

TEST_F(ExpansionTest, EmptyDrivesSupplyTheDomainOfTargetsWithoutReplicas) {
  stop_nodes(gateways);
  for (Node* target : new_targets) target->failure_domain = 3;
  start_nodes(new_targets);
  for (Node* target : new_targets) destroy_target(*target);
  lose_coordinator();
  start_nodes(new_targets);
  options.target_count = 6;
  options.declares_loss = true;
  ASSERT_THAT(expect_rebuild().incomplete_domains, SizeIs(1));
  start_nodes(gateways);
  expect_complete_trip();
}

TEST_F(ExpansionTest, TargetsThatJoinADegradedClusterAreComplete) {
  begin_next_term();
  stop_nodes(old_targets.first(1));
  start_nodes(new_targets);
  append_chunks(1);
  stop_nodes(gateways);
  lose_coordinator();
  start_nodes(old_targets);
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, UnmountedTargetsDoNotJoinARestoredEtcdAsNewOnes) {
  const SimulatedMedia::Snapshot empty_image = new_targets[0]->drives.front().take_snapshot();
  CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  start_nodes(new_targets);
  ASSERT_TRUE(append_to_new_targets());
  stop_nodes(cluster.get_nodes(Role::kTarget));
  for (Node* target : new_targets) {
    SimulatedMedia& drive = target->drives.front();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(empty_image); });
  }
  lose_coordinator(std::move(snapshot));
  start_nodes(new_targets);
  stop_nodes(gateways);
  start_nodes(old_targets);
  EXPECT_THAT(read_value(kHaltKey), HasSubstr("etcd was lost or restored"));
  options.halts_cluster = true;
  EXPECT_THAT(get_rebuild_error(), names_new_targets);
}

TEST_F(ExpansionTest, TargetThatARebuildLackedIsDeclaredLostByName) {
  start_nodes(new_targets);
  destroy_target(*old_targets[1]);
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  simulator.run_for(10s);
  const Result<void> declared = run_task(admin.declare_lost("target1"));
  EXPECT_TRUE(declared) << declared.error().message;
}

TEST_F(ExpansionTest, TargetThatRestartsBeforeJoiningIsComplete) {
  begin_next_term();
  stop_nodes(old_targets.first(1));
  // No target joins while the gateways are stopped.
  stop_nodes(gateways);
  simulator.run_for(5s);
  start_nodes(new_targets);
  stop_nodes(new_targets.first(1));
  start_nodes(new_targets);
  start_nodes(gateways);
  append_chunks(1);
  stop_nodes(gateways);
  lose_coordinator();
  start_nodes(old_targets);
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, TargetThatJoinsWhileItRestartsIsComplete) {
  begin_next_term();
  stop_nodes(old_targets.first(1));
  new_targets[0]->process.start_process();
  ASSERT_TRUE(simulator.run_until([&] { return read_list_record().list().target_ids_size() == 4; }, 10s));
  stop_nodes(new_targets);
  simulator.run_for(5s);
  ASSERT_THAT(read_list_record().joining_target_ids(), IsEmpty());
  start_nodes(new_targets.first(1));
  stop_nodes(gateways);
  lose_coordinator();
  start_nodes(old_targets);
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, TargetWithANewDriveIsCompleteOnceTheClusterIsHealthy) {
  start_nodes(new_targets);
  destroy_target(*new_targets[0]);
  simulator.run_for(5s);
  new_targets[0]->process.start_process();
  for (int count = 0; !run_task(admin.get_status()).value().problems().empty(); ++count) {
    ASSERT_LT(count, 6000);
    simulator.run_for(10ms);
  }
  lose_coordinator();
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, JoinedTargetsThatRestartUnmountedAreIncomplete) {
  const SimulatedMedia::Snapshot empty_image = new_targets[0]->drives.front().take_snapshot();
  begin_next_term();
  start_nodes(new_targets);
  ASSERT_TRUE(append_to_new_targets());
  stop_nodes(gateways);
  stop_nodes(new_targets);
  for (Node* target : new_targets) {
    SimulatedMedia& drive = target->drives.front();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(empty_image); });
  }
  start_nodes(new_targets);
  lose_coordinator();
  options.declares_loss = true;
  EXPECT_THAT(get_rebuild_error(), names_new_targets);
}

TEST_F(ExpansionTest, RemovalAppliesToAnAcceptedDriveThatMissedARebuild) {
  remove_target_after_a_rebuild();
  lose_coordinator();
  start_nodes(old_targets);
  ASSERT_THAT(get_rebuild_error(), HasSubstr("the drives have different histories"));
  options.accepts_old_drives = true;
  stop_nodes(new_targets.last(1));
  simulator.run_for(5s);
  ASSERT_THAT(get_rebuild_error(), HasSubstr("up to 1 failure domains (target5"));
  start_nodes(new_targets.last(1));
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, MistypedNamesAreNotMissing) {
  start_targets_with_mistyped_names();
  begin_next_term();
  stop_nodes(new_targets);
  stop_nodes(gateways);
  lose_coordinator();
  expect_complete_rebuild();
}

TEST_F(ExpansionTest, MistypedNamesAreRemovable) {
  start_targets_with_mistyped_names();
  remove_target(*new_targets[0]);
  stop_nodes(new_targets);
  for (const Node* target : new_targets.last(2)) remove_target(*target);
  EXPECT_THAT(run_task(admin.get_status()).value().problems(), IsEmpty());
}

TEST_F(ExpansionTest, UnmountedTargetsThatAwaitedInitAreIncompleteAfterARestore) {
  begin_next_term();
  CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  stop_nodes(gateways);
  stop_nodes(old_targets);
  lose_coordinator();
  start_nodes(new_targets);
  stop_nodes(cluster.get_nodes(Role::kController));
  cluster.get_coordinator_store().restore_snapshot(std::move(snapshot));
  simulator.run_for(5s);
  lose_coordinator();
  start_nodes(cluster.get_nodes(Role::kController));
  start_nodes(old_targets);
  EXPECT_THAT(get_rebuild_error(), names_new_targets);
}

using ExpansionKnownIssueTest = ExpansionTest;

TEST_F(ExpansionKnownIssueTest, DriveThatMissedTwoRebuildsMakesARemovedTargetMissing) {
  remove_target_after_a_rebuild();
  rebuild_with_declared_loss();
  lose_coordinator();
  start_nodes(old_targets);
  options.accepts_old_drives = true;
  EXPECT_KNOWN_ISSUE("bugs/old-drive-lists-removed-targets.md", EXPECT_EQ(get_rebuild_error(), ""), "(target3)");
}

// The last two targets first start after etcd was restored from a snapshot.
class SpareTargetTest : public ExpansionTest {
 protected:
  SpareTargetTest() : ExpansionTest(/*spare_count=*/2) {}

  // The restored etcd lists each of `spares` in a further version while only a target runs that missed the expansion.
  void expect_rebuild_after_reused_versions(Nodes spares) {
    stop_nodes(old_targets.first(1));
    CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
    // The new targets then share one version, however long each takes to mount.
    begin_next_term();
    stop_nodes(gateways);
    simulator.run_for(5s);
    start_nodes(new_targets);
    start_nodes(gateways);
    ASSERT_TRUE(append_to_new_targets());
    const uint64_t stored_version = read_list_version();
    stop_nodes(cluster.get_nodes(Role::kTarget));
    lose_coordinator(std::move(snapshot));
    start_nodes(old_targets.first(1));
    for (size_t index = 0; index < spares.size(); ++index) start_nodes(spares.subspan(index, 1));
    ASSERT_EQ(read_list_version(), stored_version + spares.size() - 1);
    stop_nodes(gateways);
    start_nodes(old_targets);
    ASSERT_THAT(read_value(kHaltKey), HasSubstr("etcd was lost or restored"));
    options.declares_loss = true;
    ASSERT_THAT(get_rebuild_error(), names_new_targets);
    lose_coordinator();
    ASSERT_THAT(get_rebuild_error(), names_new_targets);
    start_nodes(new_targets);
    expect_rebuild();
    start_nodes(gateways);
    expect_complete_trip();
  }

  uint64_t read_list_version() { return read_list_record().list().version(); }

  // Two of five targets are destroyed, and the empty drive of a spare one counts as a third failure domain.
  void run_refused_rebuild() {
    start_nodes(new_targets.first(2));
    append_chunks(1);
    stop_nodes(gateways);
    for (Node* target : new_targets.first(2)) destroy_target(*target);
    lose_coordinator(cluster.get_coordinator_store().get_snapshot());
    start_nodes(spare_targets.first(1));
    options.target_count = 5;
    options.halts_cluster = true;
    options.declares_loss = true;
    ASSERT_THAT(get_rebuild_error(), HasSubstr("missing in up to 3 failure domains"));
    stop_nodes(spare_targets);
    simulator.run_for(5s);
  }

  void expect_spare_to_join_after_rebuild() {
    ASSERT_THAT(expect_rebuild().incomplete_domains, SizeIs(2));
    expect_spare_to_join();
  }

  void expect_spare_to_join() {
    start_nodes(spare_targets.first(1));
    start_nodes(gateways);
    expect_complete_trip();
    stop_nodes(old_targets.first(1));
    append_chunks(1);
    EXPECT_GT(count_written_zones(*spare_targets[0]), 1);
  }

  const Nodes spare_targets = Nodes(cluster.get_nodes(Role::kTarget)).last(2);
};

TEST_F(SpareTargetTest, ListWithTheSameVersionHidesNoTarget) {
  expect_rebuild_after_reused_versions(spare_targets.first(1));
}

TEST_F(SpareTargetTest, ListWithAHigherVersionHidesNoTarget) { expect_rebuild_after_reused_versions(spare_targets); }

TEST_F(SpareTargetTest, RefusedRebuildSucceedsWithoutIt) {
  run_refused_rebuild();
  expect_spare_to_join_after_rebuild();
}

TEST_F(SpareTargetTest, RefusedRebuildSucceedsWithAnEmptyEtcd) {
  run_refused_rebuild();
  lose_coordinator();
  expect_spare_to_join_after_rebuild();
}

TEST_F(SpareTargetTest, RangesDoNotAwaitItAfterARebuildWithoutIt) {
  run_refused_rebuild();
  ASSERT_THAT(expect_rebuild().incomplete_domains, SizeIs(2));
  start_nodes(gateways);
  simulator.run_for(30s);
  ASSERT_THAT(run_task(admin.get_status()).value().SerializeAsString(),
              testing::Not(HasSubstr("a restored etcd lacks")));
  expect_complete_trip();
  expect_spare_to_join();
}

}  // namespace
}  // namespace zonestore::simulation
