
#include "base/probe.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_fixture.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kGracePeriod = 20s;

// Every node loses power, and some targets of the trip's open log segment do not return as they were.
class AwaitedTargetTest : public ScenarioTest {
 protected:
  explicit AwaitedTargetTest(size_t target_count = 6, uint32_t cluster_version = kMaxClusterVersion)
      : ScenarioTest({.cluster_version = cluster_version,
                      .target_count = target_count,
                      .drive_count = 2,
                      .geometry{.zone_count = 32, .zone_capacity_bytes = 4 << 20},
                      .controller{.restart_grace_period = kGracePeriod}}) {
    append_chunks(1);
    targets = locate_trip();
    for (Node* target : targets) {
      for (SimulatedMedia& drive : target->drives) images.emplace(&drive, drive.take_snapshot());
    }
    append_chunks(10);
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  }

  void roll_back_target(size_t target_index) {
    for (SimulatedMedia& drive : targets[target_index]->drives)
      durability.replace_drive(drive, [&] { drive.restore_snapshot(images.at(&drive)); });
  }

  void start_nodes_except(std::initializer_list<Node*> absent_nodes) {
    for (Node& node : cluster.get_nodes()) {
      if (std::ranges::count(absent_nodes, &node) == 0) node.process.start_process();
    }
  }

  pb::ClusterStatus fetch_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  std::vector<std::string> list_remedies(std::string_view code) {
    std::vector<std::string> remedies;
    const pb::ClusterStatus status = fetch_status();
    for (const pb::ClusterStatus::Problem& problem : status.problems()) {
      if (problem.code() == code) remedies.push_back(problem.remedy());
    }
    return remedies;
  }

  void expect_wait_for(std::initializer_list<Node*> awaited_targets) {
    EXPECT_FALSE(run_task(client.get_object(trip, {}, {.timeout = 1s})).is_definite());
    EXPECT_EQ(fetch_status().health(), "unavailable");
    const std::vector<std::string> remedies = list_remedies("target_awaited");
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      const auto has_command = Contains(HasSubstr("zonestore declare-lost " + target->process.get_name()));
      EXPECT_EQ(testing::Matches(has_command)(remedies), std::ranges::count(awaited_targets, target) > 0)
          << target->process.get_name();
    }
  }

  Result<void> declare_lost(const Node& node, std::optional<uint64_t> drive_id = {}) {
    return run_task(cluster.get_admin_client().declare_lost(node.process.get_name(), drive_id));
  }

  std::vector<Node*> targets;
  std::map<const SimulatedMedia*, SimulatedMedia::Snapshot> images;
};

TEST_F(AwaitedTargetTest, OneRestartedReplicaNeverSufficesBecauseTimeHasPassed) {
  roll_back_target(0);
  start_nodes_except({targets[1], targets[2]});
  simulator.run_for(15 * kGracePeriod);
  expect_wait_for({targets[1], targets[2]});
  targets[1]->process.start_process();
  simulator.run_for(kGracePeriod);
  expect_wait_for({targets[2]});
  targets[2]->process.start_process();
  expect_complete_trip();
}

class UnreadableBlockTest : public AwaitedTargetTest {
 protected:
  // In the zone of the trip's open log segment, after its header.
  void add_unreadable_blocks(size_t target_index, uint64_t block_count) {
    for (SimulatedMedia& drive : targets[target_index]->drives) {
      const ZoneTable& table = drive.get_zone_table();
      for (ZoneId zone_id = 0; zone_id < table.get_geometry().zone_count; ++zone_id) {
        if (drive.read_durable_bytes(zone_id).size() < 10 * kChunkSize) continue;
        durability.declare_zone_damaged(drive, zone_id);
        for (uint64_t index = 0; index < block_count; ++index) {
          drive.get_faults().unreadable_offsets.emplace(
              zone_id, ((target_index + 2) * kChunkSize) + (index * table.get_geometry().block_size));
        }
      }
    }
  }
};

TEST_F(UnreadableBlockTest, OneBlockOnEachOfTwoReplicasIsNotAwaited) {
  add_unreadable_blocks(/*target_index=*/0, /*block_count=*/1);
  add_unreadable_blocks(/*target_index=*/1, /*block_count=*/1);
  start_nodes_except({});
  expect_complete_trip();
  append_chunks(1);
}

