// Runs in the guest of test_zns.py, which provides one namespace for each block size.
#include "drive/zns_drive.h"

#include <fcntl.h>
#include <linux/blkzoned.h>
#include <sys/ioctl.h>

#include <array>
#include <csignal>

#include "base/file_descriptor.h"
#include "unit/drive/drive_contract_test.h"

namespace zonestore {
namespace {

using testing::HasSubstr;

constexpr uint64_t kZoneStrideSectors = (2 << 20) / 512;

std::string get_device_path(const DriveGeometry& geometry) {
  return fmt::format("/dev/zns-test-{}", geometry.block_size == 512 ? 0 : 1);
}

// Changes zones through the kernel's block layer, without the knowledge of an open drive.
void manage_zones(const DriveGeometry& geometry, unsigned long request, uint32_t zone_count) {
  const FileDescriptor device(open(get_device_path(geometry).c_str(), O_RDWR));
  const blk_zone_range zones{.sector = 0, .nr_sectors = zone_count * kZoneStrideSectors};
  ASSERT_EQ(ioctl(device.get(), request, &zones), 0) << describe_errno();
}

std::unique_ptr<ZonedDrive> make_zns_drive(DriveFixture& fixture) {
  manage_zones(fixture.geometry, BLKRESETZONE, fixture.geometry.zone_count);
  return open_zns_drive(fixture.loop, get_device_path(fixture.geometry)).value();
}

class ZnsDriveTest : public DriveContractTest {
 public:
  struct Acknowledgement {
    uint64_t seed;
    uint64_t offset;
    ZoneId zone_id;
  };

  Result<std::unique_ptr<ZonedDrive>> open_drive() { return open_zns_drive(loop, get_device_path(geometry)); }

  // Keeps 32 appends in flight, writes each completed one to `pipe_descriptor`, and kills the process at the 200th.
  void append_until_killed(int pipe_descriptor) {
    EventLoop child_loop;
    const auto child_drive = open_zns_drive(child_loop, get_device_path(geometry)).value();
    uint64_t next_seed = 0;
    int completed_count = 0;
    TaskScope scope;
    for (ZoneId index = 0; index < 32; ++index) {
      scope.spawn([&, zone_id = index % 4]() -> Task<> {
        while (true) {
          const uint64_t seed = next_seed++;
          const auto offset =
              co_await child_drive->append_to_zone(zone_id, Buffer::copy_from(make_random_bytes(4096, seed)));
          const Acknowledgement acknowledgement{seed, offset.value(), zone_id};
          std::ignore = write(pipe_descriptor, &acknowledgement, sizeof(acknowledgement));
          if (++completed_count == 200) std::ignore = raise(SIGKILL);
        }
      });
    }
    child_loop.run_task(scope.join_tasks());
  }
};

const auto kParameters = testing::Combine(testing::Values(make_zns_drive), testing::Values(512, 4096));
INSTANTIATE_TEST_SUITE_P(Zns, DriveContractTest, kParameters);
INSTANTIATE_TEST_SUITE_P(Zns, ZnsDriveTest, kParameters);

TEST_P(ZnsDriveTest, ReadsGeometryAndZoneStatesFromTheDevice) {
  ASSERT_TRUE(append_bytes(1, page));
  ASSERT_TRUE(append_bytes(19, page));
  ASSERT_TRUE(finish_zone(19));
  ASSERT_TRUE(flush_writes());
  drive.reset();
  drive = open_drive().value();
  EXPECT_EQ(drive->get_geometry(), geometry);
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kEmpty);
  EXPECT_EQ(drive->get_zone_info(1).write_pointer, page.size());
  EXPECT_EQ(drive->get_zone_info(19).state, ZoneState::kFull);
  EXPECT_EQ(read_bytes(19, 0, page.size()), page);
}

TEST_P(ZnsDriveTest, SplitsAReadAboveTheTransferLimit) {
  const std::string content = make_random_bytes(geometry.zone_capacity_bytes);
  for (size_t offset = 0; offset < content.size(); offset += kGuaranteedAppendSize)
    ASSERT_EQ(append_bytes(2, content.substr(offset, kGuaranteedAppendSize)).value(), offset);
  EXPECT_TRUE(read_bytes(2, geometry.block_size, content.size() - geometry.block_size) ==
              content.substr(geometry.block_size));
}

TEST_P(ZnsDriveTest, LearnsThatTheDeviceFinishedAZone) {
  ASSERT_TRUE(append_bytes(0, page));
  manage_zones(geometry, BLKFINISHZONE, /*zone_count=*/1);
  EXPECT_TRUE(has_error(append_bytes(0, page), ErrorCode::kZoneFull));
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kFull);
}

TEST_P(ZnsDriveTest, RefusesDevicesThatItCannotUse) {
  EXPECT_THAT(open_drive().error().message, HasSubstr("in use by another target"));
  drive.reset();
  const FileDescriptor holder(open(get_device_path(geometry).c_str(), O_RDONLY | O_EXCL));
  EXPECT_THAT(open_drive().error().message, HasSubstr("mounted"));
  EXPECT_THAT(open_zns_drive(loop, "/dev/null").error().message, HasSubstr("expected a zoned block device"));
  EXPECT_TRUE(has_error(open_zns_drive(loop, "/dev/absent"), ErrorCode::kNotFound));
}

TEST_P(ZnsDriveTest, KeepsCompletedAppendsOfAKilledProcess) {
  drive.reset();
  std::array<int, 2> pipe_descriptors{};
  ASSERT_EQ(pipe2(pipe_descriptors.data(), O_NONBLOCK), 0);
  const FileDescriptor reader(pipe_descriptors[0]);
  const FileDescriptor writer(pipe_descriptors[1]);
  EXPECT_EXIT(append_until_killed(writer.get()), testing::KilledBySignal(SIGKILL), "");

  drive = open_drive().value();
  int completed_count = 0;
  for (Acknowledgement append{}; read(reader.get(), &append, sizeof(append)) > 0; ++completed_count)
    EXPECT_TRUE(read_bytes(append.zone_id, append.offset, 4096) == make_random_bytes(4096, append.seed));
  EXPECT_EQ(completed_count, 200);
  // An append that executed after the zone report would have moved the pointer.
  for (ZoneId zone_id = 0; zone_id < 4; ++zone_id) {
    const uint64_t write_pointer = drive->get_zone_info(zone_id).write_pointer;
    EXPECT_EQ(append_bytes(zone_id, page).value(), write_pointer);
  }
}

}  // namespace
}  // namespace zonestore
