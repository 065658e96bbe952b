#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace zonestore::lsm {

// Yields between the steps of background work. After a long iteration of the event loop it allows more steps before the
// next yield, so that the work keeps its share of a saturated thread.
class StepPacer {
 public:
  explicit StepPacer(Runtime& runtime) : runtime_(runtime) {}

  Task<> end_step() {
    if (--remaining_step_count_ > 0) co_return;
    const TimePoint yield_time = runtime_.get_time();
    co_await runtime_.yield();
    remaining_step_count_ = std::min<int64_t>((runtime_.get_time() - yield_time) / kTimePerStep, kMaxStepCount);
  }

 private:
  static constexpr Duration kTimePerStep = 500us;  // Several times the duration of a step.
  static constexpr int64_t kMaxStepCount = 128;

  Runtime& runtime_;
  int64_t remaining_step_count_ = 0;
};

}  // namespace zonestore::lsm
