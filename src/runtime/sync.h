#pragma once

#include <cstdint>
#include <memory>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

// A condition variable for the tasks of one thread. Waiters recheck their predicate in a loop.
class Condition {
 public:
  struct [[nodiscard]] Awaiter : std::suspend_always {
    Awaiter(Condition& owner, Runtime* timer_runtime, TimePoint deadline) : condition(owner), runtime(timer_runtime) {
      timer.deadline = deadline;
    }
    void await_suspend(std::coroutine_handle<> handle) {
      timer.waiter.callback = Callback(handle);
      condition.waiters_.push_back(timer.waiter);
      if (runtime != nullptr) runtime->add_timer(timer);
    }
    void await_resume() { timer.cancel(); }

    Condition& condition;
    Runtime* runtime;
    Timer timer;
  };

  Awaiter wait() { return {*this, nullptr, {}}; }
  // These resume at the notification or the deadline, whichever is first.
  Awaiter wait_until(Runtime& runtime, TimePoint deadline) { return {*this, &runtime, deadline}; }
  Awaiter wait_for(Runtime& runtime, Duration timeout) { return {*this, &runtime, runtime.get_time() + timeout}; }

  // For code that is not a coroutine.
  void add_waiter(Waiter& waiter) {
    waiter.unlink();
    waiters_.push_back(waiter);
  }

  void notify_all() {
    while (!waiters_.empty()) schedule_waiter(waiters_.front());
  }
  void take_waiters(Condition& other) { waiters_.splice(waiters_.end(), other.waiters_); }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A FIFO counting semaphore for the tasks of one thread. It must outlive its permits and waiters.
class Semaphore {
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->release_units(unit_count); }
    uint64_t unit_count;
  };

 public:
  // Returns its units when it is destroyed or reset.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(uint64_t unit_count) : available_units_(unit_count) {}

  // Requires: `unit_count` does not exceed the initial count.
  Task<Permit> acquire(uint64_t unit_count = 1);
  // Returns a null permit if acquire() would wait.
  Permit try_acquire(uint64_t unit_count = 1);
  uint64_t get_available_units() const { return available_units_; }

 private:
  struct QueueEntry : ListHook {
    Condition may_proceed;
  };

  void release_units(uint64_t unit_count);

  uint64_t available_units_;
  IntrusiveList<QueueEntry> queue_;
};

}  // namespace zonestore
