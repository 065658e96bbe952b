#pragma once

#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/event_loop.h"

namespace zonestore {

class TlsContext;

// A byte stream that allows one read and one write at a time. The stream supplies the read buffers and owns the bytes
// being written, so the interface suits both readiness and completion I/O. Destruction closes it.
class Stream {
 public:
  class [[nodiscard]] ReadAwaiter {
   public:
    ReadAwaiter(Stream& stream, TimePoint deadline) : stream_(stream), deadline_(deadline) {}

    bool await_ready() { return stream_.try_read(deadline_, result_); }
    void await_suspend(std::coroutine_handle<> handle) {
      handle_ = handle;
      timer_.waiter.callback = Callback::bind_method<&ReadAwaiter::retry_read>(*this);
      stream_.notify_when_readable(timer_, deadline_);
    }
    Result<Buffer> await_resume() { return std::move(result_); }

   private:
    void retry_read() {
      timer_.cancel();
      if (await_ready()) {
        handle_.resume();
      } else {
        stream_.notify_when_readable(timer_, deadline_);
      }
    }

    Stream& stream_;
    TimePoint deadline_;
    std::coroutine_handle<> handle_;
    Timer timer_;
    Result<Buffer> result_;
  };

  virtual ~Stream() = default;

  // Returns the next bytes, or an empty buffer at the end of the stream. A large result is a slice of a shared block
  // of 272 KiB: copy bytes that will be kept for long. Cancellation and kTimeout lose no bytes.
  // Errors: kTimeout, kConnectionLost.
  ReadAwaiter read_some(TimePoint deadline) { return {*this, deadline}; }
  // Sets the result of read_some(), or returns false if that needs a wait.
  virtual bool try_read(TimePoint deadline, Result<Buffer>& result) = 0;
  // Schedules the waiter of `timer` when try_read() should be repeated.
  virtual void notify_when_readable(Timer& timer, TimePoint deadline) = 0;
  // About how many bytes have arrived that cannot be read until their TLS record is complete.
  virtual size_t get_incomplete_record_bytes() const { return 0; }

  // After an error or a cancellation an unknown prefix has been written.
  // Errors: kTimeout (the peer accepted nothing for `stall_timeout`), kConnectionLost.
  virtual Task<Result<void>> write_all(BufferChain bytes, Duration stall_timeout) = 0;

  // Writes what needs no wait, and returns its size. It leaves an error to the write_all() of the remainder.
  virtual size_t try_write(std::string_view /*bytes*/) { return 0; }

  // Returns about how many bytes write_all() would write without a wait, or 0 if there is no room within `timeout`.
  virtual Task<size_t> wait_for_write_capacity(Duration /*timeout*/) { co_return SIZE_MAX; }

  // Like write_all(), but the kernel may refer to the memory of `bytes`. The caller keeps a reference to it until the
  // peer has read the bytes or closed the connection. Requires: SIGPIPE is blocked or ignored.
  virtual Task<Result<void>> write_all_by_reference(BufferChain bytes, Duration stall_timeout) {
    return write_all(std::move(bytes), stall_timeout);
  }

  // Like write_all(), but a worker thread may still be sending the bytes when it returns. The next write of either kind
  // follows them, and reports their failure. For a long transfer, which must end with write_all().
  virtual Task<Result<void>> write_behind(BufferChain bytes, Duration stall_timeout) {
    return write_all(std::move(bytes), stall_timeout);
  }

  // Sends the end of the stream. Reading remains possible.
  virtual Task<> shutdown_write() = 0;

  // The numeric HOST:PORT of the other end.
  virtual std::string get_peer_address() const = 0;

  // When the bytes of the last read arrived: the time of that read, unless they were backdated.
  virtual TimePoint get_arrival_time() const = 0;
  // Declares that the bytes of the last read, and those that await reading, may have arrived as early as `time`.
  virtual void backdate_input(TimePoint time) = 0;
  // Whether the peer's end of stream or reset has arrived, even if unread bytes precede it.
  virtual bool has_peer_closed() const = 0;
  // Like has_peer_closed(), but also finds TLS's close_notify, for which it reads ahead. No bytes are lost.
  // Requires: no read is in progress.
  virtual bool poll_for_close() { return has_peer_closed(); }
  // Lets the next try_read() succeed although the stream has read its share of the loop's iteration.
  virtual void restart_read_burst() {}

  // An overloaded event loop then serves this stream in every iteration. For connections within the cluster, so that a
  // backlog of clients delays neither heartbeats nor requests in progress. Call it at most once.
  virtual void prioritize_events() {}
  // See DescriptorWatcher::set_urgent_input(). The filter receives the bytes below TLS.
  virtual void set_urgent_input(InputFilter /*filter*/) {}
};

// kHigh calls Stream::prioritize_events() before the connection is established.
enum class StreamPriority : uint8_t { kNormal, kHigh };

// Connects to HOST:PORT, where HOST is a name, an IPv4 address or a bracketed IPv6 address. With `tls`, it also
// verifies that the peer's certificate names HOST. Every failure is kUnreachable.
Task<Result<std::unique_ptr<Stream>>> connect_stream(EventLoop& loop, std::string address, Duration timeout,
                                                     std::shared_ptr<TlsContext> tls = nullptr,
                                                     StreamPriority priority = StreamPriority::kNormal);

}  // namespace zonestore
