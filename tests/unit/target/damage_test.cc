#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

using DamageTest = TargetFixture;

TEST_F(DamageTest, ScanReportsAMissingDurableRecordAsDamage) {
  const pb::Replica replica = create_replica(0, {0, 1, 2});
  corrupt_payload(replica, 1);
  for (int restart = 0; restart < 2; ++restart) {
    start_target(0);
    runtime.run_for(1s);
    EXPECT_TRUE(seal_replica(replica).value().damaged());
    EXPECT_TRUE(report_zones(0).entries(0).damaged());
    EXPECT_EQ(read_presences(replica, 3), "PUP");
  }
}

TEST_F(DamageTest, ScanReportsAnUnreadableLastRecordAsATornTail) {
  const pb::Replica replica = create_replica(0, {0, 1});
  corrupt_payload(replica, 1);
  start_target(0);
  EXPECT_TRUE(seal_replica(replica).value().torn_tail());
  EXPECT_FALSE(seal_replica(replica).value().damaged());
  EXPECT_EQ(read_presences(replica, 2), "PU");
}

TEST_F(DamageTest, GapIsReportedOnceARollbackMayHaveCausedIt) {
  const pb::Replica replica = create_replica(0, {0, 2});
  EXPECT_FALSE(seal_replica(replica).value().damaged());
  EXPECT_FALSE(report_zones(0).entries(0).damaged());
  start_target(0);
  EXPECT_FALSE(seal_replica(replica).value().damaged());
  EXPECT_TRUE(report_zones(0).entries(0).damaged());
}

TEST_F(DamageTest, ReplicaWithALostHeaderIsNeverReportedEmpty) {
  const pb::Replica replica = create_replica(0, {0});
  const pb::Replica standby = create_replica(0);
  ASSERT_TRUE(media[0][0].corrupt_byte(locate_zone(replica).zone_id, 30));
  for (int restart = 0; restart < 2; ++restart) {
    start_target(0);
    EXPECT_TRUE(seal_replica(replica).value().damaged());
    EXPECT_FALSE(seal_replica(standby).value().damaged());
    EXPECT_EQ(read_presences(replica, 1), "U");
    EXPECT_EQ(get_drive_report(0).free_zone_count(), 23);
  }
}

TEST_F(DamageTest, DestroyedFullZoneMakesMissingReplicasTorn) {
  const pb::Replica replica = create_replica(0, {0});
  ASSERT_THAT(seal_replica(replica), is_successful());
  runtime.run_for(1s);
  const ZoneId zone_id = locate_zone(replica).zone_id;
  uint64_t offset = 0;
  while (media[0][0].corrupt_byte(zone_id, offset)) offset += geometry.block_size;
  start_target(0);
  EXPECT_TRUE(seal_replica(replica).value().torn_tail());
  EXPECT_EQ(read_presences(replica, 1), "U");
}

TEST_F(DamageTest, DamageFoundByAReadStartsAScrubPass) {
  const std::array replicas{create_replica(0, {0}), create_replica(0, {0})};
  runtime.run_for(10s);
  ASSERT_TRUE(media[0][0].corrupt_byte(locate_zone(replicas[0]).zone_id, geometry.block_size));
  corrupt_payload(replicas[1], 0);
  EXPECT_EQ(read_presences(replicas[0], 1), "U");
  runtime.run_for(1s);
  EXPECT_TRUE(report_zones(0).entries(0).damaged() && report_zones(0).entries(1).damaged());
}

TEST_F(DamageTest, OfflineZoneMakesOnlyEarlierMissingReplicasUnknown) {
  const pb::Replica replica = create_replica(0, {0});
  media[0][0].force_zone_state(locate_zone(replica).zone_id, ZoneState::kOffline);
  EXPECT_TRUE(report_zones(0).entries(0).damaged());
  start_target(0);
  const pb::Replica later_standby = create_replica(0);
  start_target(0);
  EXPECT_TRUE(seal_replica(replica).value().damaged());
  EXPECT_FALSE(seal_replica(later_standby).value().damaged());
  EXPECT_EQ(get_drive_report(0).total_zone_count(), 23);
}

