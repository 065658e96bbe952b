#pragma once

#include <deque>

#include "rpc/call_table.h"
#include "rpc/tcp_transport.h"

namespace zonestore {

// The calling side of one lane to one peer. It connects on demand, and again after a failure.
class ClientConnection {
 public:
  ClientConnection(EventLoop& loop, const TcpTransportOptions& options, CallTable& calls, std::string address);
  ~ClientConnection();

  // Errors: kUnreachable during the backoff after a failed attempt to connect, kOverloaded.
  Result<void> enqueue_call(CallTable::Call& call);

 private:
  // Requests whose memory the kernel may still refer to. Call ids increase along the stream, so a reply to
  // `last_call_id` or a later call shows that the peer has read them.
  struct RetainedBatch {
    uint64_t last_call_id = 0;
    BufferChain bytes;
  };

  Task<> run_sessions();
  Task<Result<std::unique_ptr<Stream>>> open_session(FrameDecoder& decoder);
  // These three run for the lifetime of a session, and end only with an error.
  Task<Result<void>> read_replies(Stream& stream, FrameDecoder& decoder);
  Task<Result<void>> write_requests(Stream& stream);
  Task<Result<void>> detect_silence();
  Task<Result<void>> write_batch(Stream& stream, BufferChain bytes, uint64_t last_call_id);
  void release_batches(uint64_t replied_call_id);
  Task<> drain_abandoned_stream(std::unique_ptr<Stream> stream);

  EventLoop& loop_;
  const TcpTransportOptions& options_;
  CallTable& calls_;
  const std::string address_;
  Semaphore queue_bytes_;
  Semaphore call_slots_;
  IntrusiveList<CallTable::Call> unsent_calls_;
  IntrusiveList<CallTable::Call> sent_calls_;
  Condition call_enqueued_;
  TimePoint backoff_deadline_;
  Error connect_error_;
  bool has_received_since_check_ = false;
  bool has_unanswered_frame_ = false;
  std::deque<RetainedBatch> retained_batches_;
  // While it has a task, retained_batches_ belong to an abandoned stream and new requests are copied.
  TaskScope drain_scope_;
  TaskScope scope_;
};

}  // namespace zonestore
