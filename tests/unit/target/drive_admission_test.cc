#include "cluster/coordinator_keys.h"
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

  // The new etcd has the records of three other targets, and `keys`.
  void replace_coordinator(std::vector<std::string> keys) {
    restore_coordinator({});
    for (const char* name : {"a", "b", "c"}) keys.push_back(std::string(kDriveGenerationsKeyPrefix) + name);
    pb::DriveGenerations record;
    record.set_generation(1);
    for (const std::string& key : keys)
      ASSERT_TRUE(runtime.run_task(coordinator.compare_and_swap(key, 0, record.SerializeAsString())));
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

  controller.reset();
  RpcDispatcher mock_controller(network.get_transport("controller"));
  mock_controller.register_handler(kHeartbeat, [&](pb::HeartbeatRequest) -> Task<Result<pb::HeartbeatResponse>> {
    co_await runtime.sleep_for(100ms);
    pb::HeartbeatResponse response;
    response.set_term(100);
    response.mutable_directives()->add_released_drive_ids(replica.drive_id());
    co_return response;
  });
  runtime.run_for(10s);
  EXPECT_EQ(locate_zone(replica).media, nullptr);
  const pb::Replica new_replica = create_replica(0, {0});
  EXPECT_NE(new_replica.drive_id(), replica.drive_id());
  expect_unknown(replica);
}

TEST_F(DriveAdmissionTest, RefusesADriveOfAnotherTarget) {
  runtime.run_for(5s);
  expect_refused_as_foreign(media[1][0].take_snapshot());
}

TEST_F(DriveAdmissionTest, RefusesADriveOfAnotherCluster) {
  runtime.run_for(5s);
  const auto snapshot = media[0][0].take_snapshot();
  restore_coordinator({});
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
  restore_coordinator({});
  expect_halted_but_readable(replica);
  coordinator.get_state().entries.erase(kHaltKey);
  runtime.run_for(30s);
  EXPECT_THAT(reset_replica(replica), is_successful());
}

TEST_F(DriveAdmissionTest, HaltsIfEtcdWasLostAndEmptyTargetsStartedFirst) {
  const pb::Replica replica = create_replica(0, {0});
  replace_coordinator({});
  expect_halted_but_readable(replica);
}

TEST_F(DriveAdmissionTest, NewTargetDoesNotHaltAClusterWithBuckets) {
  const auto snapshot = media[0][0].take_snapshot();
  replace_coordinator({kCatalogRevisionKey});
  expect_refused_as_foreign(snapshot);
}

}  // namespace
}  // namespace zonestore
