#pragma once

#include <boost/intrusive/set.hpp>
#include <chrono>
#include <cstdint>
#include <optional>

#include "runtime/batch_pacer.h"
#include "runtime/reference_time.h"
#include "runtime/scheduler.h"

namespace zonestore {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Schedules `waiter` at `deadline`. Destruction cancels it.
struct Timer : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  bool operator<(const Timer& other) const { return deadline < other.deadline; }
  void cancel() {
    unlink();
    unsorted_hook.unlink();
  }

  TimePoint deadline;
  bool is_step = false;  // See Runtime::wait_for_step().
  Waiter waiter;
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> unsorted_hook;
};

// The pending timers of one Runtime. Timers with equal deadlines expire in insertion order.
class TimerQueue {
 public:
  void add_timer(Timer& timer) { timers_.insert(timer); }

  std::optional<TimePoint> get_next_deadline() const {
    return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->deadline);
  }

  void expire_timers(TimePoint now) {
    while (!timers_.empty() && timers_.begin()->deadline <= now) {
      schedule_waiter(timers_.begin()->waiter);
      timers_.erase(timers_.begin());
    }
  }

 private:
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
};

// The only source of time and randomness for protocol code. One instance per thread or simulated process.
class Runtime {
 public:
  struct [[nodiscard]] SleepAwaiter : std::suspend_always {
    SleepAwaiter(Runtime& owner, TimePoint deadline, bool is_step = false) : runtime(owner) {
      timer.deadline = deadline;
      timer.is_step = is_step;
    }
    void await_suspend(std::coroutine_handle<> handle) {
      timer.waiter.callback = Callback(handle);
      runtime.add_timer(timer);
    }

    Runtime& runtime;
    Timer timer;
  };

  virtual ~Runtime() = default;

  // Monotonic. It may stop or jump forward, so safety never depends on it.
  virtual TimePoint get_time() const = 0;
  // Milliseconds since the Unix epoch. It may jump in either direction.
  virtual int64_t get_unix_time_ms() const = 0;
  // Uniform and suitable for unique ids, but not for secrets.
  virtual uint64_t generate_random() = 0;
  // A timer expires in a later iteration of the event loop, even if its deadline has passed.
  virtual void add_timer(Timer& timer) = 0;

  SleepAwaiter sleep_until(TimePoint deadline) { return {*this, deadline}; }
  SleepAwaiter sleep_for(Duration duration) { return {*this, get_time() + duration}; }
  // Resumes after every ready task has run and I/O has been polled.
  SleepAwaiter yield() { return {*this, TimePoint()}; }
  // Background work awaits it before each step of about 100 us. Steps run in FIFO order after the ready
  // tasks, and only for a bounded time per iteration, however many tasks wait.
  SleepAwaiter wait_for_step() { return {*this, TimePoint(), /*is_step=*/true}; }

  // Bounds on the true Unix time that hold if either get_unix_time_ms() or the reference time is right.
  int64_t get_min_unix_time_ms() const { return reference_time.get_lower_bound_ms(get_unix_time_ms()); }
  int64_t get_max_unix_time_ms() const { return reference_time.get_upper_bound_ms(get_unix_time_ms(), get_time()); }

  ReferenceTime reference_time;
  BatchPacer batch_pacer;
};

}  // namespace zonestore
