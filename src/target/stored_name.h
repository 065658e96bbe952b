#pragma once

#include <memory>
#include <span>
#include <string>

#include "drive/zoned_drive.h"
#include "runtime/runtime.h"

namespace zonestore {

// Returns the target name that most of `drives` store, or `default_name` if none stores another more often. A target
// without a configured name therefore keeps its identity when the hostname changes.
Task<std::string> find_stored_target_name(Runtime& runtime, std::span<const std::unique_ptr<ZonedDrive>> drives,
                                          std::string default_name);

}  // namespace zonestore
