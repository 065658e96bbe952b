#pragma once

#include <filesystem>
#include <memory>

#include "drive/zoned_drive.h"

namespace zonestore {

class EventLoop;

// Opens the drive stored in the file `path`, or creates and preallocates it if the file is missing or has size 0.
// Fails, without changing the file, if another drive has it open, if it is not a drive file, or if it has another
// geometry. Blocks. The drive is used on the thread of `event_loop`, which must outlive it.
Result<std::unique_ptr<ZonedDrive>> open_file_drive(EventLoop& event_loop, const std::filesystem::path& path,
                                                    const DriveGeometry& geometry);

}  // namespace zonestore