// Its log is shorter than the blocks that a scan may omit.
TEST_F(UnreadableBlockTest, ErrorsOfAllReadsHideNoRecordOfAShortLog) {
  start_nodes_except({});
  expect_complete_trip();
  put_object("short", 100);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  const auto set_read_failure_probability = [&](double probability) {
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      for (SimulatedMedia& drive : target->drives) drive.get_faults().read_failure_probability = probability;
    }
  };
  for (Node& node : cluster.get_nodes()) {
    if (node.role != Role::kGateway) node.process.start_process();
  }
  simulator.run_for(3s);
  set_read_failure_probability(1);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  simulator.run_for(2s);
  set_read_failure_probability(0);
  const auto read_object = [&] { return client.get_object({kMainBucket, "short"}); };
  EXPECT_EQ(run_task(retry_until_definite("read the object", 10s, read_object)).observation.bytes.size(), 100);
  expect_complete_trip();
}

TEST_F(UnreadableBlockTest, ReplicaWithManyIsNotAwaited) {
  add_unreadable_blocks(/*target_index=*/0, /*block_count=*/100);
  start_nodes_except({});
  expect_complete_trip();
  append_chunks(1);
}

TEST_F(AwaitedTargetTest, LateTargetIsAwaitedAfterARollbackAndAWipe) {
  roll_back_target(0);
  destroy_target(*targets[1]);
  start_nodes_except({targets[2]});
  simulator.run_for(kGracePeriod);
  run_task(declare_replaced_drives_lost(cluster.get_admin_client()));
  simulator.run_for(15 * kGracePeriod);
  expect_wait_for({targets[2]});
  targets[2]->process.start_process();
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, TwoRestartedReplicasNeverSufficeBecauseTimeHasPassed) {
  roll_back_target(0);
  roll_back_target(1);
  start_nodes_except({targets[2]});
  simulator.run_for(15 * kGracePeriod);
  expect_wait_for({targets[2]});
  targets[2]->process.start_process();
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, OneAbsentTargetIsAwaitedUntilItIsDeclaredLost) {
  roll_back_target(0);
  start_nodes_except({targets[2]});
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[2]});
  ASSERT_TRUE(declare_lost(*targets[2]));
  expect_complete_trip();

  const uint64_t previous_count = get_probe_counts().at("recovery.excused_replica_verified");
  targets[2]->process.start_process();
  simulator.run_for(5s);
  EXPECT_GT(get_probe_counts().at("recovery.excused_replica_verified"), previous_count);
  EXPECT_THAT(cluster.read_roots().at(0).excused_replicas(), IsEmpty());
}

TEST_F(AwaitedTargetTest, GracePeriodThatHasEndedDoesNotRestartAfterAPowerLoss) {
  start_nodes_except({targets[2], &get_gateway(/*is_owner=*/true), &get_gateway(/*is_owner=*/false)});
  simulator.run_for(2 * kGracePeriod);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  start_nodes_except({targets[2]});
  simulator.run_for(kGracePeriod / 2);
  EXPECT_THAT(list_remedies("target_lost"), testing::SizeIs(1));
  expect_wait_for({targets[2]});
  ASSERT_TRUE(declare_lost(*targets[2]));
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, DriveThatIsTooSlowToMountIsAwaited) {
  roll_back_target(0);
  roll_back_target(1);
  for (SimulatedMedia& drive : targets[2]->drives) drive.get_faults().is_paused = true;
  start_nodes_except({});
  simulator.run_for(4 * TargetConfig().drive_timeout);
  expect_wait_for({targets[2]});
  cluster.cut_power(*targets[2]);
  for (SimulatedMedia& drive : targets[2]->drives) drive.get_faults() = {};
  targets[2]->process.start_process();
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, DrivesOfOneTargetThatReturnErrorsAreNotAwaited) {
  roll_back_target(0);
  for (SimulatedMedia& drive : targets[2]->drives) drive.get_faults().is_failed = true;
  start_nodes_except({});
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, LostTargetThatHasReturnedGetsANewGracePeriod) {
  start_nodes_except({&get_gateway(/*is_owner=*/true), &get_gateway(/*is_owner=*/false)});
  simulator.run_for(5s);
  targets[2]->process.pause_process();
  simulator.run_for(2 * kGracePeriod);
  targets[2]->process.resume_process();
  simulator.run_for(2s);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  start_nodes_except({targets[2]});
  simulator.run_for(kGracePeriod - 2s);
  EXPECT_THAT(list_remedies("target_lost"), IsEmpty());
  expect_wait_for({targets[2]});
}

TEST_F(AwaitedTargetTest, RangeIsNotReassignedWhenItsWaitEnds) {
  start_nodes_except({targets[2]});
  simulator.run_for(kGracePeriod - 2s);
  const uint64_t epoch = cluster.read_roots().at(0).epoch();
  // The rest of the recovery spans several reports.
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    for (SimulatedMedia& drive : target->drives) drive.get_faults() = {.min_latency = 100ms, .max_latency = 100ms};
  }
  ASSERT_TRUE(declare_lost(*targets[2]));
  expect_complete_trip();
  EXPECT_EQ(cluster.read_roots().at(0).epoch(), epoch);
}

