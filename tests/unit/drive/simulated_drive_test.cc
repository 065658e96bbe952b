#include <set>

#include "unit/drive/drive_fixture.h"

namespace zonestore {
namespace {

class SimulatedDriveTest : public DriveFixture {
 public:
  SimulatedDriveTest() { create_media(1); }

  void create_media(uint64_t seed) {
    media = std::make_unique<SimulatedMedia>("drive", geometry, seed);
    media->get_faults() = {.min_latency = {}, .max_latency = {}, .max_finish_latency = {}};
    drive = media->open_drive(loop);
    ASSERT_TRUE(append_bytes(0, page));
    ASSERT_TRUE(flush_writes());
  }

  void cycle_power() {
    drive.reset();
    media->inject_power_loss();
    drive = media->open_drive(loop);
  }
};

TEST_F(SimulatedDriveTest, PowerLossKeepsDropsOrTearsOnlyUnflushedAppends) {
  std::set<std::pair<bool, bool>> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    create_media(seed);
    ASSERT_TRUE(append_bytes(0, page));
    EXPECT_EQ(media->read_durable_bytes(0).view(), page + std::string(page.size(), '\0'));
    cycle_power();
    ASSERT_EQ(read_bytes(0, 0, 4096), page);
    outcomes.emplace(page.starts_with(read_bytes(0, 4096, 512)), page.ends_with(read_bytes(0, 8192 - 512, 512)));
  }
  EXPECT_EQ(outcomes.size(), 4);
}

TEST_F(SimulatedDriveTest, PowerLossMayUndoAnUnflushedReset) {
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    create_media(seed);
    ASSERT_TRUE(reset_zone(0));
    cycle_power();
    const bool is_undone = drive->get_zone_info(0).state != ZoneState::kEmpty;
    EXPECT_EQ(read_bytes(0, 0, 4096) == page, is_undone);
    outcomes.insert(is_undone);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(SimulatedDriveTest, BitRotDoesNotChangeASnapshot) {
  const SimulatedMedia::Snapshot snapshot = media->take_snapshot();
  ASSERT_TRUE(media->inject_bit_rot(0));
  EXPECT_NE(read_bytes(0, 0, 4096), page);
  media->restore_snapshot(snapshot);
  EXPECT_EQ(read_bytes(0, 0, 4096), page);
}

TEST_F(SimulatedDriveTest, FailedAppendConsumesSpace) {
  media->get_faults().append_failure_probability = 1;
  EXPECT_TRUE(has_error(append_bytes(0, page), ErrorCode::kIoError));
  EXPECT_EQ(drive->get_zone_info(0).write_pointer, 8192);
}

TEST_F(SimulatedDriveTest, DefectiveZonesRejectCommands) {
  media->force_zone_state(0, ZoneState::kReadOnly);
  EXPECT_EQ(read_bytes(0, 0, 4096), page);
  EXPECT_TRUE(has_error(reset_zone(0), ErrorCode::kZoneReadOnly));
  media->force_zone_state(0, ZoneState::kOffline);
  EXPECT_TRUE(has_error(read_buffer(0, 0, 4096), ErrorCode::kZoneOffline));
}

}  // namespace
}  // namespace zonestore
