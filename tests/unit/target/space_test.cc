#include <map>

#include "policy/zone_floors.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

class SpaceTest : public TargetFixture {
 public:
  // Returns the free zones left when the target first refuses a replica.
  uint32_t fill_target(uint32_t floor = 0, pb::ZoneClass zone_class = pb::ZONE_CLASS_CHECKPOINT) {
    pb::AllocateZoneRequest request;
    request.mutable_zone()->set_floor(floor);
    request.mutable_zone()->set_zone_class(zone_class);
    while (true) {
      const Result<pb::Replica> replica = allocate_replica(0, make_header(pb::SEGMENT_KIND_LOG), request);
      if (!replica) {
        EXPECT_THAT(replica, fails_with(ErrorCode::kNoSpace));
        EXPECT_EQ(replica.error().detail, get_drive_report(0).free_zone_count());
        return replica.error().detail;
      }
      EXPECT_THAT(append_records(*replica, {0}), is_successful());
    }
  }

  pb::Replica create_standby() {
    pb::AllocateZoneRequest request;
    request.set_is_standby(true);
    return allocate_replica(0, make_header(pb::SEGMENT_KIND_LOG), request).value();
  }

  Result<pb::ReserveZoneResponse> reserve_zone(const pb::Replica& replica, uint32_t floor) {
    pb::ReserveZoneRequest request;
    *request.mutable_replica() = replica;
    request.mutable_zone()->set_floor(floor);
    return call_target(0, kReserveZone, request);
  }
};

TEST_F(SpaceTest, ReplicaOccupiesAZoneFromItsReservationToItsReset) {
  const pb::Replica replica = create_replica(0);
  EXPECT_EQ(get_drive_report(0).free_zone_count(), 22);
  ASSERT_THAT(append_records(replica, {0}), is_successful());
  EXPECT_EQ(get_drive_report(0).free_zone_count(), 22);
  EXPECT_EQ(reset_replica(replica).value().space().free_zone_count(), 23);
  EXPECT_EQ(reset_replica(replica).value().space().free_zone_count(), 23);
  EXPECT_EQ(read_presences(replica, 1), "A");
}

TEST_F(SpaceTest, TooSmallTargetStartsOnlyIfItHasStoredSomething) {
  targets[0].reset();
  media[0].clear();
  geometry.zone_count = 8;
  media[0].emplace_back("drive", geometry, runtime.generate_random());
  launch_target(0);
  const Result<void> started = runtime.run_task(targets[0]->wait_until_ready());
  ASSERT_THAT(started, fails_with(ErrorCode::kInvalidArgument));
  EXPECT_THAT(started.error().message, testing::HasSubstr("zone_count=8 in all, but it needs at least 16"));
  media[0][0].force_zone_state(0, ZoneState::kFull);
  start_target(0);
}

TEST_F(SpaceTest, EachClassLeavesItsFloor) {
  EXPECT_EQ(fill_target(8, pb::ZONE_CLASS_DATA), 8);
  EXPECT_EQ(fill_target(3, pb::ZONE_CLASS_RECLAIM), 3);
  EXPECT_EQ(fill_target(0, pb::ZONE_CLASS_DATA), 1) << "The superblock needs the drive's last zone.";
  EXPECT_EQ(fill_target(), 0);
}

TEST_F(SpaceTest, ReservedZoneOutlastsAFullTarget) {
  const pb::Replica reserved = create_standby();
  ASSERT_THAT(reserve_zone(reserved, 22), is_successful());
  EXPECT_EQ(reserve_zone(reserved, 22).value().space().free_zone_count(), 22);
  ASSERT_EQ(fill_target(), 0);
  EXPECT_THAT(reserve_zone(reserved, 1), is_successful());
  EXPECT_THAT(append_records(reserved, {0}), is_successful());
}

TEST_F(SpaceTest, ReplyMarksADriveWithoutAZoneForData) {
  const pb::Replica replica = create_standby();
  EXPECT_EQ(reserve_zone(replica, 0).value().space().full_drive_mask(), 0);
  ASSERT_EQ(fill_target(0, pb::ZONE_CLASS_DATA), 1);
  EXPECT_EQ(reserve_zone(replica, 0).value().space().full_drive_mask(), get_drive_bit(replica.drive_id()));
}

TEST_F(SpaceTest, StandbyServesOnlyBarriers) {
  const pb::Replica standby = create_standby();
  EXPECT_EQ(get_drive_report(0).free_zone_count(), 23);
  EXPECT_THAT(append_records(standby, {0}), fails_with(ErrorCode::kInvalidArgument));
  ASSERT_EQ(fill_target(), 0);
  EXPECT_THAT(reserve_zone(standby, 0), fails_with(ErrorCode::kNoSpace));
  EXPECT_THAT(append_records(create_standby(), {}), is_successful());
}

