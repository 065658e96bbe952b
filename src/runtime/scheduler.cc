#include "runtime/scheduler.h"

namespace zonestore {
namespace {

thread_local IntrusiveList<Waiter> ready_queue;

}  // namespace

void schedule_waiter(Waiter& waiter) {
  waiter.unlink();
  ready_queue.push_back(waiter);
}

void WaiterHandoff::await_suspend(std::coroutine_handle<> handle) {
  second.callback = Callback(handle);
  ready_queue.push_front(second);
  first.unlink();
  ready_queue.push_front(first);
}

void run_ready_tasks() {
  while (!ready_queue.empty()) {
    const Callback callback = ready_queue.front().callback;
    ready_queue.pop_front();
    callback();
  }
}

bool has_ready_tasks() { return !ready_queue.empty(); }

}  // namespace zonestore
