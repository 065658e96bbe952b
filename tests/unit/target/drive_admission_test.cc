#include "cluster/coordinator_keys.h"
#include "controller/cluster_creation.h"
#include "protocol/controller_methods.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

class DriveAdmissionTest : public TargetFixture {
 public:
  void restart_from_snapshot(const SimulatedMedia::Snapshot& snapshot) {
    targets[0].reset();
    media[0][0].restore_snapshot(snapshot);
    start_target(0);
  }

  void restore_coordinator(const CoordinatorState& state) {
    for (auto& target : targets) target.reset();
    coordinator.get_state() = state;
    start_controller();
  }

  void create_other_cluster() {
    restore_coordinator({});
    ASSERT_THAT(runtime.run_task(create_cluster(runtime, coordinator)), is_successful());
  }

  // Replaces the controller for 10 s.
  void send_directives(const pb::Directives& directives) {
    controller.reset();
    RpcDispatcher mock_controller(network.get_transport("controller"));
    mock_controller.register_handler(kHeartbeat, [&](pb::HeartbeatRequest) -> Task<Result<pb::HeartbeatResponse>> {
      co_await runtime.sleep_for(100ms);
      pb::HeartbeatResponse response;
      response.set_term(100);
      *response.mutable_directives() = directives;
      co_return response;
    });
    runtime.run_for(10s);
  }

  void expect_unknown(const pb::Replica& replica) {
    EXPECT_THAT(seal_replica(replica), fails_with(ErrorCode::kUnavailable));
    EXPECT_EQ(read_presences(replica, 1), "U");
  }

  void expect_refused_as_foreign(const SimulatedMedia::Snapshot& snapshot) {
    restart_from_snapshot(snapshot);
    runtime.run_for(1min);
    EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_FOREIGN);
    EXPECT_THAT(allocate_replica(0, make_header()), fails_with(ErrorCode::kUnavailable));
    EXPECT_EQ(media[0][0].take_snapshot().completed_sequence, snapshot.completed_sequence);
    EXPECT_EQ(coordinator.get_entry(kHaltKey).revision, 0);
  }

  void expect_halted_but_readable(const pb::Replica& replica) {
    for (int restart = 0; restart < 2; ++restart) {
      start_target(0);
      EXPECT_THAT(coordinator.get_entry(kHaltKey).value, testing::HasSubstr("etcd was lost or restored"));
      EXPECT_THAT(reset_replica(replica), fails_with(ErrorCode::kUnavailable));
      EXPECT_EQ(read_presences(replica, 1), "P");
      runtime.run_for(1s);
      EXPECT_EQ(report_zones(0).entries_size(), 1);
    }
  }
};

TEST_F(DriveAdmissionTest, WipedDriveGetsANewIdentity) {
  const pb::Replica replica = create_replica(0, {0});
  targets[0].reset();
  media[0][0].wipe_content();
  start_target(0);
  expect_unknown(replica);
  EXPECT_NE(create_replica(0, {0}).drive_id(), replica.drive_id());
}

TEST_F(DriveAdmissionTest, DriveFromAnEarlierBootIsStale) {
  const auto snapshot = media[0][0].take_snapshot();
  start_target(0);
  const pb::Replica replica = create_replica(0, {0});
  restore_coordinator(coordinator.get_state());  // The new controller has no report of this boot.
  restart_from_snapshot(snapshot);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_STALE);
  expect_unknown(replica);
}

TEST_F(DriveAdmissionTest, DriveBehindItsReportedWriteCountStaysStale) {
  const auto snapshot = media[0][0].take_snapshot();
  const pb::Replica replica = create_replica(0, {0});
  runtime.run_for(5s);
  restart_from_snapshot(snapshot);
  expect_unknown(replica);
  restore_coordinator(coordinator.get_state());
  start_target(0);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_STALE);
}

