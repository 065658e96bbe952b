#pragma once

#include <algorithm>
#include <optional>
#include <random>

#include "base/log.h"
#include "runtime/task_scope.h"

namespace zonestore {

// A Runtime on a virtual clock, for unit tests.
class ManualRuntime : public Runtime {
 public:
  explicit ManualRuntime(uint64_t seed = 1) : random_(seed) {}

  TimePoint get_time() const override { return now_; }
  int64_t get_unix_time_ms() const override { return 1'800'000'000'000 + (now_.time_since_epoch() / 1ms); }
  uint64_t generate_random() override { return random_(); }
  void add_timer(Timer& timer) override { timers_.add_timer(timer); }

  // Runs all tasks, advancing the clock, until `task` ends.
  void run_task(Task<> task) {
    TaskScope scope;
    scope.spawn(std::move(task));
    for (run_ready_tasks(); !scope.empty(); run_ready_tasks()) {
      const std::optional<TimePoint> deadline = timers_.get_next_deadline();
      ZS_CHECK(deadline.has_value(), "deadlock: the task is suspended and no timer is pending");
      now_ = std::max(now_, *deadline);
      timers_.expire_timers(now_);
    }
  }

  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> value;
    const auto store_value = [&]() -> Task<> { value.emplace(co_await task); };
    run_task(store_value());
    ZS_CHECK(value.has_value());
    return *std::move(value);
  }

  void run_for(Duration duration) {
    const auto sleep = [&]() -> Task<> { co_await sleep_for(duration); };
    run_task(sleep());
  }

  // Advances the clock without running any task, as a pause of the process does.
  void skip_time(Duration duration) { now_ += duration; }

 private:
  TimePoint now_ = TimePoint(1h);
  std::mt19937_64 random_;
  TimerQueue timers_;
};

}  // namespace zonestore
