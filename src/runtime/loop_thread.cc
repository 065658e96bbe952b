#include "runtime/loop_thread.h"

#include <pthread.h>

#include <future>

namespace zonestore {

LoopThread::LoopThread(const std::string& name) {
  std::promise<void> started;
  const std::future<void> start = started.get_future();
  thread_ = std::jthread([this, name, promise = std::move(started)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    EventLoop loop;
    TaskScope scope;
    loop_ = &loop;
    scope_ = &scope;
    promise.set_value();
    loop.run();
  });
  start.wait();
}

void LoopThread::spawn_task(std::move_only_function<Task<>(EventLoop&)> start_task) {
  loop_->post([this, owned = std::move(start_task)]() mutable {
    scope_->spawn(std::bind_front(std::move(owned), std::ref(*loop_)));
  });
}

}  // namespace zonestore
