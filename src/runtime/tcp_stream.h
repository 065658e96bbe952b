#pragma once

#include "runtime/background_sender.h"
#include "runtime/socket_address.h"
#include "runtime/stream.h"

namespace zonestore {

// Returns a non-blocking TCP socket of the family of `address`.
Result<FileDescriptor> open_tcp_socket(const SocketAddress& address);

// A Stream on a non-blocking socket. A short read or write shows that the next one would block, so it waits for the
// next edge without a system call that returns EAGAIN.
class TcpStream final : public Stream {
 public:
  TcpStream(EventLoop& loop, FileDescriptor socket);

  static Task<Result<std::unique_ptr<Stream>>> connect(EventLoop& loop, SocketAddress address, TimePoint deadline,
                                                       StreamPriority priority);

  bool try_read(TimePoint deadline, Result<Buffer>& result) override;
  void notify_when_readable(Timer& timer, TimePoint deadline) override;
  Task<Result<void>> write_all(BufferChain bytes, Duration stall_timeout) override {
    return write_bytes(std::move(bytes), stall_timeout, /*by_reference=*/false);
  }
  Task<Result<void>> write_all_by_reference(BufferChain bytes, Duration stall_timeout) override {
    return write_bytes(std::move(bytes), stall_timeout, /*by_reference=*/true);
  }
  Task<Result<void>> write_behind(BufferChain bytes, Duration stall_timeout) override;
  Task<size_t> wait_for_write_capacity(Duration timeout) override;
  size_t try_write(std::string_view bytes) override;
  Task<> shutdown_write() override;
  std::string get_peer_address() const override;
  void prioritize_events() override { watcher_.prioritize_events(); }
  void set_urgent_input(InputFilter filter) override { watcher_.set_urgent_input(filter); }
  TimePoint get_arrival_time() const override { return arrival_time_; }
  void backdate_input(TimePoint time) override;
  bool has_peer_closed() const override;
  void restart_read_burst() override { read_burst_bytes_ = 0; }

 private:
  Task<Result<void>> write_bytes(BufferChain bytes, Duration stall_timeout, bool by_reference);
  // Makes one attempt and removes what it wrote from `bytes`.
  Result<void> write_some(BufferChain& bytes, bool by_reference);

  EventLoop& loop_;
  FileDescriptor socket_;
  DescriptorWatcher watcher_;
  size_t read_burst_bytes_ = 0;
  size_t write_burst_bytes_ = 0;
  TimePoint write_burst_time_;
  TimePoint arrival_time_;
  size_t backdated_byte_count_ = 0;  // The next unread bytes, which count as arrived at backdated_time_.
  TimePoint backdated_time_;
  TimePoint write_behind_time_;
  std::unique_ptr<BackgroundSender> background_sender_;
};

}  // namespace zonestore