TEST_F(DamageTest, ReportedOfflineZoneMakesOnlyItsOwnReplicaUnknown) {
  const pb::Replica replica = create_replica(0, {0});
  runtime.run_for(10s);  // The first scrub pass ends.
  media[0][0].force_zone_state(locate_zone(replica).zone_id, ZoneState::kOffline);
  EXPECT_TRUE(report_zones(0).entries(0).damaged());
  const pb::Replica standby = create_replica(0);
  runtime.run_for(1s);
  for (int restart = 0; restart < 2; ++restart) {
    start_target(0);
    EXPECT_TRUE(seal_replica(replica).value().damaged());
    EXPECT_EQ(read_presences(replica, 1), "U");
    EXPECT_FALSE(seal_replica(standby).value().damaged());
    EXPECT_EQ(get_drive_report(0).total_zone_count(), 23);
  }
}

TEST_F(DamageTest, ResetReplicaInAnOfflineZoneIsAbsent) {
  const pb::Replica replica = create_replica(0, {0});
  media[0][0].force_zone_state(locate_zone(replica).zone_id, ZoneState::kOffline);
  EXPECT_TRUE(report_zones(0).entries(0).damaged());
  runtime.run_for(2s);
  ASSERT_THAT(reset_replica(replica), is_successful());
  runtime.run_for(2s);
  start_target(0);
  EXPECT_EQ(read_presences(replica, 1), "A");
}

TEST_F(DamageTest, ZoneThatGoesOfflineDuringTheMountDoesNotFailTheDrive) {
  create_replica(0, {0});
  const ZoneId zone_id = locate_zone({}).zone_id;
  targets[0].reset();
  const SimulatedMedia::Snapshot image = media[0][0].take_snapshot();
  media[0][0].get_faults().min_latency = media[0][0].get_faults().max_latency = 100ms;
  for (Duration delay = 50ms; delay < 1s; delay += 100ms) {
    launch_target(0);
    runtime.run_for(delay);
    media[0][0].force_zone_state(zone_id, ZoneState::kOffline);
    runtime.run_for(5s);
    EXPECT_NE(get_drive_report(0).state(), pb::DRIVE_STATE_FAILED) << "delay_ms=" << delay / 1ms;
    targets[0].reset();
    media[0][0].restore_snapshot(image);
  }
}

TEST_F(DamageTest, ResetReplicaInAReadOnlyZoneDoesNotReturn) {
  const pb::Replica replica = create_replica(0, {0});
  media[0][0].force_zone_state(locate_zone(replica).zone_id, ZoneState::kReadOnly);
  start_target(0);
  EXPECT_EQ(read_presences(replica, 1), "P");
  ASSERT_THAT(reset_replica(replica), is_successful());
  runtime.run_for(2s);
  start_target(0);
  EXPECT_EQ(read_presences(replica, 1), "A");
}

TEST_F(DamageTest, DriveSurvivesDamageToAnyBlockOfItsSuperblockZone) {
  const pb::Replica replica = create_replica(0, {0});
  for (uint64_t distance = 1; distance <= 12; ++distance) {
    runtime.run_for(3s);
    const ZoneId zone_id = locate_zone({}).zone_id;
    const uint64_t end = media[0][0].get_zone_table().get_written_bytes(zone_id);
    ASSERT_TRUE(media[0][0].corrupt_byte(zone_id, distance % 4 == 0 ? 0 : end - (distance % 4 * geometry.block_size)));
    start_target(0);
    EXPECT_EQ(read_presences(replica, 2), "PA");
  }
}

