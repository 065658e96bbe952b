#include <sys/stat.h>

#include <fstream>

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

  std::string get_open_error() { return open_file_drive(loop, path, geometry).error().message; }
};

TEST_F(FileDriveTest, RestoresFlushedZoneStates) {
  for (ZoneId zone_id = 0; zone_id < 3; ++zone_id) ASSERT_TRUE(append_bytes(zone_id, page));
  ASSERT_TRUE(finish_zone(1));
  ASSERT_TRUE(reset_zone(2));
  ASSERT_TRUE(flush_writes());
  ASSERT_TRUE(append_bytes(0, page));
  reopen_drive();
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kClosed);
  EXPECT_EQ(drive->get_zone_info(1).state, ZoneState::kFull);
  EXPECT_EQ(drive->get_zone_info(2).state, ZoneState::kEmpty);
  EXPECT_EQ(read_bytes(0, 0, page.size()), page);
  EXPECT_EQ(append_bytes(0, page).value(), page.size());
}

TEST_F(FileDriveTest, KeepsEarlierBlocksOfAPageWhenAppendingAfterARestart) {
  for (size_t offset = 0; offset < page.size(); offset += 512) {
    ASSERT_TRUE(append_bytes(0, page.substr(offset, 512)));
    ASSERT_TRUE(flush_writes());
    if (offset % 1024 == 0) reopen_drive();
  }
  EXPECT_EQ(read_bytes(0, 0, page.size()), page);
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
