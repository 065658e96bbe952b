#pragma once

#include "base/result.h"

namespace zonestore {

// Locks a drive's file or device until `descriptor` is closed. Blocks for up to 2 s, because the kernel holds a killed
// process's lock until that process's I/O has completed. Errors: kAlreadyExists, kIoError.
Result<void> lock_drive(int descriptor);

}  // namespace zonestore
