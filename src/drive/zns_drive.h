#pragma once

#include <filesystem>
#include <memory>

#include "drive/zoned_drive.h"

namespace zonestore {

class EventLoop;

// Opens the NVMe zoned namespace whose block device is `path`, and reads its geometry and zone states. Fails, without
// a write, if the namespace is mounted or open in another drive; the code is kNotFound if `path` does not exist.
// Blocks. The drive is used on the thread of `event_loop`, which must outlive it.
Result<std::unique_ptr<ZonedDrive>> open_zns_drive(EventLoop& event_loop, const std::filesystem::path& path);

}  // namespace zonestore
