#pragma once

#include <chrono>
#include <functional>
#include <future>

#include "base/result.h"

namespace zonestore {

// As TargetConfig::drive_timeout, which applies once the drive is open.
inline constexpr std::chrono::seconds kDriveOpenTimeout{30};

// Runs `function` on a new thread, and waits for it. Errors: kIoError once that thread has slept for `timeout` without
// waking, as it does on a disk that hangs. It then continues, so `function` must own everything that it uses.
Result<void> run_with_stall_timeout(std::move_only_function<void()> function, std::chrono::milliseconds timeout);

// The same for a `function` that returns a Result. A value that arrives after the timeout is destroyed.
template <typename Function>
std::invoke_result_t<Function> open_with_stall_timeout(Function function,
                                                       std::chrono::milliseconds timeout = kDriveOpenTimeout) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  ZS_TRY(run_with_stall_timeout(std::move(task), timeout));
  return result.get();
}

}  // namespace zonestore