TEST_F(DriveAdmissionTest, StaleDriveIsErasedOnlyAfterTheControllerReleasesIt) {
  const pb::Replica replica = create_replica(0, {0});
  const auto snapshot = media[0][0].take_snapshot();
  start_target(0);
  restart_from_snapshot(snapshot);
  runtime.run_for(1min);
  ASSERT_NE(locate_zone(replica).media, nullptr);

  pb::Directives directives;
  directives.add_released_drive_ids(replica.drive_id());
  send_directives(directives);
  EXPECT_EQ(locate_zone(replica).media, nullptr);
  const pb::Replica new_replica = create_replica(0, {0});
  EXPECT_NE(new_replica.drive_id(), replica.drive_id());
  expect_unknown(replica);
}

TEST_F(DriveAdmissionTest, ReadmittedDriveProvesNothingByWhatItLacks) {
  const pb::Replica finished = create_replica(0, {0});
  ASSERT_THAT(seal_replica(finished), is_successful());
  const pb::Replica extended = create_replica(0, {0});
  runtime.run_for(1s);
  const auto snapshot = media[0][0].take_snapshot();
  ASSERT_THAT(runtime.run_task(start_append(extended, {1})), is_successful());
  const pb::Replica missing = create_replica(0, {0});
  start_target(0);
  restart_from_snapshot(snapshot);
  pb::Directives directives;
  directives.add_readmitted_drive_ids(finished.drive_id());
  send_directives(directives);

  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    ASSERT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
    EXPECT_EQ(read_presences(finished, 1), "P");
    EXPECT_FALSE(seal_replica(finished).value().damaged());
    EXPECT_EQ(read_presences(extended, 1), "P");
    EXPECT_TRUE(seal_replica(extended).value().damaged());
    EXPECT_EQ(read_presences(missing, 1), "U");
    EXPECT_TRUE(seal_replica(missing).value().damaged());
    restore_coordinator(coordinator.get_state());
    start_target(0);
  }
}

// Callers interpret kNotImplemented as version 0.2.0.
TEST_F(DriveAdmissionTest, RegisteringTargetIsUnavailable) {
  controller.reset();
  launch_target(0);
  runtime.run_for(1s);
  EXPECT_THAT(call_target(0, kDescribeDrives, {}), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(call_target(0, kStoreTargetList, {}), fails_with(ErrorCode::kUnavailable));
}

TEST_F(DriveAdmissionTest, RefusesADriveOfAnotherTarget) {
  runtime.run_for(5s);
  expect_refused_as_foreign(media[1][0].take_snapshot());
}

TEST_F(DriveAdmissionTest, RefusesADriveOfAnotherCluster) {
  runtime.run_for(5s);
  const auto snapshot = media[0][0].take_snapshot();
  create_other_cluster();
  media[0][0].wipe_content();
  start_target(0);
  expect_refused_as_foreign(snapshot);
}

TEST_F(DriveAdmissionTest, RefusesADriveWithUnknownData) {
  SimulatedMedia other("other", geometry, 1);
  const auto drive = other.open_drive(runtime);
  for (const ZoneId zone_id : {0, 1}) {
    ASSERT_TRUE(runtime.run_task(drive->append_to_zone(zone_id, Buffer::copy_from(std::string(512, 'x')))));
  }
  expect_refused_as_foreign(other.take_snapshot());
}

TEST_F(DriveAdmissionTest, HaltsIfEtcdWasRestored) {
  const CoordinatorState snapshot = coordinator.get_state();
  start_target(0);
  const pb::Replica replica = create_replica(0, {0});
  restore_coordinator(snapshot);
  expect_halted_but_readable(replica);
}

TEST_F(DriveAdmissionTest, HaltsIfEtcdWasLostUntilTheHaltKeyIsDeleted) {
  const pb::Replica replica = create_replica(0, {0});
  const std::string cluster_record = coordinator.get_entry(kClusterKey).value;
  restore_coordinator({});
  const auto snapshot = media[0][0].take_snapshot();
  start_target(0);
  runtime.run_for(1min);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_WAITING);
  EXPECT_EQ(media[0][0].take_snapshot().completed_sequence, snapshot.completed_sequence);

  ASSERT_THAT(runtime.run_task(coordinator.compare_and_swap(kClusterKey, 0, cluster_record)), is_successful());
  expect_halted_but_readable(replica);
  coordinator.get_state().entries.erase(kHaltKey);
  runtime.run_for(30s);
  EXPECT_THAT(reset_replica(replica), is_successful());
}