TEST_F(SpaceTest, SealAndResetReturnAReservation) {
  pb::SealSegmentRequest seal;
  *seal.add_replicas() = create_replica(0);
  pb::Replica reset = create_replica(0);
  reset.clear_drive_id();  // The reply to its allocation was lost.
  ASSERT_EQ(get_drive_report(0).free_zone_count(), 21);
  ASSERT_THAT(call_target(0, kSealSegment, seal), is_successful());
  ASSERT_THAT(reset_replica(reset), is_successful());
  EXPECT_THAT(reserve_zone(seal.replicas(0), 0), fails_with(ErrorCode::kFenced));
  EXPECT_EQ(get_drive_report(0).free_zone_count(), 23);
}

TEST_F(SpaceTest, FullDriveServesAfterItsSuperblockZoneWasFinished) {
  const pb::Replica replica = create_replica(0, {0});
  ASSERT_EQ(fill_target(), 0);
  runtime.run_for(5s);
  media[0][0].force_zone_state(locate_zone({}).zone_id, ZoneState::kFull);
  start_target(0);
  start_target(0);
  EXPECT_EQ(read_presences(replica, 1), "P");
  ASSERT_THAT(reset_replica(replica), is_successful());
  runtime.run_for(5s);
  start_target(0);
  const pb::Replica checkpoint = allocate_replica(0, make_header(pb::SEGMENT_KIND_CHECKPOINT)).value();
  ASSERT_THAT(append_records(checkpoint, {0}), is_successful());
  EXPECT_EQ(read_presences(checkpoint, 1), "P");
}

TEST_F(SpaceTest, EvictsTheLeastRecentlyUsedReplicaWhenSlotsRunOut) {
  std::vector<pb::Replica> replicas;
  while (replicas.size() < 13) replicas.push_back(create_replica(0, {0}));
  ASSERT_THAT(append_records(replicas[0], {1}), is_successful());
  create_replica(0, {0});
  for (size_t index = 0; index < replicas.size(); ++index) {
    EXPECT_EQ(append_records(replicas[index], {}).has_value(), index != 1) << index;
  }
}

TEST_F(SpaceTest, SurvivorGetsASlotWhileLogsHoldAllOfThem) {
  for (int index = 0; index < 13; ++index) create_replica(0, {0});
  EXPECT_THAT(append_records(allocate_replica(0, make_header(pb::SEGMENT_KIND_SURVIVOR)).value(), {0}),
              is_successful());
}

TEST_F(SpaceTest, FinishesIdleWrittenZonesButKeepsStandbys) {
  const pb::Replica written = create_replica(0, {0});
  const pb::Replica standby = create_replica(0);
  runtime.run_for(config.idle_seal_timeout + 2s);
  EXPECT_EQ(media[0][0].get_zone_table().get_zone_info(locate_zone(written).zone_id).state, ZoneState::kFull);
  EXPECT_THAT(append_records(written, {1}), fails_with(ErrorCode::kFenced));
  EXPECT_THAT(append_records(standby, {0}), is_successful());
}

TEST_F(SpaceTest, SuperblockStaysInOneZone) {
  const ZoneId first_zone_id = locate_zone({}).zone_id;
  for (int index = 0; index < 200; ++index) start_target(0);
  EXPECT_NE(locate_zone({}).zone_id, first_zone_id);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
  EXPECT_EQ(get_drive_report(0).free_zone_count(), 23);
}

class MultipleDriveTest : public TargetFixture {
 public:
  MultipleDriveTest() { drive_count = 3; }

  std::map<uint64_t, int> count_allocations_by_drive() {
    std::map<uint64_t, int> counts;
    for (int index = 0; index < 12; ++index) ++counts[create_replica(0).drive_id()];
    return counts;
  }
};

TEST_F(MultipleDriveTest, SpreadsUnwrittenReplicasEvenly) {
  EXPECT_THAT(count_allocations_by_drive(), testing::Each(testing::Pair(testing::_, 4)));
}

TEST_F(MultipleDriveTest, AvoidsAStalledDriveUntilItResponds) {
  create_replica(0, {0});
  media[0][0].get_faults().is_paused = true;
  runtime.run_for(4s);
  EXPECT_FALSE(count_allocations_by_drive().contains(get_drive_report(0).drive_id()));
  runtime.run_for(config.drive_timeout);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_FAILED);
  media[0][0].get_faults().is_paused = false;
  runtime.run_for(1s);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
}

TEST_F(MultipleDriveTest, StartsWithoutItsFailedAndPausedDrives) {
  media[0][0].get_faults().is_failed = true;
  media[0][1].get_faults().is_paused = true;
  start_target(0);
  EXPECT_EQ(count_allocations_by_drive().size(), 1);
}

TEST_F(MultipleDriveTest, RefusesACopyOfAnotherDrive) {
  targets[0].reset();
  media[0][1].restore_snapshot(media[0][0].take_snapshot());
  start_target(0);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
  EXPECT_EQ(targets[0]->make_report().drives(1).state(), pb::DRIVE_STATE_FOREIGN);
}

}  // namespace
}  // namespace zonestore
