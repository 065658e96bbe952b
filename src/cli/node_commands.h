#pragma once

#include "cli/late_drives.h"
#include "cli/settings.h"
#include "controller/controller_config.h"
#include "drive/zoned_drive.h"
#include "runtime/event_loop.h"

namespace zonestore {

// Each runs one node until SIGTERM or SIGINT. On SIGTERM a gateway first hands its ranges over.
Result<void> run_gateway(Settings settings);
Result<void> run_target(Settings settings);
Result<void> run_controller(Settings settings);

// Like run_controller(), with other thresholds than the default ones.
Result<void> run_controller_with_balancer(Settings settings, const BalancerConfig& balancer);

struct TargetDrives {
  std::vector<std::unique_ptr<ZonedDrive>> drives;
  std::vector<UnopenedDrive> unopened_drives;  // The target restarts when one of them becomes available.
};

using DriveFactory = std::function<Result<TargetDrives>(EventLoop&)>;
// Like run_target(), with other drives than the configured ones.
Result<void> serve_drives(Settings settings, const DriveFactory& create_drives);

Result<DriveGeometry> make_drive_geometry(const DriveSettings& settings);

}  // namespace zonestore
