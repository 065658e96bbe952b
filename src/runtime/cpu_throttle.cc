#include "runtime/cpu_throttle.h"

#include <algorithm>

namespace zonestore {
namespace {

// An iteration also appears long if the thread was preempted or paused.
constexpr Duration kMaxSlice = 5ms;

}  // namespace

Task<Result<Duration>> CpuThrottle::run_step(TimePoint deadline, absl::FunctionRef<void()> step) {
  const TimePoint start_time = loop_.get_time();
  const Semaphore::Permit lock = co_await queue_lock_.acquire();
  // The loop's clock does not advance within an iteration.
  if (const TimePoint yield_time = TimePoint::clock::now(); yield_time >= slice_end_) {
    co_await loop_.yield();
    const TimePoint now = TimePoint::clock::now();
    slice_end_ = now + std::min((now - yield_time) / 3, kMaxSlice);
  }
  if (loop_.get_time() >= deadline) co_return make_error(ErrorCode::kTimeout, "the deadline passed in the CPU queue");
  step();
  co_return loop_.get_time() - start_time;
}

}  // namespace zonestore
