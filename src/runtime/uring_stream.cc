#include "runtime/uring_stream.h"

#include <poll.h>

#include <climits>

#include "base/log.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

constexpr unsigned kQueueDepth = 1024;
constexpr uint16_t kBufferCount = 16;
constexpr size_t kBufferBytes = size_t{272} << 10;
constexpr size_t kMinSliceBytes = size_t{16} << 10;
constexpr size_t kPageBytes = 4096;

}  // namespace

struct SocketRing::Operation {
  std::shared_ptr<Operation> kernel_reference;  // Set until the completion.
  std::optional<int> result;
  Condition completed;
  Buffer input;
  BufferChain output;
  std::vector<iovec> vectors;
  msghdr message{};
};

SocketRing::SocketRing(int epoll) : epoll_(epoll), buffer_ring_(Buffer::allocate_aligned(kPageBytes, kPageBytes)) {
  ZS_CHECK(io_uring_queue_init(kQueueDepth, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  std::fill_n(buffer_ring_.mutable_data(), kPageBytes, 0);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.data()),
                                .ring_entries = kBufferCount};
  ZS_CHECK(io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
  buffers_.resize(kBufferCount);
  for (uint16_t buffer_id = 0; buffer_id < kBufferCount; ++buffer_id) provide_buffer(buffer_id);
}

io_uring_sqe* SocketRing::get_submission_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  return io_uring_get_sqe(&ring_);
}

void SocketRing::provide_buffer(uint16_t buffer_id) {
  Buffer& buffer = buffers_[buffer_id];
  if (buffer.size() < kBufferBytes / 4) buffer = Buffer::allocate(kBufferBytes);
  // In C++, the header's flexible array has the wrong offset. The tail is the last field of the first entry.
  auto* entries = reinterpret_cast<io_uring_buf*>(buffer_ring_.mutable_data());
  io_uring_buf& entry = entries[entries->resv++ % kBufferCount];
  entry.addr = reinterpret_cast<uintptr_t>(buffer.data());
  entry.len = buffer.size();
  entry.bid = buffer_id;
}

Buffer SocketRing::take_buffer(uint16_t buffer_id, size_t size) {
  Buffer& buffer = buffers_[buffer_id];
  Buffer bytes = size < kMinSliceBytes ? Buffer::copy_from(buffer.view().substr(0, size)) : buffer.take_prefix(size);
  provide_buffer(buffer_id);
  return bytes;
}

bool SocketRing::poll_completions(Duration timeout) {
  if (!std::exchange(is_epoll_watched_, true)) {
    io_uring_sqe* entry = get_submission_entry();
    io_uring_prep_poll_add(entry, epoll_, POLLIN);
    io_uring_sqe_set_data(entry, nullptr);
  }
  __kernel_timespec wait_time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  io_uring_cqe* completion = nullptr;
  io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &wait_time, nullptr);
  for (; io_uring_peek_cqe(&ring_, &completion) == 0; io_uring_cqe_seen(&ring_, completion)) {
    auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(completion));
    if (operation == nullptr) {
      is_epoll_watched_ = false;
      continue;
    }
    operation->result = completion->res;
    if ((completion->flags & IORING_CQE_F_BUFFER) != 0) {
      operation->input = take_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT, std::max(completion->res, 0));
    }
    operation->completed.notify_all();
    operation->kernel_reference.reset();
  }
  return !is_epoll_watched_;
}

class UringStream final : public Stream {
 public:
  UringStream(EventLoop& loop, FileDescriptor socket)
      : loop_(loop), ring_(*loop.get_socket_ring()), socket_(std::move(socket)) {}

  ~UringStream() override {
    // Queued entries must resolve the descriptor before it is reused. The shutdown completes them.
    io_uring_submit(&ring_.ring_);
    shutdown(socket_.get(), SHUT_RDWR);
  }

  Task<Result<Buffer>> read_some(TimePoint deadline) override {
    while (!read_->result || *read_->result == -ENOBUFS) {
      if (!read_->kernel_reference) {
        io_uring_sqe* entry = ring_.get_submission_entry();
        io_uring_prep_recv(entry, socket_.get(), nullptr, 0, 0);
        entry->flags |= IOSQE_BUFFER_SELECT;
        entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
        start_operation(entry, read_);
      }
      if (loop_.get_time() >= deadline) co_return make_error(ErrorCode::kTimeout, "read timed out");
      co_await read_->completed.wait_until(loop_, deadline);
    }
    const int size = *std::exchange(read_->result, {});
    if (size < 0) co_return make_error(ErrorCode::kConnectionLost, "recv: {}", describe_errno(-size));
    co_return std::exchange(read_->input, {});
  }

  Task<Result<void>> write_all(BufferChain bytes, Duration stall_timeout) override {
    if (write_->kernel_reference) co_return make_error(ErrorCode::kConnectionLost, "an earlier write was cancelled");
    write_->output = std::move(bytes);
    while (!write_->output.empty()) {
      write_->vectors.clear();
      for (const Buffer& buffer : write_->output)
        write_->vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
      write_->message = {.msg_iov = write_->vectors.data(),
                         .msg_iovlen = std::min<size_t>(write_->vectors.size(), IOV_MAX)};
      io_uring_sqe* entry = ring_.get_submission_entry();
      io_uring_prep_sendmsg(entry, socket_.get(), &write_->message, MSG_NOSIGNAL);
      start_operation(entry, write_);
      co_await write_->completed.wait_for(loop_, stall_timeout);
      if (!write_->result)
        co_return make_error(ErrorCode::kTimeout, "peer accepted no bytes for {}s", to_seconds(stall_timeout));
      const int size = *write_->result;
      if (size < 0) co_return make_error(ErrorCode::kConnectionLost, "sendmsg: {}", describe_errno(-size));
      write_->output.remove_prefix(size);
    }
    co_return {};
  }

  Task<> shutdown_write() override {
    shutdown(socket_.get(), SHUT_WR);
    co_return;
  }

  std::string get_peer_address() const override {
    SocketAddress address;
    if (getpeername(socket_.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0) return {};
    return address.to_string();
  }

 private:
  using Operation = SocketRing::Operation;

  static void start_operation(io_uring_sqe* entry, const std::shared_ptr<Operation>& operation) {
    io_uring_sqe_set_data(entry, operation.get());
    operation->result.reset();
    operation->kernel_reference = operation;
  }

  EventLoop& loop_;
  SocketRing& ring_;
  FileDescriptor socket_;
  const std::shared_ptr<Operation> read_ = std::make_shared<Operation>();
  const std::shared_ptr<Operation> write_ = std::make_shared<Operation>();
};

std::unique_ptr<Stream> create_uring_stream(EventLoop& loop, FileDescriptor socket) {
  return std::make_unique<UringStream>(loop, std::move(socket));
}

}  // namespace zonestore
