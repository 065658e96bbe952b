#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/event_loop.h"

namespace zonestore {

// Runs expensive steps, such as TLS handshakes, in FIFO order without making an iteration of the event loop long. An
// iteration runs one step, and further ones until they have taken a third as long as the rest of the iteration.
class CpuThrottle {
 public:
  explicit CpuThrottle(EventLoop& loop) : loop_(loop) {}

  // Returns how long `step` was queued. Errors: kTimeout if `deadline` passes first; `step` then does not run.
  Task<Result<Duration>> run_step(TimePoint deadline, absl::FunctionRef<void()> step);

 private:
  EventLoop& loop_;
  Semaphore queue_lock_{1};
  TimePoint slice_end_;
};

}  // namespace zonestore
