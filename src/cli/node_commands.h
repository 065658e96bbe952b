#pragma once

#include "cli/settings.h"
#include "drive/zoned_drive.h"
#include "runtime/event_loop.h"

namespace zonestore {

// Each runs one node until SIGTERM or SIGINT. On SIGTERM a gateway first hands its ranges over.
Result<void> run_gateway(Settings settings);
Result<void> run_target(Settings settings);
Result<void> run_controller(Settings settings);

using DriveFactory = std::function<Result<std::vector<std::unique_ptr<ZonedDrive>>>(EventLoop&)>;
// Like run_target(), with other drives than the configured ones.
Result<void> serve_drives(Settings settings, const DriveFactory& create_drives);

Result<DriveGeometry> make_drive_geometry(const DriveSettings& settings);

}  // namespace zonestore