TEST_F(AwaitedTargetTest, DeclaringTargetsLostEndsTheWait) {
  destroy_target(*targets[1]);
  destroy_target(*targets[2]);
  start_nodes_except({targets[1], targets[2]});
  simulator.run_for(3 * kGracePeriod);
  ASSERT_TRUE(declare_lost(*targets[1]));
  // The declaration outlasts its controller.
  cluster.get_nodes(Role::kController)[0]->process.crash_process();
  cluster.get_nodes(Role::kController)[0]->process.start_process();
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[2]});
  ASSERT_TRUE(declare_lost(*targets[2]));
  expect_complete_trip();
  run_task(wait_for_redundancy(60s));
}

TEST_F(AwaitedTargetTest, DisksThatAreMountedLateAreAwaited) {
  roll_back_target(0);
  for (Node* target : {targets[1], targets[2]}) {
    for (SimulatedMedia& drive : target->drives) images.insert_or_assign(&drive, drive.take_snapshot());
    destroy_target(*target);
  }
  start_nodes_except({});
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[1], targets[2]});
  for (const size_t target_index : {1, 2}) {
    targets[target_index]->process.crash_process();
    roll_back_target(target_index);
    targets[target_index]->process.start_process();
  }
  expect_complete_trip();
}

// Until the upgrade from release 0.4.0 is finalized.
class AwaitedTargetKnownIssueTest : public AwaitedTargetTest {
 protected:
  AwaitedTargetKnownIssueTest()
      : AwaitedTargetTest(/*target_count=*/6, get_required_version(Feature::kCleanStops) - 1) {}

  void TearDown() override {
    EXPECT_KNOWN_ISSUE("bugs/one-replaced-drive-needs-operator.md", AwaitedTargetTest::TearDown(), "not linearizable");
  }
};

TEST_F(AwaitedTargetTest, DiskThatIsMountedLateIsAwaitedAfterTwoRollbacks) {
  roll_back_target(0);
  roll_back_target(1);
  for (SimulatedMedia& drive : targets[2]->drives) images.insert_or_assign(&drive, drive.take_snapshot());
  destroy_target(*targets[2]);
  start_nodes_except({});
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[2]});
  targets[2]->process.crash_process();
  roll_back_target(2);
  targets[2]->process.start_process();
  expect_complete_trip();
}

TEST_F(AwaitedTargetKnownIssueTest, TwoRollbacksAndALateMountLoseWrites) {
  roll_back_target(0);
  roll_back_target(1);
  for (SimulatedMedia& drive : targets[2]->drives) images.insert_or_assign(&drive, drive.take_snapshot());
  destroy_target(*targets[2]);
  start_nodes_except({});
  EXPECT_KNOWN_ISSUE("bugs/one-replaced-drive-needs-operator.md", expect_complete_trip(), "trip_size");
  targets[2]->process.crash_process();
  roll_back_target(2);
  targets[2]->process.start_process();
  simulator.run_for(5s);
  EXPECT_THAT(list_remedies("writes_discarded"), testing::SizeIs(1));
}

TEST_F(AwaitedTargetTest, DisksThatWereSwappedWithForeignOnesAreAwaited) {
  roll_back_target(0);
  roll_back_target(1);
  for (SimulatedMedia& drive : targets[2]->drives) {
    images.insert_or_assign(&drive, drive.take_snapshot());
    durability.replace_drive(drive, [&] { drive.restore_snapshot(targets[0]->drives.front().take_snapshot()); });
  }
  start_nodes_except({});
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[2]});
  targets[2]->process.crash_process();
  roll_back_target(2);
  targets[2]->process.start_process();
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, ReplacedDrivesAreAwaitedUntilTheyAreDeclaredLost) {
  destroy_target(*targets[1]);
  destroy_target(*targets[2]);
  start_nodes_except({});
  simulator.run_for(5s);
  expect_wait_for({targets[1], targets[2]});
  run_task(declare_replaced_drives_lost(cluster.get_admin_client()));
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, TwoReplacedDrivesAreKnownToNeedAnOperator) {
  destroy_target(*targets[1]);
  destroy_target(*targets[2]);
  start_nodes_except({});
  simulator.run_for(10s);
  EXPECT_KNOWN_ISSUE("bugs/late-mount-excuses-a-replica.md", EXPECT_THAT(list_remedies("target_awaited"), IsEmpty()),
                     "zonestore declare-lost");
}

