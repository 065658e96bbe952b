#include <numeric>

#include "target/drive_store.h"
#include "target/target_context.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

// The cost of a lookup and of a restart must not grow with the zone size.
class LargeZoneTest : public TargetFixture {
 public:
  static constexpr uint32_t kRecordCount = 5000;

  LargeZoneTest() {
    geometry = {.zone_count = 16, .zone_capacity_bytes = 32 << 20, .block_size = 4096};
    config.max_page_entry_count = 300;
  }

  pb::Replica create_finished_replica() {
    const pb::Replica replica = create_replica(0);
    std::vector<uint32_t> record_numbers(kRecordCount);
    std::iota(record_numbers.begin(), record_numbers.end(), 0);
    EXPECT_THAT(append_records(replica, record_numbers), is_successful());
    EXPECT_THAT(seal_replica(replica), is_successful());
    runtime.run_for(3s);
    return replica;
  }

  // Returns before the scrubber starts.
  void restart_and_inspect() {
    start_target(0);
    while (report_zones(0).healthy_drive_ids().empty()) runtime.run_for(1ms);
  }

  // Also stops the other targets, which share the counter.
  double count_read_bytes(const std::function<void()>& action) {
    targets[1].reset();
    targets[2].reset();
    const TargetMetrics metrics;
    const auto get_total = [&] {
      return metrics.foreground_read_bytes.Value() + metrics.background_read_bytes.Value();
    };
    const double initial_bytes = get_total();
    action();
    return get_total() - initial_bytes;
  }

  uint32_t count_summary_records(const pb::Replica& replica, uint64_t min_lsn) {
    pb::ReadSummaryRequest request;
    *request.mutable_replica() = replica;
    request.set_min_lsn(min_lsn);
    for (uint32_t count = 0;;) {
      const pb::ReadSummaryResponse page = call_target(0, kReadSummary, request).value();
      for (const pb::RecordHeader& record : page.records()) EXPECT_EQ(record.lsn(), min_lsn + count++);
      if (!page.has_next_record_number()) return count;
      request.set_first_record_number(page.next_record_number());
    }
  }
};

TEST_F(LargeZoneTest, ColdReadCostsOneOffsetPage) {
  const pb::Replica replica = create_finished_replica();
  restart_and_inspect();
  EXPECT_EQ(count_read_bytes([&] { EXPECT_EQ(read_presences(replica, 1), "P"); }), 2 * geometry.block_size);
  EXPECT_EQ(read_presences(replica, kRecordCount + 1), std::string(kRecordCount, 'P') + 'A');
}

TEST_F(LargeZoneTest, RestartReadsTwoBlocksPerFinishedZone) {
  for (int index = 0; index < 3; ++index) create_finished_replica();
  EXPECT_LT(count_read_bytes([&] { restart_and_inspect(); }), 256 << 10);
  for (const auto& entry : report_zones(0).entries()) EXPECT_EQ(entry.record_limit(), kRecordCount);
}

TEST_F(LargeZoneTest, RestartFindsEveryFooterHintBesideALongTargetList) {
  geometry.zone_count = 10 * FooterHints::kZonesPerSlice;
  SimulatedMedia large_media("large", geometry, /*seed=*/1);
  const std::unique_ptr<ZonedDrive> drive = large_media.open_drive(runtime);
  TargetContext context{.runtime = runtime};
  DriveStore store(context, *drive);
  ASSERT_THAT(runtime.run_task(store.format_drive(/*cluster_id=*/1)), is_successful());
  SuperblockLog& log = store.get_superblock_log();
  log.get_next_superblock().mutable_membership()->mutable_target_list()->add_names(std::string(14 << 10, 'n'));
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) log.get_footer_hints().set_offset(zone_id, 1);
  for (int count = 0; count < 100; ++count) ASSERT_THAT(runtime.run_task(log.write_superblock()), is_successful());
  const DriveInventory inventory = runtime.run_task(read_drive_inventory(store.get_scheduler())).value();
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id)
    ASSERT_EQ(inventory.footer_hints.get_offset(zone_id), 1) << "zone_id=" << zone_id;
}

TEST_F(LargeZoneTest, SummaryPagesCoverEveryRecordOnce) {
  const pb::Replica replica = create_finished_replica();
  EXPECT_EQ(count_summary_records(replica, 1), kRecordCount);
  EXPECT_EQ(count_summary_records(replica, kRecordCount - 9), 10);
}

TEST_F(LargeZoneTest, RecordsSurviveDamageToOffsetPagesAndFooter) {
  for (const uint64_t distance : {8 << 10, 200 << 10}) {
    const pb::Replica replica = create_finished_replica();
    const ZoneLocation zone = locate_zone(replica);
    uint32_t last_offset = 0;
    for (const auto& [record_number, entry] : zone.summary.records) last_offset = std::max(last_offset, entry.offset);
    ASSERT_TRUE(zone.media->corrupt_byte(zone.zone_id, last_offset + distance));
    restart_and_inspect();
    EXPECT_EQ(count_summary_records(replica, 1), kRecordCount);
    EXPECT_EQ(read_presences(replica, kRecordCount), std::string(kRecordCount, 'P'));
    EXPECT_TRUE(report_zones(0).entries(0).damaged());
    ASSERT_THAT(reset_replica(replica), is_successful());
  }
}

TEST_F(LargeZoneTest, SuperblockFillsItsZoneBeforeItMoves) {
  const pb::Replica replica = create_replica(0);
  const ZoneId zone_id = locate_zone({}).zone_id;
  for (uint32_t record_number = 0; record_number < 300; ++record_number) {
    ASSERT_THAT(append_records(replica, {record_number}), is_successful());
    runtime.run_for(1s);
  }
  EXPECT_GT(media[0][0].get_zone_table().get_written_bytes(zone_id), 2 << 20);
  // A Full zone hides its write pointer.
  for (const ZoneState state : {ZoneState::kClosed, ZoneState::kFull}) {
    const uint64_t write_count = get_drive_report(0).write_count();
    if (state == ZoneState::kFull) media[0][0].force_zone_state(zone_id, state);
    start_target(0);
    EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
    EXPECT_GT(get_drive_report(0).write_count(), write_count);
  }
}

TEST_F(LargeZoneTest, MountTimesOutOnlyWithoutProgress) {
  create_replica(0, {0});
  DriveFaults& faults = media[0][0].get_faults();
  faults.min_latency = faults.max_latency = config.drive_timeout / 3;
  launch_target(0);
  runtime.run_for(10min);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_HEALTHY);
  faults.is_paused = true;
  start_target(0);
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_FAILED);
}

}  // namespace
}  // namespace zonestore
