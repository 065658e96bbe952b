#include "runtime/background_sender.h"

#include <fcntl.h>
#include <poll.h>

#include <condition_variable>
#include <variant>

#include "base/probe.h"
#include "runtime/computation.h"
#include "runtime/mailbox.h"
#include "runtime/page_splicer.h"

namespace zonestore {
namespace {

constexpr auto kIdleTimeout = 1ms;
constexpr size_t kMaxQueuedBytes = size_t{1536} << 10;

// One sender per thread bounds the queued memory, and leaves workers for other computations.
thread_local bool has_sender = false;

// Returns false if the socket has failed, or has stayed full for kIdleTimeout.
bool try_send_all(int socket, BufferChain& bytes) {
  while (!bytes.empty()) {
    pollfd request{.fd = socket, .events = POLLOUT};
    if (const ssize_t size = send_buffers(socket, bytes, /*by_reference=*/false).sent_bytes; size > 0) {
      bytes.remove_prefix(size);
    } else if (errno != EAGAIN || poll(&request, 1, kIdleTimeout.count()) <= 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

struct BackgroundSender::SharedState {
  void run_worker() {
    std::unique_lock lock(mutex);
    while (changed.wait_for(lock, kIdleTimeout, [&] { return !queue.empty() || is_finishing; }) && !queue.empty()) {
      BufferChain bytes = std::exchange(queue, {});
      lock.unlock();
      progress->send_message({});
      const bool is_sent = try_send_all(socket.get(), bytes);
      lock.lock();
      if (is_sent) continue;
      bytes.append(std::move(queue));
      queue = std::move(bytes);
      break;
    }
    has_stopped = true;
    socket = {};
    progress->send_message({});
  }

  void request_finish() {
    const std::scoped_lock lock(mutex);
    is_finishing = true;
    changed.notify_one();
  }

  FileDescriptor socket;  // A duplicate, because the worker may outlive the stream.
  std::shared_ptr<Mailbox<std::monostate>> progress;
  std::mutex mutex;  // Guards the members below.
  std::condition_variable changed;
  BufferChain queue;
  bool is_finishing = false;
  bool has_stopped = false;
};

std::unique_ptr<BackgroundSender> BackgroundSender::try_start(EventLoop& loop, int socket, BufferChain& bytes) {
  if (has_sender) return nullptr;
  FileDescriptor duplicate(fcntl(socket, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_open()) return nullptr;
  return std::unique_ptr<BackgroundSender>(new BackgroundSender(loop, std::move(duplicate), std::move(bytes)));
}

BackgroundSender::BackgroundSender(EventLoop& loop, FileDescriptor socket, BufferChain bytes)
    : state_(std::make_shared<SharedState>()) {
  ZS_PROBE("host.background_sender_started");
  has_sender = true;
  state_->socket = std::move(socket);
  state_->progress = std::make_shared<Mailbox<std::monostate>>(loop);
  state_->queue = std::move(bytes);
  worker_.start_task(run_computation(loop, [state = state_] { state->run_worker(); }));
}

BackgroundSender::~BackgroundSender() {
  has_sender = false;
  state_->request_finish();
}

Task<bool> BackgroundSender::try_enqueue(BufferChain& bytes) {
  while (true) {
    {
      const std::scoped_lock lock(state_->mutex);
      if (state_->has_stopped) co_return false;
      if (state_->queue.size() < kMaxQueuedBytes) {
        state_->queue.append(std::move(bytes));
        state_->changed.notify_one();
        co_return true;
      }
    }
    co_await state_->progress->receive_messages();
  }
}

Task<BufferChain> BackgroundSender::finish_sending() {
  state_->request_finish();
  co_await worker_.join_tasks();
  co_return std::exchange(state_->queue, {});
}

}  // namespace zonestore
