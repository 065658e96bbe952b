#include "drive/async_file.h"

#include <liburing.h>
#include <sys/eventfd.h>

#include <boost/container/small_vector.hpp>

namespace zonestore {
namespace {

constexpr unsigned kQueueDepth = 128;

}  // namespace

struct AsyncFile::Request {
  BufferChain bytes;
  boost::container::small_vector<iovec, 4> vectors;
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
  return execute_request(IORING_OP_READV, offset, std::move(buffer));
}

Task<Result<void>> AsyncFile::write_durably(uint64_t offset, BufferChain bytes) {
  return execute_request(IORING_OP_WRITEV, offset, std::move(bytes));
}

Task<Result<void>> AsyncFile::execute_request(int opcode, uint64_t offset, BufferChain bytes) {
  const bool is_write = opcode == IORING_OP_WRITEV;
  const auto length = static_cast<int>(bytes.size());
  const auto request = std::make_shared<Request>();
  for (const Buffer& buffer : bytes) request->vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  request->bytes = std::move(bytes);
  request->queue_slot = co_await queue_slots_.acquire();
  request->kernel_reference = request;

  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  io_uring_prep_rw(opcode, entry, file_.get(), request->vectors.data(), request->vectors.size(), offset);
  entry->rw_flags = is_write ? RWF_DSYNC : 0;
  io_uring_sqe_set_data(entry, request.get());
  request_queued_.notify_all();

  while (!request->result) co_await request->completed.wait();
  const int result = request->result.value_or(0);
  if (result == length) co_return {};
  co_return make_error(ErrorCode::kIoError, "{} of path={} offset={} length={} failed: {}", is_write ? "write" : "read",
                       path_, offset, length, result < 0 ? describe_errno(-result) : "short transfer");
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
