#pragma once

#include "rpc/frame.h"
#include "rpc/tcp_transport.h"
#include "rpc/zero_copy_sender.h"

namespace zonestore {

// The calling side of one lane to one peer. It connects on demand, and again after a failure.
class ClientConnection {
 public:
  ClientConnection(EventLoop& loop, const TcpTransportOptions& options, CallTable& calls, std::string address,
                   RpcLane lane);

  // Errors: kUnreachable during the backoff after a failed attempt to connect, kOverloaded.
  Result<void> enqueue_call(RpcCall& call, RpcMessage&& request);
  // From now on the connection is closed when it has had no call for `timeout`. The next call opens it again.
  void set_idle_timeout(Duration timeout) { idle_timeout_ = timeout; }

 private:
  static void fail_calls(IntrusiveList<RpcCall>& calls, const Error& error);
  bool is_idle() const;
  Duration limit_timeout(Duration timeout) const;
  void request_write(TimePoint time);
  Task<> run_sessions();
  Task<Result<std::unique_ptr<Stream>>> open_session(FrameDecoder& decoder);
  // These three run for the lifetime of a session, and end only with an error.
  Task<Result<void>> read_replies(Stream& stream, FrameDecoder& decoder);
  Task<Result<void>> write_requests(Stream& stream);
  Task<Result<void>> detect_silence();
  Task<Result<void>> write_batch(Stream& stream, BufferChain bytes, uint64_t last_call_id);

  EventLoop& loop_;
  const TcpTransportOptions& options_;
  CallTable& calls_;
  const std::string address_;
  const RpcLane lane_;
  Duration idle_timeout_;
  TimePoint last_call_time_;
  Semaphore queue_bytes_;
  Semaphore call_slots_;
  IntrusiveList<RpcCall> unsent_calls_;
  IntrusiveList<RpcCall> sent_calls_;
  TimePoint next_write_time_;  // Of queued requests, a receipt or a ping.
  Condition write_requested_;
  TimePoint backoff_deadline_;
  Error connect_error_;
  bool has_received_since_check_ = false;
  bool has_unanswered_frame_ = false;
  uint64_t unsent_receipt_id_ = 0;
  uint32_t clock_epoch_ = 0;
  ZeroCopySender sender_;  // The id of a batch is its last call id, so a reply to that or a later call releases it.
  // While it has a task, the batches of sender_ belong to an abandoned stream and new requests are copied.
  TaskScope drain_scope_;
  TaskScope scope_;
};

}  // namespace zonestore
