#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>

namespace zonestore {

// An element leaves its list when it is destroyed.
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// A suspended coroutine. It lives in that coroutine's frame, so destroying the coroutine removes it from any queue.
struct Waiter : ListHook {
  std::coroutine_handle<> handle;
};

// Moves `waiter` to the end of the calling thread's ready queue. Coroutines resume only from that queue, so code that
// wakes a task is never reentered by it.
void schedule_waiter(Waiter& waiter);

// Resumes the calling thread's ready coroutines in FIFO order until none is ready.
void run_ready_tasks();
bool has_ready_tasks();

}  // namespace zonestore
