#pragma once

#include <memory>

#include "drive/zoned_drive.h"

namespace zonestore {

// Stands for a drive that could not be opened, so that its target reports it as failed. Every command returns
// kNotFound with the message of `cause`: like a detached drive, it may be intact.
std::unique_ptr<ZonedDrive> create_failed_drive(std::string name, const DriveGeometry& geometry, Error cause);

}  // namespace zonestore
