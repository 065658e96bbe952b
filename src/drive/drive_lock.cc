#include "drive/drive_lock.h"

#include <sys/file.h>

#include <chrono>
#include <thread>

#include "base/file_descriptor.h"

namespace zonestore {

Result<void> lock_drive(int descriptor) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_error(ErrorCode::kIoError, "flock failed: {}", describe_errno());
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return make_error(ErrorCode::kAlreadyExists, "it is in use by another target, or is listed twice");
}

}  // namespace zonestore
