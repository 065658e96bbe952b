#include "unit/drive/drive_contract_test.h"

namespace zonestore {
namespace {

std::unique_ptr<ZonedDrive> make_file_drive(DriveFixture& fixture) {
  return open_file_drive(fixture.loop, fixture.path, fixture.geometry).value();
}

std::unique_ptr<ZonedDrive> make_memory_drive(DriveFixture& fixture) {
  return create_memory_drive("memory", fixture.geometry).value();
}

std::unique_ptr<ZonedDrive> make_simulated_drive(DriveFixture& fixture) {
  fixture.media = std::make_unique<SimulatedMedia>("simulated", fixture.geometry, /*seed=*/1);
  return fixture.media->open_drive(fixture.loop);
}

INSTANTIATE_TEST_SUITE_P(EmulatedDrives, DriveContractTest,
                         testing::Combine(testing::Values(make_file_drive, make_memory_drive, make_simulated_drive),
                                          testing::Values(512, 4096)));

}  // namespace
}  // namespace zonestore
