#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace zonestore {

template <typename T>
struct TaskValue {
  void return_value(T&& result) { value.emplace(std::move(result)); }
  void return_value(const T& result) { value.emplace(result); }
  T take_value() { return *std::move(value); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take_value() {}
};

// A coroutine that starts when it is awaited or passed to TaskScope::spawn(), and stays on one thread.
//
// Cancellation is destruction: destroying a suspended task destroys its local variables and the task that it awaits,
// and it never resumes. Every awaitable therefore unregisters itself in its destructor, and memory that the kernel may
// still access is not owned by a coroutine frame alone. Destructors perform no I/O, because the simulator crashes a
// process by destroying it. An exception that leaves a task terminates the process.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace zonestore
