// Cuts the power of a file drive among concurrent commands, and compares the reopened drive with what it acknowledged.
// A virtual machine's power loss keeps every O_DIRECT write. This file therefore replaces IoRing at link time with
// one whose writes complete in any order, and whose destructor stores only some sectors of the writes in flight.
// It also interrupts some requests and shortens some reads, which the drive must resubmit.
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <list>
#include <map>

#include "drive/drive_file.h"
#include "drive/io_ring.h"
#include "unit/drive/drive_fixture.h"

namespace zonestore {
namespace {

constexpr size_t kSectorSize = 512;

struct PendingWrite {
  int descriptor = -1;
  uint64_t offset = 0;
  std::string bytes;
};

std::list<PendingWrite> pending_writes;

uint64_t draw_below(uint64_t limit) {
  static std::mt19937_64 random(1);
  return random() % limit;
}

void write_bytes(int descriptor, uint64_t offset, std::string_view bytes) {
  ASSERT_EQ(pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset)), std::ssize(bytes));
}

}  // namespace

IoRing::IoRing(EventLoop& event_loop) : event_loop_(event_loop), queue_slots_(1) {}

Result<std::unique_ptr<IoRing>> IoRing::create(EventLoop& event_loop, unsigned /*setup_flags*/,
                                               std::string_view /*path*/) {
  return std::unique_ptr<IoRing>(new IoRing(event_loop));
}

IoRing::~IoRing() {
  for (const PendingWrite& write : std::exchange(pending_writes, {})) {
    const uint64_t kept_quarter_count = draw_below(5);
    for (size_t offset = 0; offset < write.bytes.size(); offset += kSectorSize) {
      if (draw_below(4) < kept_quarter_count)
        write_bytes(write.descriptor, write.offset + offset, std::string_view(write.bytes).substr(offset, kSectorSize));
    }
  }
}

Task<IoRing::Completion> IoRing::execute_request(BufferChain bytes, EntryBuilder build_entry) {
  static uint64_t request_count = 0;
  if (++request_count % 7 == 0) co_return {request_count % 2 == 0 ? -EINTR : -EAGAIN};
  io_uring_sqe entry{};
  build_entry(entry, {});
  EXPECT_EQ(fcntl(entry.fd, F_SETFL, 0), 0);  // Clears O_DIRECT.
  if (entry.opcode == IORING_OP_READV) {
    Buffer buffer = *bytes.begin();
    const size_t length = request_count % 5 == 0 ? kDriveFilePageSize : buffer.size();
    co_return {static_cast<int>(pread(entry.fd, buffer.mutable_data(), length, static_cast<off_t>(entry.off)))};
  }
  const auto write = pending_writes.insert(pending_writes.end(), {entry.fd, entry.off, bytes.to_string()});
  co_await event_loop_.sleep_for(1us * draw_below(300));
  write_bytes(write->descriptor, write->offset, write->bytes);
  pending_writes.erase(write);
  co_return {static_cast<int>(bytes.size())};
}

namespace {

// What the drive has acknowledged for one zone since its last reset.
struct ExpectedZone {
  std::map<uint64_t, std::string_view> appends;  // By offset.
  std::string_view header;                       // The deferred append, which no command may have stored yet.
  bool is_finished = false;
  bool is_resetting = false;
};

class FileDrivePowerLossTest : public DriveFixture, public testing::WithParamInterface<DriveGeometry> {
 protected:
  std::string_view draw_content(size_t size) const {
    return std::string_view(content).substr(draw_below(content.size() - size), size);
  }

  Task<> append_content(ZoneId zone_id) {
    co_await loop.sleep_for(1us * draw_below(300));
    const uint64_t free_bytes = geometry.zone_capacity_bytes - drive->get_zone_info(zone_id).write_pointer;
    const uint64_t max_size = std::min(free_bytes, draw_below(2) == 0 ? 8192 : geometry.max_append_bytes);
    if (max_size == 0) co_return;
    const std::string_view data = draw_content(geometry.block_size * (1 + draw_below(max_size / geometry.block_size)));
    const uint64_t offset = (co_await drive->append_to_zone(zone_id, Buffer::copy_from(data))).value();
    EXPECT_TRUE(zones[zone_id].appends.emplace(offset, data).second) << "offset=" << offset;
  }

