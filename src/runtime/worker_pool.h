#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace zonestore {

// Runs blocking functions on threads that it starts on demand and reuses. Thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  // If the pool has no thread and the system refuses one, `function` runs inside this call.
  void post(std::move_only_function<void()> function);

 private:
  void run_functions(const std::stop_token& stop_token);

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any function_posted_;
  std::deque<std::move_only_function<void()>> functions_;
  size_t unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace zonestore
