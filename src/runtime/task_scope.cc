#include "runtime/task_scope.h"

namespace zonestore {

// The frame destroys itself when it ends, which removes its entry from the scope.
struct TaskScope::RootTask {
  struct promise_type : Entry {
    RootTask get_return_object() {
      handle = std::coroutine_handle<promise_type>::from_promise(*this);
      return {this};
    }
    promise_type() {}  // NOLINT(modernize-use-equals-default): an aggregate would be initialized from the arguments.
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }
  };

  Entry* entry;
};

TaskScope::RootTask TaskScope::run_task(Task<> task) {
  co_await task;
  task_ended_.notify_all();
}

void TaskScope::spawn(Task<> task) {
  Entry& entry = *run_task(std::move(task)).entry;
  tasks_.push_back(entry);
  entry.start.callback = Callback(entry.handle);
  schedule_waiter(entry.start);
}

void TaskScope::start_task(Task<> task) {
  Entry& entry = *run_task(std::move(task)).entry;
  tasks_.push_back(entry);
  entry.handle.resume();
}

void TaskScope::cancel_tasks() {
  while (!tasks_.empty()) tasks_.back().handle.destroy();
  task_ended_.notify_all();
}

Task<> TaskScope::join_tasks() {
  while (!tasks_.empty()) co_await task_ended_.wait();
}

}  // namespace zonestore