TEST_F(DamageTest, VerifyRecordMarksOnlyRealDamage) {
  pb::VerifyRecordRequest request;
  *request.mutable_replica() = create_replica(0, {0, 1});
  corrupt_payload(request.replica(), 1);
  for (const uint32_t record_number : {0, 7, 1}) {
    request.set_record_number(record_number);
    ASSERT_THAT(call_target(0, kVerifyRecord, request), is_successful());
    EXPECT_EQ(report_zones(0).entries(0).damaged(), record_number == 1);
  }
}

TEST_F(DamageTest, ReportedDamageSurvivesRestartsUntilTheReplicaIsReset) {
  pb::VerifyRecordRequest request;
  *request.mutable_replica() = create_replica(0, {0});
  ASSERT_THAT(seal_replica(request.replica()), is_successful());
  runtime.run_for(1s);
  corrupt_payload(request.replica(), 0);
  ASSERT_THAT(call_target(0, kVerifyRecord, request), is_successful());
  runtime.run_for(config.superblock_interval / 10);
  for (int restart = 0; restart < 2; ++restart) {
    start_target(0);
    runtime.run_for(1500ms);  // The first scrub pass has not begun.
    EXPECT_TRUE(report_zones(0).entries(0).damaged());
  }

  // The next replica takes the same zone.
  ASSERT_THAT(reset_replica(request.replica()), is_successful());
  create_replica(0, {0});
  start_target(0);
  runtime.run_for(1s);
  EXPECT_FALSE(report_zones(0).entries(0).damaged());
}

TEST_F(DamageTest, ScrubberFindsDamageInPayloadsHeadersAndFooters) {
  std::vector<pb::Replica> replicas;
  while (replicas.size() < 4)
    ASSERT_THAT(seal_replica(replicas.emplace_back(create_replica(0, {0, 1}))), is_successful());
  runtime.run_for(5s);
  corrupt_payload(replicas[1], 1);
  ASSERT_TRUE(media[0][0].corrupt_byte(locate_zone(replicas[2]).zone_id, 0));
  const ZoneId zone_id = locate_zone(replicas[3]).zone_id;
  ASSERT_TRUE(media[0][0].corrupt_byte(zone_id, media[0][0].get_zone_table().get_written_bytes(zone_id) - 512));
  runtime.run_for(config.scrub_interval);
  const pb::ReportZonesResponse report = report_zones(0);
  ASSERT_EQ(report.entries_size(), 4);
  for (const auto& entry : report.entries()) {
    EXPECT_EQ(entry.damaged(), entry.replica().replica_id() != replicas[0].replica_id());
  }
  EXPECT_EQ(read_presences(replicas[3], 2), "PP");
}

TEST_F(DamageTest, ScrubberFindsTheHeaderOfAnotherZone) {
  const pb::Replica replica = create_replica(0, {0, 1});
  const pb::Replica other_replica = create_replica(0, {0});
  ASSERT_THAT(seal_replica(replica), is_successful());
  runtime.run_for(5s);
  SimulatedMedia::Snapshot image = media[0][0].take_snapshot();
  image.zones.at(locate_zone(replica).zone_id).writes.front().data =
      image.zones.at(locate_zone(other_replica).zone_id).writes.front().data;
  media[0][0].restore_snapshot(std::move(image));
  runtime.run_for(config.scrub_interval);
  const pb::ReportZonesResponse report = report_zones(0);
  ASSERT_EQ(report.entries_size(), 2);
  for (const auto& entry : report.entries())
    EXPECT_EQ(entry.damaged(), entry.replica().replica_id() == replica.replica_id());
}

