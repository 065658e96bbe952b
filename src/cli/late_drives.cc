#include "cli/late_drives.h"

#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 500ms;

// The calls run on another thread, because they block on a disk that hangs.
Task<bool> is_drive_available(EventLoop& loop, UnopenedDrive drive) {
  return loop.run_blocking([drive = std::move(drive)] {
    struct stat status = {};
    return stat(drive.path.c_str(), &status) == 0 && access(drive.path.c_str(), R_OK | W_OK) == 0 &&
           std::cmp_greater_equal(status.st_size, drive.min_file_size);
  });
}

}  // namespace

Task<std::string> wait_for_late_drive(EventLoop& loop, std::vector<UnopenedDrive> drives) {
  std::string path;
  Condition found;
  TaskScope scope;
  for (const UnopenedDrive& drive : drives) {
    scope.spawn([&]() -> Task<> {
      // A damaged file would otherwise restart its target forever.
      if (!drive.was_absent && co_await is_drive_available(loop, drive)) co_return;
      while (!co_await is_drive_available(loop, drive)) co_await loop.sleep_for(kPollInterval);
      path = drive.path;
      found.notify_all();
    });
  }
  while (path.empty()) co_await found.wait();
  co_return path;
}

}  // namespace zonestore
