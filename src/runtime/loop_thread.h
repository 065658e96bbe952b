#pragma once

#include <functional>
#include <string>
#include <thread>

#include "runtime/event_loop.h"

namespace zonestore {

// A thread that runs an EventLoop. Destruction cancels its tasks and joins it.
class LoopThread {
 public:
  // `name` has at most 15 characters.
  explicit LoopThread(const std::string& name);
  ~LoopThread() { loop_->stop(); }

  // Thread-safe. Tasks start in the order of the calls, and the captures of `start_task` live until its task ends.
  void spawn_task(std::move_only_function<Task<>(EventLoop&)> start_task);

 private:
  // Both are on the stack of `thread_`.
  EventLoop* loop_ = nullptr;
  TaskScope* scope_ = nullptr;
  std::jthread thread_;
};

}  // namespace zonestore
