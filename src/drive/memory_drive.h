#pragma once

#include <memory>
#include <string>

#include "drive/zoned_drive.h"

namespace zonestore {

// Creates an empty drive in pre-faulted memory. Appends copy once and reads do not copy. Its content ends with it.
Result<std::unique_ptr<ZonedDrive>> create_memory_drive(std::string name, const DriveGeometry& geometry);

}  // namespace zonestore
