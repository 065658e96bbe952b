#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/task.h"

namespace zonestore {

class EventLoop;

// Runs blocking functions on threads that it starts on demand and reuses. Thread-safe.
class WorkerPool {
 public:
  // Each thread first calls `initialize_thread`, unless that is null.
  explicit WorkerPool(size_t max_thread_count, void (*initialize_thread)() = nullptr)
      : max_thread_count_(max_thread_count), initialize_thread_(initialize_thread) {}

  // If the pool has no thread and the system refuses one, `function` runs inside this call.
  void post(std::move_only_function<void()> function);
  // post() as a task of `loop`. Cancellation skips a function that has not started, and does not await one that has.
  Task<> run_function(EventLoop& loop, std::move_only_function<void()> function);

 private:
  void run_functions(const std::stop_token& stop_token);

  const size_t max_thread_count_;
  void (*const initialize_thread_)();
  std::mutex mutex_;
  std::condition_variable_any function_posted_;
  std::deque<std::move_only_function<void()>> functions_;
  size_t unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace zonestore
