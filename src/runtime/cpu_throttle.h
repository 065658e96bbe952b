#pragma once

#include <functional>

#include "runtime/event_loop.h"

namespace zonestore {

// Passes expensive steps, such as those of TLS handshakes, to run_computation() in FIFO order and a few at a
// time. So a burst of them delays neither the event loop nor the process's other computations.
class CpuThrottle {
 public:
  explicit CpuThrottle(EventLoop& loop) : loop_(loop) {}

  // Returns how long `step` was queued. It must own everything that it uses.
  // Errors: kTimeout if `deadline` passes first; `step` then does not run.
  Task<Result<Duration>> run_step(TimePoint deadline, std::move_only_function<void()> step);

 private:
  // The second one runs while the loop learns of the end of the first.
  static constexpr uint64_t kMaxConcurrentStepCount = 2;

  EventLoop& loop_;
  Semaphore slots_{kMaxConcurrentStepCount};
};

}  // namespace zonestore
