#include <sys/stat.h>

#include <fstream>
#include <random>

#include "drive/drive_file.h"
#include "unit/drive/drive_fixture.h"

namespace zonestore {
namespace {

using testing::HasSubstr;

class FileDriveTest : public DriveFixture {
 public:
  FileDriveTest() { reopen_drive(); }

  // Destruction writes nothing, so this is equivalent to SIGKILL.
  void reopen_drive() {
    drive.reset();
    drive = open_file_drive(loop, path, geometry).value();
  }

  void overwrite_file(uint64_t offset, std::string_view bytes) {
    drive.reset();
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  // Appends `data` to zone 0, and restarts after a power loss that kept only the selected sectors of that write.
  // Requires: the zone is Open, and stays within one kWritePointerStepBytes.
  void tear_append(std::string_view data, const std::function<bool(size_t offset)>& is_sector_kept) {
    const size_t length = drive->get_zone_info(0).write_pointer + data.size() + kDriveFilePageSize;
    std::string content = read_bytes(0, 0, length);
    ASSERT_TRUE(append_bytes(0, data));
    const std::string new_content = read_bytes(0, 0, length);
    for (size_t offset = 0; offset < length; offset += 512) {
      if (is_sector_kept(offset)) content.replace(offset, 512, new_content, offset, 512);
    }
    overwrite_file(get_zone_file_offset(geometry, 0), content);
    reopen_drive();
  }

  std::string get_open_error() { return open_file_drive(loop, path, geometry).error().message; }
};

TEST_F(FileDriveTest, RestoresFlushedZoneStates) {
  for (ZoneId zone_id = 0; zone_id < 3; ++zone_id) ASSERT_TRUE(append_bytes(zone_id, page));
  ASSERT_TRUE(finish_zone(1));
  ASSERT_TRUE(reset_zone(2));
  ASSERT_TRUE(append_bytes(0, page));
  ASSERT_TRUE(flush_writes());
  reopen_drive();
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kClosed);
  EXPECT_EQ(drive->get_zone_info(1).state, ZoneState::kFull);
  EXPECT_EQ(drive->get_zone_info(2).state, ZoneState::kEmpty);
  EXPECT_EQ(read_bytes(0, 0, page.size()), page);
  EXPECT_EQ(append_bytes(0, page).value(), 2 * page.size());
}

TEST_F(FileDriveTest, KeepsEarlierBlocksOfAPageWhenAppendingAfterARestart) {
  for (size_t offset = 0; offset < page.size(); offset += 512) {
    ASSERT_TRUE(append_bytes(0, page.substr(offset, 512)));
    ASSERT_TRUE(flush_writes());
    if (offset % 1024 == 0) reopen_drive();
  }
  EXPECT_EQ(read_bytes(0, 0, page.size()), page);
}

TEST_F(FileDriveTest, LosesNoCompletedAppendToATornWrite) {
  std::mt19937 random(1);
  const auto draw_blocks = [&] { return make_random_bytes(512 * (1 + (random() % 12)), random()); };
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(reset_zone(0));  // It leaves the end markers of earlier rounds.
    std::string content;
    for (int count = 0; count <= round % 3; ++count) {
      const std::string data = draw_blocks();
      ASSERT_TRUE(append_bytes(0, data));
      content += data;
    }
    tear_append(draw_blocks(), [&](size_t) { return random() % 2 == 0; });
    ASSERT_GE(drive->get_zone_info(0).write_pointer, content.size()) << "round=" << round;
    ASSERT_EQ(read_bytes(0, 0, content.size()), content) << "round=" << round;
  }
}

TEST_F(FileDriveTest, NeverExtendsARecoveredPointerOverTheRemainsOfATornWrite) {
  ASSERT_TRUE(append_bytes(0, page));
  tear_append(page + page + page + page, [&](size_t offset) { return offset != page.size(); });
  ASSERT_EQ(append_bytes(0, page).value(), page.size());
  overwrite_file(get_zone_file_offset(geometry, 0) + (2 * page.size()), "a second torn write");
  reopen_drive();
  EXPECT_EQ(drive->get_zone_info(0).write_pointer, 2 * page.size());
}

TEST_F(FileDriveTest, IgnoresACopyOfAnEndMarkerInAppendedData) {
  ASSERT_TRUE(append_bytes(0, page));
  ASSERT_TRUE(append_bytes(0, read_bytes(0, 0, 2 * page.size())));
  reopen_drive();
  EXPECT_EQ(drive->get_zone_info(0).write_pointer, 3 * page.size());
}

TEST_F(FileDriveTest, RecoversWritePointersInLargeZones) {
  drive.reset();
  std::filesystem::remove(path);
  geometry = {.zone_count = 8, .zone_capacity_bytes = 3 * kWritePointerStepBytes, .max_append_bytes = kLargeAppendSize};
  reopen_drive();
  const std::string data(kLargeAppendSize - 512, 'x');
  const auto get_expected_pointer = [](ZoneId zone_id) {
    return kWritePointerStepBytes - 512 + (uint64_t{512} * zone_id);
  };
  for (ZoneId zone_id = 0; zone_id < 4; ++zone_id) {
    for (int count = 0; count < 2; ++count) ASSERT_TRUE(append_bytes(zone_id, data));
    for (ZoneId count = 0; count <= zone_id; ++count) ASSERT_TRUE(append_bytes(zone_id, page.substr(0, 512)));
  }
  overwrite_file(get_zone_file_offset(geometry, 3) + get_expected_pointer(3), "damaged marker");
  reopen_drive();
  for (ZoneId zone_id = 0; zone_id < 3; ++zone_id) {
    EXPECT_EQ(drive->get_zone_info(zone_id).write_pointer, get_expected_pointer(zone_id));
  }
  EXPECT_EQ(drive->get_zone_info(3).write_pointer, 2 * kWritePointerStepBytes);
}

TEST_F(FileDriveTest, StoresADeferredAppendWithTheNextCommandToItsZone) {
  const std::string header = make_random_bytes(512, /*seed=*/5);
  for (ZoneId zone_id = 0; zone_id < 5; ++zone_id) {
    ASSERT_TRUE(drive->try_defer_first_append(zone_id, Buffer::copy_from(header)));
  }
  EXPECT_FALSE(drive->try_defer_first_append(0, Buffer::copy_from(header)));
  EXPECT_EQ(append_bytes(0, page).value(), header.size());
  EXPECT_EQ(read_bytes(1, 0, header.size()), header);
  ASSERT_TRUE(finish_zone(2));
  ASSERT_TRUE(reset_zone(3));
  reopen_drive();
  EXPECT_EQ(read_bytes(0, 0, drive->get_zone_info(0).write_pointer), header + page);
  EXPECT_EQ(read_bytes(2, 0, header.size()), header);
  EXPECT_EQ(drive->get_zone_info(3).state, ZoneState::kEmpty);
  EXPECT_EQ(drive->get_zone_info(4).state, ZoneState::kEmpty);
}

TEST_F(FileDriveTest, ZeroesBehindShortWritesStayWithinTheZone) {
  ASSERT_TRUE(append_bytes(1, page));
  const std::string content = make_random_bytes(geometry.zone_capacity_bytes);
  constexpr size_t kLength = 16 << 10;
  for (size_t offset = 0; offset < content.size(); offset += kLength) {
    ASSERT_TRUE(append_bytes(0, content.substr(offset, kLength)));
  }
  EXPECT_EQ(read_bytes(0, 0, content.size()), content);
  EXPECT_EQ(read_bytes(1, 0, page.size()), page);
}

TEST_F(FileDriveTest, PreallocatesEveryBlock) {
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * 512, geometry.get_capacity_bytes());
}