TEST_F(DamageTest, CorruptFooterDoesNotCountAsUnreadableDataInAnyBoot) {
  const pb::Replica replica = create_replica(0, {0, 1});
  ASSERT_THAT(seal_replica(replica), is_successful());
  runtime.run_for(5s);
  const ZoneId zone_id = locate_zone(replica).zone_id;
  const uint64_t footer_offset = media[0][0].get_zone_table().get_written_bytes(zone_id) - 512;
  ASSERT_TRUE(media[0][0].corrupt_byte(zone_id, footer_offset + kRecordEnvelopeSize));
  for (int restart = 0; restart < 2; ++restart) {
    start_target(0);
    runtime.run_for(2min);
    EXPECT_TRUE(report_zones(0).entries(0).damaged());
    EXPECT_TRUE(report_zones(0).entries(0).has_only_gap());
  }
  corrupt_payload(replica, 1);
  runtime.run_for(config.scrub_interval);
  EXPECT_FALSE(report_zones(0).entries(0).has_only_gap());
}

// A running target keeps in memory some of what its next start reads from the drive.
class RequestedScrubTest : public TargetFixture {
 protected:
  RequestedScrubTest() { config.max_page_entry_count = 1; }  // The summary of two records is then cached.

  void SetUp() override {
    TargetFixture::SetUp();
    replica = create_replica(0, {0, 1});
    ASSERT_THAT(seal_replica(replica), is_successful());
    runtime.run_for(2min);
  }

  pb::ScrubReplicaResponse scrub_replica(uint64_t scrub_id = 1) {
    pb::ScrubReplicaRequest request;
    *request.mutable_replica() = replica;
    request.set_scrub_id(scrub_id);
    return call_target(0, kScrubReplica, request).value();
  }

  pb::Replica replica;
};

TEST_F(RequestedScrubTest, FindsACorruptZoneHeader) {
  ASSERT_TRUE(media[0][0].corrupt_byte(locate_zone(replica).zone_id, 30));
  EXPECT_TRUE(scrub_replica().damaged());
}

TEST_F(RequestedScrubTest, FindsTheHeaderOfAnotherZone) {
  const ZoneId other_zone_id = locate_zone(create_replica(0, {0})).zone_id;
  SimulatedMedia::Snapshot image = media[0][0].take_snapshot();
  image.zones.at(locate_zone(replica).zone_id).writes.front().data = image.zones.at(other_zone_id).writes.front().data;
  media[0][0].restore_snapshot(std::move(image));
  EXPECT_TRUE(scrub_replica().damaged());
}

TEST_F(RequestedScrubTest, ReadsAFooterWhoseSummaryIsCached) {
  const ZoneId zone_id = locate_zone(replica).zone_id;
  ASSERT_TRUE(media[0][0].corrupt_byte(zone_id, media[0][0].get_zone_table().get_written_bytes(zone_id) - 512));
  EXPECT_TRUE(scrub_replica().has_damaged_footer());
}

TEST_F(RequestedScrubTest, ReplacesACorruptSuperblock) {
  const ZoneId zone_id = locate_zone({}).zone_id;
  for (uint64_t offset = 0; media[0][0].corrupt_byte(zone_id, offset);) offset += geometry.block_size;
  EXPECT_FALSE(scrub_replica().damaged());
  start_target(0);
  ASSERT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
  EXPECT_EQ(read_presences(replica, 2), "PP");
}

TEST_F(RequestedScrubTest, ReplacesASuperblockZoneWithTheHeaderOfAReplica) {
  SimulatedMedia::Snapshot image = media[0][0].take_snapshot();
  image.zones.at(locate_zone({}).zone_id).writes.front().data =
      image.zones.at(locate_zone(replica).zone_id).writes.front().data;
  media[0][0].restore_snapshot(std::move(image));
  EXPECT_FALSE(scrub_replica().damaged());
  start_target(0);
  ASSERT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
  EXPECT_EQ(read_presences(replica, 2), "PP");
}

TEST_F(RequestedScrubTest, ReplicaDoesNotCountUntilASuperblockIsWritten) {
  media[0][0].get_faults().append_failure_probability = 1;
  EXPECT_TRUE(scrub_replica().has_damaged_header());
  EXPECT_TRUE(scrub_replica().damaged());
  media[0][0].get_faults() = {};
  EXPECT_FALSE(scrub_replica().damaged());
}

