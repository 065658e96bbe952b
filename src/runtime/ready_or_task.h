#pragma once

#include <concepts>
#include <optional>

#include "runtime/task.h"

namespace zonestore {

// The result of a function that usually need not wait: its value, or else a task that produces the value. Only the task
// costs a coroutine frame. A coroutine may also have this return type.
template <typename T>
class [[nodiscard]] ReadyOrTask {
 public:
  using promise_type = Task<T>::promise_type;

  // NOLINTBEGIN(google-explicit-constructor, bugprone-unchecked-optional-access)
  ReadyOrTask() : value_(std::in_place) {}
  template <std::convertible_to<T> Value>
  ReadyOrTask(Value&& value) : value_(std::in_place, std::forward<Value>(value)) {}
  ReadyOrTask(Task<T> task) : task_(std::move(task)) {}

  bool is_ready() const { return !task_; }
  // Requires: is_ready().
  T take_value() { return *std::move(value_); }

  bool await_ready() const noexcept { return is_ready(); }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    return task_->await_suspend(continuation);
  }
  T await_resume() { return task_ ? task_->await_resume() : take_value(); }
  // NOLINTEND(google-explicit-constructor, bugprone-unchecked-optional-access)

 private:
  std::optional<T> value_;
  std::optional<Task<T>> task_;
};

}  // namespace zonestore
