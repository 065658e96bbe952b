#pragma once

#include "cli/settings.h"
#include "drive/zoned_drive.h"

namespace zonestore {

// Each runs one node until SIGTERM or SIGINT. On SIGTERM a gateway first hands its ranges over.
Result<void> run_gateway(Settings settings);
Result<void> run_target(Settings settings);
Result<void> run_controller(Settings settings);

Result<DriveGeometry> make_drive_geometry(const DriveSettings& settings);

}  // namespace zonestore
