#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "runtime/event_loop.h"

struct io_uring;  // NOLINT(readability-identifier-naming): declared by liburing.

namespace zonestore {

// Asynchronous I/O on one file through io_uring. The requests of one event loop iteration share a system call.
// A cancelled request still executes, and keeps its buffer until then. Errors: kIoError, also for a short transfer.
class AsyncFile {
 public:
  static Result<std::unique_ptr<AsyncFile>> create(EventLoop& event_loop, FileDescriptor file, std::string path);
  AsyncFile(const AsyncFile&) = delete;
  AsyncFile& operator=(const AsyncFile&) = delete;
  // Blocks until the kernel has released every buffer.
  ~AsyncFile();

  // Fills `buffer`.
  Task<Result<void>> read_bytes(uint64_t offset, Buffer buffer);
  // Completes once `bytes` would survive a power loss. Requires: at most IOV_MAX buffers.
  Task<Result<void>> write_durably(uint64_t offset, BufferChain bytes);

 private:
  struct Request;

  AsyncFile(EventLoop& event_loop, FileDescriptor file, std::string path);

  Task<Result<void>> execute_request(int opcode, uint64_t offset, BufferChain bytes);
  Task<> submit_requests();
  Task<> process_completions();
  void reap_completions();

  EventLoop& event_loop_;
  FileDescriptor file_;
  std::string path_;
  FileDescriptor completion_event_;
  std::unique_ptr<io_uring> ring_;
  Semaphore queue_slots_;
  Condition request_queued_;
  TaskScope scope_;
};

}  // namespace zonestore
