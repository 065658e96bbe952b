#pragma once

#include <memory>

#include "base/buffer.h"
#include "runtime/event_loop.h"

namespace zonestore {

// Sends bytes to a socket on a worker thread, while the event loop obtains the next ones (journal/large-bodies.md). The
// worker stops once the socket fails, or once it stays full or the queue empty for a millisecond.
class BackgroundSender {
 public:
  // Returns null, and leaves `bytes` unchanged, if the calling thread has a sender already or no descriptor is free.
  static std::unique_ptr<BackgroundSender> try_start(EventLoop& loop, int socket, BufferChain& bytes);

  BackgroundSender(const BackgroundSender&) = delete;
  BackgroundSender& operator=(const BackgroundSender&) = delete;
  ~BackgroundSender();

  // Waits for space in the queue. Returns false, and leaves `bytes` unchanged, if the worker has stopped.
  Task<bool> try_enqueue(BufferChain& bytes);
  // Waits until the worker has stopped, and returns the bytes that it has not sent.
  Task<BufferChain> finish_sending();

 private:
  struct SharedState;

  BackgroundSender(EventLoop& loop, FileDescriptor socket, BufferChain bytes);

  std::shared_ptr<SharedState> state_;
  TaskScope worker_;
};

}  // namespace zonestore
