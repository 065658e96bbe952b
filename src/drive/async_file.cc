#include "drive/async_file.h"

#include <liburing.h>
#include <sys/eventfd.h>

#include <cstdlib>
#include <cstring>
#define K(c) ([]{static bool v=getenv("K")&&strchr(getenv("K"),c);return v;}())
namespace zonestore {
namespace {

constexpr unsigned kQueueDepth = 128;

}  // namespace

struct AsyncFile::Request {
  Buffer buffer;
  Semaphore::Permit queue_slot;
  std::optional<int> result;
  Condition completed;
  std::shared_ptr<Request> kernel_reference;  // Set from submission to completion.
};

AsyncFile::AsyncFile(EventLoop& event_loop, FileDescriptor file, std::string path)
    : event_loop_(event_loop),
      file_(std::move(file)),
      path_(std::move(path)),
      completion_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      queue_slots_(kQueueDepth) {}

Result<std::unique_ptr<AsyncFile>> AsyncFile::create(EventLoop& event_loop, FileDescriptor file, std::string path) {
  std::unique_ptr<AsyncFile> created(new AsyncFile(event_loop, std::move(file), std::move(path)));
  auto ring = std::make_unique<io_uring>();
  int status = io_uring_queue_init(kQueueDepth, ring.get(), 0);
  if (status == 0) {
    created->ring_ = std::move(ring);
    status = io_uring_register_eventfd(created->ring_.get(), created->completion_event_.get());
  }
  if (status < 0) {
    return make_error(
        ErrorCode::kIoError,
        "cannot set up io_uring for path={}: {}; allow io_uring (seccomp, kernel.io_uring_disabled) or use "
        "the memory backend",
        created->path_, describe_errno(-status));
  }
  created->scope_.spawn(created->submit_requests());
  created->scope_.spawn(created->process_completions());
  return created;
}

AsyncFile::~AsyncFile() {
  scope_.cancel_tasks();
  if (!ring_) return;
  while (queue_slots_.get_available_units() < kQueueDepth) {
    io_uring_submit_and_wait(ring_.get(), 1);
    reap_completions();
  }
  io_uring_queue_exit(ring_.get());
}

Task<Result<void>> AsyncFile::read_bytes(uint64_t offset, Buffer buffer) {
  return execute_request(IORING_OP_READ, "read", offset, std::move(buffer));
}

Task<Result<void>> AsyncFile::write_bytes(uint64_t offset, Buffer buffer) {
  return execute_request(IORING_OP_WRITE, "write", offset, std::move(buffer));
}

Task<Result<void>> AsyncFile::sync_data() { return execute_request(IORING_OP_FSYNC, "fdatasync", 0, {}); }

Task<Result<void>> AsyncFile::execute_request(int opcode, const char* operation_name, uint64_t offset, Buffer buffer) {
  const auto length = static_cast<int>(buffer.size());
  const auto request = std::make_shared<Request>();
  request->buffer = std::move(buffer);
  request->queue_slot = co_await queue_slots_.acquire();
  request->kernel_reference = request;

  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  io_uring_prep_rw(opcode, entry, file_.get(), request->buffer.data(), length, offset);
  entry->fsync_flags = opcode == IORING_OP_FSYNC ? IORING_FSYNC_DATASYNC : 0; if (K('d') && opcode==IORING_OP_WRITE) entry->rw_flags=RWF_DSYNC;
  io_uring_sqe_set_data(entry, request.get());
  request_queued_.notify_all();

  while (!request->result) co_await request->completed.wait();
  const int result = request->result.value_or(0);
  if (result == length) co_return {};
  co_return make_error(ErrorCode::kIoError, "{} of path={} offset={} length={} failed: {}", operation_name, path_,
                       offset, length, result < 0 ? describe_errno(-result) : "short transfer");
}

Task<> AsyncFile::submit_requests() {
  while (true) {
    while (io_uring_sq_ready(ring_.get()) == 0) co_await request_queued_.wait();
    co_await event_loop_.wait_for_flush();
    // Submission fails only while the kernel is short of memory.
    if (io_uring_submit(ring_.get()) <= 0) co_await event_loop_.sleep_for(1ms);
  }
}

Task<> AsyncFile::process_completions() {
  DescriptorWatcher watcher(event_loop_, completion_event_.get());
  while (true) {
    co_await watcher.wait_until_readable();
    reap_completions();
  }
}

void AsyncFile::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    const auto request = std::move(static_cast<Request*>(io_uring_cqe_get_data(completion))->kernel_reference);
    request->result = completion->res;
    request->queue_slot.reset();
    request->completed.notify_all();
    io_uring_cqe_seen(ring_.get(), completion);
  }
}

}  // namespace zonestore