  Task<> run_commands(ZoneId zone_id) {
    ExpectedZone& expected = zones[zone_id];
    while (true) {
      const ZoneState state = drive->get_zone_info(zone_id).state;
      if (state == ZoneState::kFull || draw_below(20) == 0) {
        expected.is_resetting = true;
        EXPECT_TRUE(co_await drive->reset_zone(zone_id));
        expected = {};
      } else if (state == ZoneState::kEmpty) {
        expected.header = draw_content(geometry.block_size);
        EXPECT_TRUE(drive->try_defer_first_append(zone_id, Buffer::copy_from(expected.header)));
      } else if (draw_below(20) == 0) {
        EXPECT_TRUE(co_await drive->finish_zone(zone_id));
        expected.is_finished = true;
      } else {
        TaskScope appends;
        for (uint64_t count = 1 + draw_below(4); count > 0; --count) appends.spawn(append_content(zone_id));
        co_await appends.join_tasks();
      }
    }
  }

  Task<> run_until_power_loss() {
    TaskScope commands;
    for (ZoneId zone_id = 0; zone_id < zones.size(); ++zone_id) commands.spawn(run_commands(zone_id));
    for (uint64_t count = draw_below(30); count > 0; --count) co_await loop.sleep_for(50us);
    commands.cancel_tasks();
    torn_write_count += pending_writes.size();
    drive.reset();
  }

  void check_zone(ZoneId zone_id) {
    ExpectedZone& expected = zones[zone_id];
    const ZoneInfo zone = drive->get_zone_info(zone_id);
    if (std::exchange(expected.is_resetting, false) && zone.state == ZoneState::kEmpty) expected = {};
    ASSERT_TRUE(!expected.is_finished || zone.state == ZoneState::kFull);
    if (zone.state != ZoneState::kEmpty) ASSERT_TRUE(read_bytes(zone_id, 0, geometry.block_size) == expected.header);
    for (const auto& [offset, data] : expected.appends) {
      ASSERT_GE(zone.write_pointer, offset + data.size());
      ASSERT_TRUE(read_buffer(zone_id, offset, data.size()).value().view() == data) << "offset=" << offset;
      ++checked_append_count;
    }
  }

  const std::string content = make_random_bytes(2 * kLargeAppendSize);
  std::array<ExpectedZone, 3> zones;
  size_t torn_write_count = 0;
  size_t checked_append_count = 0;
};

TEST_P(FileDrivePowerLossTest, KeepsEveryAcknowledgedCommand) {
  constexpr size_t kPowerLossCount = 300;
  for (size_t index = 0; index < kPowerLossCount; ++index) {
    drive = open_file_drive(loop, path, geometry = GetParam()).value();
    for (ZoneId zone_id = 0; zone_id < zones.size(); ++zone_id)
      ASSERT_NO_FATAL_FAILURE(check_zone(zone_id)) << "power_loss_count=" << index << " zone_id=" << zone_id;
    loop.run_task(run_until_power_loss());
  }
  EXPECT_GT(std::min(torn_write_count, checked_append_count), kPowerLossCount / 2);
}

INSTANTIATE_TEST_SUITE_P(Geometries, FileDrivePowerLossTest,
                         testing::Values(DriveGeometry{.zone_count = 8, .zone_capacity_bytes = 512 << 10},
                                         DriveGeometry{
                                             .zone_count = 8, .zone_capacity_bytes = 512 << 10, .block_size = 4096},
                                         DriveGeometry{.zone_count = 8,
                                                       .zone_capacity_bytes = 2 * kWritePointerStepBytes,
                                                       .max_append_bytes = kLargeAppendSize}));

}  // namespace
}  // namespace zonestore