TEST_F(AwaitedTargetTest, DrivesThatFailAtStartAreAwaitedUntilTheyAreReseated) {
  roll_back_target(0);
  for (Node* target : {targets[1], targets[2]}) {
    for (SimulatedMedia& drive : target->drives) drive.get_faults().is_failed = true;
  }
  start_nodes_except({});
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[1], targets[2]});
  cluster.cut_power(*targets[1]);
  for (SimulatedMedia& drive : targets[1]->drives) drive.get_faults() = {};
  targets[1]->process.start_process();
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, DetachedDriveIsAwaitedUntilItIsDeclaredLost) {
  targets[1]->attached_drive_count = 1;
  start_nodes_except({});
  simulator.run_for(3 * kGracePeriod);
  expect_wait_for({targets[1]});
  const std::string remedy = list_remedies("target_awaited").at(0);
  const uint64_t drive_id = std::stoull(remedy.substr(remedy.rfind(' ')), nullptr, 16);
  ASSERT_TRUE(declare_lost(*targets[1], drive_id));
  expect_complete_trip();
}

TEST_F(AwaitedTargetTest, DeclarationIsRefusedWhileServingAndEndsWithTheReturn) {
  start_nodes_except({targets[1]});
  simulator.run_for(3s);
  EXPECT_TRUE(has_error(declare_lost(*targets[0]), ErrorCode::kInvalidArgument));
  const uint64_t drive_id = targets[0]->target->make_report().drives(0).drive_id();
  EXPECT_TRUE(has_error(declare_lost(*targets[0], drive_id), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(declare_lost(get_gateway(/*is_owner=*/true)), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(declare_lost(*targets[1]));
  expect_complete_trip();

  targets[1]->process.start_process();
  simulator.run_for(30s);
  EXPECT_EQ(fetch_status().health(), "ok");
}

TEST_F(AwaitedTargetTest, MistakenDeclarationIsReportedAndItsRecordsAreKept) {
  roll_back_target(0);
  start_nodes_except({targets[1], targets[2]});
  simulator.run_for(5s);
  ASSERT_TRUE(declare_lost(*targets[1]));
  ASSERT_TRUE(declare_lost(*targets[2]));
  simulator.run_for(30s);
  start_nodes_except({});
  // The durability checker reports any reset of the acknowledged chunks.
  simulator.run_for(2min);
  EXPECT_EQ(fetch_status().health(), "degraded");
  EXPECT_THAT(list_remedies("writes_discarded"), testing::SizeIs(2));
  ASSERT_EQ(simulator.get_violation(), std::nullopt);

  for (Node* target : {targets[1], targets[2]}) {
    for (SimulatedMedia& drive : target->drives) drive.set_reset_observer([](ZoneId) {});
    cluster.request_drain(*target, true);
  }
  simulator.run_for(5s);
  EXPECT_THAT(list_remedies("writes_discarded"), IsEmpty());
}

class DiscardedWritesTest : public AwaitedTargetTest {
 protected:
  DiscardedWritesTest() : AwaitedTargetTest(/*target_count=*/3) {}
};

TEST_F(DiscardedWritesTest, RemedyWorksWithThreeTargets) {
  roll_back_target(0);
  roll_back_target(1);
  Node& target = *targets[2];
  start_nodes_except({&target});
  simulator.run_for(5s);
  ASSERT_TRUE(declare_lost(target));
  simulator.run_for(30s);
  // The recovery needs a third failure domain, which the target supplies while its disks are not mounted.
  std::vector<SimulatedMedia::Snapshot> originals;
  for (SimulatedMedia& drive : target.drives) originals.push_back(drive.take_snapshot());
  destroy_target(target);
  target.process.start_process();
  simulator.run_for(30s);
  target.process.crash_process();
  for (size_t index = 0; index < originals.size(); ++index) {
    SimulatedMedia& drive = target.drives[index];
    durability.replace_drive(drive, [&] { drive.restore_snapshot(originals[index]); });
    drive.set_reset_observer([](ZoneId) {});
  }
  target.process.start_process();
  simulator.run_for(30s);
  ASSERT_THAT(list_remedies("writes_discarded"), testing::SizeIs(1));

  AdminClient& admin = cluster.get_admin_client();
  const Result<void> drained = run_task(admin.drain_node(target.process.get_name()));
  ASSERT_TRUE(drained) << drained.error().message;
  simulator.run_for(3s);
  EXPECT_THAT(list_remedies("writes_discarded"), IsEmpty());
  ASSERT_TRUE(run_task(admin.undrain_node(target.process.get_name())));
  put_object("new", 1);
  simulator.run_for(60s);
  EXPECT_EQ(fetch_status().health(), "ok");
  EXPECT_TRUE(has_error(run_task(admin.drain_node(target.process.get_name())), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace zonestore::simulation
