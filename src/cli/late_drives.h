#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace zonestore {

// A configured drive that a target has started without.
struct UnopenedDrive {
  std::string path;
  bool was_absent = false;  // Otherwise the path existed, and may have been inaccessible.
  // A shorter file may be a copy in progress. It is 0 for a device.
  uint64_t min_file_size = 0;
};

// Returns the path of the first of `drives` that becomes complete and accessible, as a disk does that is mounted after
// its target has started. It never returns for a drive that was unusable for another reason, and creates no file.
Task<std::string> wait_for_late_drive(EventLoop& loop, std::vector<UnopenedDrive> drives);

}  // namespace zonestore
