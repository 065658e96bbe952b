#include "drive/io_ring.h"

#include <liburing.h>
#include <sys/eventfd.h>

#include <boost/container/small_vector.hpp>
#include <cstring>
#include <optional>

namespace zonestore {
namespace {

constexpr unsigned kQueueDepth = 128;

}  // namespace

struct IoRing::Request {
  BufferChain bytes;
  boost::container::small_vector<iovec, 4> vectors;
  Semaphore::Permit queue_slot;
  std::optional<Completion> completion;
  Condition completed;
  std::shared_ptr<Request> kernel_reference;  // Set from submission to completion.
};

IoRing::IoRing(EventLoop& event_loop)
    : event_loop_(event_loop), completion_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)), queue_slots_(kQueueDepth) {}

Result<std::unique_ptr<IoRing>> IoRing::create(EventLoop& event_loop, unsigned setup_flags, std::string_view path) {
  std::unique_ptr<IoRing> created(new IoRing(event_loop));
  auto ring = std::make_unique<io_uring>();
  int status = io_uring_queue_init(kQueueDepth, ring.get(), setup_flags);
  if (status == 0) {
    created->ring_ = std::move(ring);
    status = io_uring_register_eventfd(created->ring_.get(), created->completion_event_.get());
  }
  if (status < 0) {
    return make_error(
        ErrorCode::kIoError,
        "cannot set up io_uring for path={}: {}; allow io_uring (seccomp, kernel.io_uring_disabled) or use "
        "the memory backend",
        path, describe_errno(-status));
  }
  created->scope_.spawn(created->submit_requests());
  created->scope_.spawn(created->process_completions());
  return created;
}

IoRing::~IoRing() {
  scope_.cancel_tasks();
  if (!ring_) return;
  while (queue_slots_.get_available_units() < kQueueDepth) {
    io_uring_submit_and_wait(ring_.get(), 1);
    reap_completions();
  }
  io_uring_queue_exit(ring_.get());
}

Task<IoRing::Completion> IoRing::execute_request(BufferChain bytes, EntryBuilder build_entry) {
  const auto request = std::make_shared<Request>();
  for (const Buffer& buffer : bytes) request->vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  request->bytes = std::move(bytes);
  request->queue_slot = co_await queue_slots_.acquire();
  request->kernel_reference = request;

  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  std::memset(entry, 0, (ring_->flags & IORING_SETUP_SQE128) != 0 ? 2 * sizeof(*entry) : sizeof(*entry));
  build_entry(*entry, {request->vectors.data(), request->vectors.size()});
  io_uring_sqe_set_data(entry, request.get());
  request_queued_.notify_all();

  while (!request->completion) co_await request->completed.wait();
  co_return *request->completion;
}

Task<> IoRing::submit_requests() {
  while (true) {
    while (io_uring_sq_ready(ring_.get()) == 0) co_await request_queued_.wait();
    co_await event_loop_.wait_for_flush();
    // Submission fails only while the kernel is short of memory.
    if (io_uring_submit(ring_.get()) <= 0) co_await event_loop_.sleep_for(1ms);
  }
}

Task<> IoRing::process_completions() {
  DescriptorWatcher watcher(event_loop_, completion_event_.get());
  while (true) {
    co_await watcher.wait_until_readable();
    reap_completions();
  }
}

void IoRing::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    const auto request = std::move(static_cast<Request*>(io_uring_cqe_get_data(completion))->kernel_reference);
    request->completion =
        Completion{completion->res, (ring_->flags & IORING_SETUP_CQE32) != 0 ? completion->big_cqe[0] : 0};
    request->queue_slot.reset();
    request->completed.notify_all();
    io_uring_cqe_seen(ring_.get(), completion);
  }
}

}  // namespace zonestore