TEST_F(FileDriveTest, RefusesASecondUser) { EXPECT_THAT(get_open_error(), HasSubstr("in use")); }

TEST_F(FileDriveTest, NamesBothGeometriesOnAMismatch) {
  drive.reset();
  geometry.zone_count = 30;
  EXPECT_THAT(get_open_error(), testing::AllOf(HasSubstr("zone_count=20"), HasSubstr("zone_count=30")));
}

TEST_F(FileDriveTest, LeavesAForeignFileUnchanged) {
  drive.reset();
  std::ofstream(path) << "other data";
  EXPECT_THAT(get_open_error(), HasSubstr("not a drive file"));
  EXPECT_EQ(std::filesystem::file_size(path), 10);
}

TEST_F(FileDriveTest, RefusesADamagedHeader) {
  overwrite_file(20, "x");
  EXPECT_THAT(get_open_error(), HasSubstr("damaged"));
}

TEST_F(FileDriveTest, SurvivesAlternatingDamageToBothCopiesOfTheHeader) {
  ASSERT_TRUE(append_bytes(0, page));
  for (const uint64_t offset : {uint64_t{0}, get_header_copy_offset(geometry), uint64_t{0}}) {
    ASSERT_TRUE(loop.run_task(drive->repair_metadata()));
    overwrite_file(offset, page);
    reopen_drive();
    EXPECT_EQ(drive->get_zone_info(0).write_pointer, page.size());
  }
}

