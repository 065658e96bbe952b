#pragma once

#include <optional>

#include "runtime/sync.h"

namespace zonestore {

// A task that runs beside its owner. Unlike TaskScope::spawn(), construction runs it until it first suspends, and the
// owner can wait for several tasks and a deadline on one Condition. Destruction cancels the task.
template <typename T>
class RunningTask {
 public:
  // Notifies `ended` when the task ends, which may be during this call.
  RunningTask(Task<T> task, Condition& ended) : handle_(run_task(std::move(task), ended).handle) {}
  RunningTask(const RunningTask&) = delete;
  RunningTask& operator=(const RunningTask&) = delete;
  ~RunningTask() { handle_.destroy(); }

  // Null until the task has ended.
  T* get_result() { return result_ ? &*result_ : nullptr; }

 private:
  struct Driver {
    struct promise_type {
      Driver get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_always final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() noexcept { std::terminate(); }
    };

    std::coroutine_handle<> handle;
  };

  Driver run_task(Task<T> task, Condition& ended) {
    Task<T> owned = std::move(task);
    result_.emplace(co_await owned);
    ended.notify_all();
  }

  std::optional<T> result_;
  std::coroutine_handle<> handle_;
};

}  // namespace zonestore