TEST_F(RequestedScrubTest, LogsAFailedMetadataRewriteOncePerScrub) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(/*n_items=*/100);
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  media[0][0].get_faults().append_failure_probability = 1;
  scrub_replica();
  scrub_replica();
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(sink->last_formatted(),
              testing::Contains(testing::HasSubstr("cannot rewrite the metadata of drive=drive")).Times(1));
}

TEST_F(RequestedScrubTest, ReplicaCountsOnADriveWithoutAZoneForTheSuperblock) {
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
    if (media[0][0].get_zone_table().get_zone_info(zone_id).state == ZoneState::kEmpty)
      media[0][0].force_zone_state(zone_id, ZoneState::kOffline);
  }
  for (uint64_t scrub_id = 1; scrub_id * geometry.block_size < geometry.zone_capacity_bytes; ++scrub_id)
    ASSERT_FALSE(scrub_replica(scrub_id).damaged());
}

// The parameter is the block size.
class PowerLossTest : public TargetFixture, public testing::WithParamInterface<uint32_t> {
 public:
  static constexpr uint32_t kRecordCount = 12;

  struct WrittenReplica {
    pb::Replica name;
    std::vector<uint32_t> acknowledged_numbers;
  };

  PowerLossTest() { geometry.block_size = GetParam(); }

  Duration draw_delay() { return Duration(runtime.generate_random() % 2'000'000); }

  Task<> append_after_delay(WrittenReplica& replica, uint32_t record_number) {
    co_await runtime.sleep_for(draw_delay());
    if (co_await start_append(replica.name, {record_number})) replica.acknowledged_numbers.push_back(record_number);
  }

  template <typename Request, typename Response>
  Task<> call_after_delay(RpcMethod<Request, Response> method, pb::Replica replica) {
    co_await runtime.sleep_for(draw_delay());
    Request request;
    *request.add_replicas() = std::move(replica);
    std::ignore = co_await start_call(0, method, request);
  }

  void cut_power_after_delay() {
    runtime.run_for(draw_delay());
    targets[0].reset();
    media[0][0].inject_power_loss();
  }
};

INSTANTIATE_TEST_SUITE_P(BlockSizes, PowerLossTest, testing::Values(512, 4096));

TEST_P(PowerLossTest, LosesNoAcknowledgedRecordReportsNoDamageAndLeaksNoZone) {
  size_t acknowledged_count = 0;
  for (int round = 0; round < 1000; ++round) {
    WrittenReplica replica{.name = create_replica(0)};
    const pb::Replica obsolete = create_replica(0, {0, 1});
    TaskScope scope;
    for (uint32_t number = 0; number < kRecordCount; ++number) scope.spawn(append_after_delay(replica, number));
    scope.spawn(call_after_delay(kSealSegment, replica.name));
    scope.spawn(call_after_delay(kResetZone, obsolete));
    cut_power_after_delay();
    // The second power loss interrupts the mount, or the footer that follows it.
    launch_target(0);
    runtime.run_for(4 * draw_delay());
    cut_power_after_delay();
    start_target(0);

    ASSERT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY) << "round=" << round;
    ASSERT_FALSE(seal_replica(replica.name).value().damaged()) << "round=" << round;
    const std::string presences = read_presences(replica.name, kRecordCount);
    for (const uint32_t number : replica.acknowledged_numbers) ASSERT_EQ(presences[number], 'P') << "round=" << round;
    ASSERT_THAT(read_presences(obsolete, 2), testing::AnyOf("PP", "AA", "UU"));
    acknowledged_count += replica.acknowledged_numbers.size();
    ASSERT_THAT(reset_replica(obsolete), is_successful());
    ASSERT_EQ(reset_replica(replica.name).value().space().free_zone_count(), 23) << "round=" << round;
  }
  EXPECT_GT(acknowledged_count, 1000);
}

}  // namespace
}  // namespace zonestore
