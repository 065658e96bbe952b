#pragma once

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "runtime/event_loop.h"

// NOLINTBEGIN(readability-identifier-naming): declared by liburing.
struct io_uring;
struct io_uring_sqe;
// NOLINTEND(readability-identifier-naming)

namespace zonestore {

// An io_uring on an event loop. The requests of one iteration share a system call.
// A cancelled request still executes, and keeps its buffers until then.
class IoRing {
 public:
  struct Completion {
    int result = 0;
    uint64_t extended_result = 0;  // Only with IORING_SETUP_CQE32.
  };
  // Fills a zeroed submission entry. The vectors describe the request's buffers, and stay valid until it completes.
  using EntryBuilder = absl::FunctionRef<void(io_uring_sqe&, std::span<const iovec>)>;

  // `path` names the drive in the error message.
  static Result<std::unique_ptr<IoRing>> create(EventLoop& event_loop, unsigned setup_flags, std::string_view path);
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  // Blocks until the kernel has released every buffer.
  ~IoRing();

  Task<Completion> execute_request(BufferChain bytes, EntryBuilder build_entry);

 private:
  struct Request;

  explicit IoRing(EventLoop& event_loop);

  Task<> submit_requests();
  Task<> process_completions();
  void reap_completions();

  EventLoop& event_loop_;
  FileDescriptor completion_event_;
  std::unique_ptr<io_uring> ring_;
  Semaphore queue_slots_;
  Condition request_queued_;
  TaskScope scope_;
};

}  // namespace zonestore
