#pragma once

#include <liburing.h>

#include "runtime/stream.h"

namespace zonestore {

// Socket I/O through io_uring: one system call per loop iteration submits every send and receive and waits.
// ZONESTORE_IO_URING=1 selects it. It is off by default because it is no faster (journal/hot-path.md).
class SocketRing {
 public:
  // `epoll` reports the descriptors that are not streams.
  explicit SocketRing(int epoll);
  ~SocketRing() { io_uring_queue_exit(&ring_); }

  // Returns whether `epoll` has events.
  bool poll_completions(Duration timeout);

 private:
  friend class UringStream;
  struct Operation;

  io_uring_sqe* get_submission_entry();
  void provide_buffer(uint16_t buffer_id);
  Buffer take_buffer(uint16_t buffer_id, size_t size);

  io_uring ring_{};
  int epoll_;
  bool is_epoll_watched_ = false;
  Buffer buffer_ring_;
  std::vector<Buffer> buffers_;
};

std::unique_ptr<Stream> create_uring_stream(EventLoop& loop, FileDescriptor socket);

}  // namespace zonestore
