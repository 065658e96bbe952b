#include "runtime/cpu_throttle.h"

#include "runtime/computation.h"

namespace zonestore {

Task<Result<Duration>> CpuThrottle::run_step(TimePoint deadline, std::move_only_function<void()> step) {
  const TimePoint start_time = loop_.get_time();
  const Semaphore::Permit slot = co_await slots_.acquire();
  if (loop_.get_time() >= deadline) co_return make_error(ErrorCode::kTimeout, "the deadline passed in the CPU queue");
  const Duration queue_time = loop_.get_time() - start_time;
  co_await run_computation(loop_, std::move(step));
  co_return queue_time;
}

}  // namespace zonestore
