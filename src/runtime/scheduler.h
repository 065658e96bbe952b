#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>

namespace zonestore {

// An element leaves its list when it is destroyed.
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// Resumes a coroutine, or calls a method. It owns nothing.
class Callback {
 public:
  Callback() = default;
  explicit Callback(std::coroutine_handle<> handle)
      : Callback([](void* frame) { std::coroutine_handle<>::from_address(frame).resume(); }, handle.address()) {}

  template <auto kMethod, typename Object>
  static Callback bind_method(Object& object) {
    return {[](void* argument) { (static_cast<Object*>(argument)->*kMethod)(); }, &object};
  }

  explicit operator bool() const { return function_ != nullptr; }
  void operator()() const { function_(argument_); }

 private:
  Callback(void (*function)(void*), void* argument) : function_(function), argument_(argument) {}

  void (*function_)(void*) = nullptr;
  void* argument_ = nullptr;
};

// It lives in the coroutine frame or the object of its callback, so destroying that removes it from any queue.
struct Waiter : ListHook {
  Callback callback;
};

// Moves `waiter` to the end of the calling thread's ready queue. Coroutines resume only from that queue, so code that
// wakes a task is never reentered by it.
void schedule_waiter(Waiter& waiter);

// Awaiting it runs `ready_waiter` and then the awaiting coroutine, ahead of the rest of the ready queue.
struct [[nodiscard]] WaiterHandoff : std::suspend_always {
  explicit WaiterHandoff(Waiter& ready_waiter) : first(ready_waiter) {}
  void await_suspend(std::coroutine_handle<> handle);

  Waiter& first;
  Waiter second;
};

// Runs the calling thread's ready waiters in FIFO order until none is ready.
void run_ready_tasks();
bool has_ready_tasks();

}  // namespace zonestore
