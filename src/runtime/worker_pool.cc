#include "runtime/worker_pool.h"

#include <algorithm>
#include <system_error>
#include <utility>
#include <variant>

#include "base/log.h"
#include "base/probe.h"
#include "runtime/mailbox.h"

namespace zonestore {

void WorkerPool::post(std::move_only_function<void()> function) {
  std::unique_lock lock(mutex_);
  try {
    if (threads_.size() < std::min(unfinished_count_ + 1, max_thread_count_))
      threads_.emplace_back(std::bind_front(&WorkerPool::run_functions, this));
  } catch (const std::system_error& error) {
    ZS_PROBE("host.thread_unavailable");
    log_warning("blocking calls are delayed, because no thread can start: {}", error.what());
  }
  if (threads_.empty()) {
    lock.unlock();
    function();
    return;
  }
  ++unfinished_count_;
  functions_.push_back(std::move(function));
  function_posted_.notify_one();
}

Task<> WorkerPool::run_function(EventLoop& loop, std::move_only_function<void()> function) {
  const auto completion = std::make_shared<Mailbox<std::monostate>>(loop);
  post([weak_completion = std::weak_ptr(completion), owned = std::move(function)]() mutable {
    const auto awaited_completion = weak_completion.lock();
    if (!awaited_completion) return;
    std::exchange(owned, nullptr)();
    awaited_completion->send_message({});
  });
  co_await completion->receive_messages();
}

void WorkerPool::run_functions(const std::stop_token& stop_token) {
  if (initialize_thread_ != nullptr) initialize_thread_();
  std::unique_lock lock(mutex_);
  while (function_posted_.wait(lock, stop_token, [&] { return !functions_.empty(); })) {
    auto function = std::move(functions_.front());
    functions_.pop_front();
    lock.unlock();
    std::exchange(function, nullptr)();
    lock.lock();
    --unfinished_count_;
  }
}

}  // namespace zonestore