TEST_F(DriveAdmissionTest, HaltsIfEtcdWasLostAndEmptyTargetsStartedFirst) {
  restore_coordinator({});
  for (const size_t index : {1, 2}) {
    media.at(index)[0].wipe_content();
    start_target(index);
  }
  runtime.run_for(5s);
  start_target(0);
  EXPECT_THAT(coordinator.get_entry(kHaltKey).value, testing::HasSubstr("etcd was lost or restored"));
  EXPECT_THAT(runtime.run_task(create_cluster(runtime, coordinator)), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_EQ(coordinator.get_entry(kClusterKey).revision, 0);
}

TEST_F(DriveAdmissionTest, EmptyDriveIsFormattedOnlyOnceTheClusterIsCreated) {
  restore_coordinator({});
  media[0][0].wipe_content();
  start_target(0);
  runtime.run_for(1min);
  EXPECT_EQ(media[0][0].get_zone_table().get_zone_info(0).state, ZoneState::kEmpty);
  ASSERT_THAT(runtime.run_task(create_cluster(runtime, coordinator)), is_successful());
  runtime.run_for(10s);
  EXPECT_THAT(allocate_replica(0, make_header()), is_successful());
  EXPECT_THAT(runtime.run_task(create_cluster(runtime, coordinator)), fails_with(ErrorCode::kAlreadyExists));
}

TEST_F(DriveAdmissionTest, VisitToAnotherClusterChangesNeitherClusterNorDrive) {
  const pb::Replica replica = create_replica(0, {0});
  const CoordinatorState own_state = coordinator.get_state();
  create_other_cluster();
  expect_refused_as_foreign(media[0][0].take_snapshot());
  restore_coordinator(own_state);
  start_target(0);
  EXPECT_EQ(coordinator.get_entry(kHaltKey).revision, 0);
  EXPECT_EQ(read_presences(replica, 1), "P");
}

TEST_F(DriveAdmissionTest, ListedDriveWithATemporaryClusterIdGetsTheRealOne) {
  const pb::Replica replica = create_replica(0, {0});
  pb::ClusterRecord cluster;
  cluster.set_cluster_id(7);
  CoordinatorState state = coordinator.get_state();
  state.entries[kClusterKey].value = cluster.SerializeAsString();
  restore_coordinator(state);
  start_target(0);
  EXPECT_EQ(read_presences(replica, 1), "P");

  restore_coordinator({});
  start_target(0);
  EXPECT_EQ(call_target(0, kDescribeDrives, {}).value().drives(0).cluster_id(), 7);
}

TEST_F(DriveAdmissionTest, OneZoneOfAnotherDriveCostsOnlyThatZone) {
  const pb::Replica kept = create_replica(0, {0});
  const pb::Replica overwritten = create_replica(0, {0, 1});
  const ZoneId zone_id = locate_zone(overwritten).zone_id;
  const ZoneLocation foreign_zone = locate_zone(create_replica(1, {0, 1}));
  auto snapshot = media[0][0].take_snapshot();
  snapshot.zones[zone_id].writes = foreign_zone.media->get_state().zones[foreign_zone.zone_id].writes;
  for (SimulatedMedia::Write& write : snapshot.zones[zone_id].writes) write.sequence = snapshot.flushed_sequence;
  restart_from_snapshot(snapshot);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
  EXPECT_EQ(read_presences(kept, 1), "P");
  EXPECT_EQ(read_presences(overwritten, 1), "U");
}

}  // namespace
}  // namespace zonestore