TEST_F(FileDriveTest, TakesNoAppendedDataForTheCopyOfTheHeader) {
  DriveGeometry smaller_geometry = geometry;
  --smaller_geometry.zone_count;
  ASSERT_TRUE(append_bytes(smaller_geometry.zone_count, encode_header_page(smaller_geometry, 1).view()));
  overwrite_file(20, "x");
  geometry = smaller_geometry;
  EXPECT_THAT(get_open_error(), HasSubstr("damaged"));
}

TEST_F(FileDriveTest, KeepsFreeZonesFreeIfATablePageIsDamaged) {
  for (ZoneId zone_id = 1; zone_id < 3; ++zone_id) ASSERT_TRUE(append_bytes(zone_id, page + page));
  ASSERT_TRUE(reset_zone(2));
  overwrite_file(get_table_page_offset(0), page);
  reopen_drive();
  for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id)
    EXPECT_EQ(drive->get_zone_info(zone_id).state, zone_id < 2 ? ZoneState::kFull : ZoneState::kEmpty) << zone_id;
}

TEST_F(FileDriveTest, RepairsATablePageThatIsDamagedWhileItIsOpen) {
  ASSERT_TRUE(append_bytes(1, page));
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(kDriveFilePageSize) << page;
  ASSERT_TRUE(loop.run_task(drive->repair_metadata()));
  reopen_drive();
  EXPECT_EQ(drive->get_zone_info(1).write_pointer, page.size());
}

TEST_F(FileDriveTest, AcknowledgesNoWriteToADeletedFile) {
  ASSERT_TRUE(append_bytes(0, page));
  std::filesystem::remove(path);
  EXPECT_FALSE(loop.run_task(drive->repair_metadata()));
  EXPECT_FALSE(append_bytes(0, page));
  EXPECT_FALSE(flush_writes());
}

TEST_F(FileDriveTest, MetadataRepairFailsWhileThePathNamesAnotherFile) {
  const std::string moved_path = std::filesystem::path(path).concat(".moved");
  std::filesystem::rename(path, moved_path);
  std::ofstream(path) << "other";
  EXPECT_FALSE(loop.run_task(drive->repair_metadata()));
  std::filesystem::rename(moved_path, path);
  EXPECT_TRUE(loop.run_task(drive->repair_metadata()));
}

TEST_F(FileDriveTest, KeepsAZoneReadableIfItsTableEntryIsDamaged) {
  ASSERT_TRUE(append_bytes(0, page));
  ASSERT_TRUE(flush_writes());
  overwrite_file(get_table_page_offset(0), std::string(16, '\0'));
  reopen_drive();
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kFull);
  EXPECT_EQ(read_bytes(0, 0, page.size()), page);
}

}  // namespace
}  // namespace zonestore
