#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

#include "drive/file_drive.h"
#include "drive/memory_drive.h"
#include "drive/simulated_drive.h"
#include "runtime/event_loop.h"
#include "support/random_bytes.h"

namespace zonestore {

// Runs the commands of `drive` to completion.
class DriveFixture : public testing::Test {
 public:
  static std::filesystem::path create_directory() {
    std::string name = testing::TempDir() + "zonestore-drive-XXXXXX";
    return mkdtemp(name.data());
  }

  ~DriveFixture() override { std::filesystem::remove_all(directory); }

  Result<uint64_t> append_bytes(ZoneId zone_id, std::string_view bytes) {
    return loop.run_task(drive->append_to_zone(zone_id, Buffer::copy_from(bytes)));
  }
  Result<Buffer> read_buffer(ZoneId zone_id, uint64_t offset, size_t length) {
    return loop.run_task(drive->read_from_zone(zone_id, offset, length));
  }
  std::string read_bytes(ZoneId zone_id, uint64_t offset, size_t length) {
    return std::string(read_buffer(zone_id, offset, length).value().view());
  }
  Result<void> flush_writes() { return loop.run_task(drive->flush_writes()); }
  Result<void> finish_zone(ZoneId zone_id) { return loop.run_task(drive->finish_zone(zone_id)); }
  Result<void> reset_zone(ZoneId zone_id) { return loop.run_task(drive->reset_zone(zone_id)); }

  const std::string page = make_random_bytes(4096);
  const std::filesystem::path directory = create_directory();
  const std::filesystem::path path = directory / "drive";
  DriveGeometry geometry{.zone_count = 20, .zone_capacity_bytes = 1 << 20};
  EventLoop loop;
  std::unique_ptr<SimulatedMedia> media;
  std::unique_ptr<ZonedDrive> drive;
};

}  // namespace zonestore
