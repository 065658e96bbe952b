#pragma once

#include <concepts>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace zonestore {

// Owns concurrent tasks, and cancels them when it is destroyed. Declare it after every member or local variable that
// its tasks use. A task must not cancel or destroy the scope that owns it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_tasks(); }

  // The task starts from the ready queue, not inside this call. Tasks start in spawn order.
  void spawn(Task<> task);

  // Like spawn(), but runs the task inside this call until it first suspends.
  void start_task(Task<> task);

  // Runs `function()`, and keeps the captures of `function` alive until its task ends.
  template <std::invocable Function>
  void spawn(Function function) {
    spawn([](Function owned) -> Task<> { co_await owned(); }(std::move(function)));
  }

  void cancel_tasks();
  // Resumes when the scope has no task.
  Task<> join_tasks();
  bool empty() const { return tasks_.empty(); }

 private:
  struct RootTask;
  struct Entry : ListHook {
    std::coroutine_handle<> handle;
    Waiter start;
  };

  RootTask run_task(Task<> task);

  IntrusiveList<Entry> tasks_;
  Condition task_ended_;
};

// Runs `tasks` concurrently and returns their values in the same order.
template <typename T>
Task<std::vector<T>> when_all(std::vector<Task<T>> tasks) {
  std::vector<T> values(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn(
        [](Task<T> task, T* value) -> Task<> { *value = co_await task; }(std::move(tasks[index]), &values[index]));
  }
  co_await scope.join_tasks();
  co_return values;
}

// Cancels `task` and returns kTimeout if it has not ended after `timeout`.
template <typename T>
Task<Result<T>> run_with_timeout(Runtime& runtime, Duration timeout, Task<Result<T>> task) {
  std::optional<Result<T>> result;
  Condition ended;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    Task<Result<T>> owned = std::move(task);
    result.emplace(co_await owned);
    ended.notify_all();
  });
  co_await ended.wait_for(runtime, timeout);
  if (!result) co_return make_error(ErrorCode::kTimeout, "no result within timeout={}s", to_seconds(timeout));
  co_return *std::move(result);
}

}  // namespace zonestore
