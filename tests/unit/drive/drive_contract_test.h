#pragma once

#include <cstdint>
#include <memory>
#include <tuple>

#include "unit/drive/drive_fixture.h"

namespace zonestore {

// Returns an empty drive with the fixture's geometry.
using DriveFactory = std::unique_ptr<ZonedDrive> (*)(DriveFixture&);

// What every backend must do. The second parameter is the block size.
class DriveContractTest : public DriveFixture, public testing::WithParamInterface<std::tuple<DriveFactory, uint32_t>> {
 public:
  DriveContractTest() {
    const auto& [create_drive, block_size] = GetParam();
    geometry.block_size = block_size;
    drive = create_drive(*this);
  }
};

}  // namespace zonestore
