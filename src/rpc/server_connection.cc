#include "rpc/server_connection.h"

#include <absl/cleanup/cleanup.h>

#include "rpc/handshake.h"
#include "rpc/peer_clock.h"
#include "rpc/zero_copy_sender.h"
#include "runtime/when_any.h"

namespace zonestore {
namespace {

constexpr int kPongsPerSilenceTimeout = 4;
// Handlers that were running when the queue filled still reply. Above this multiple of the limit, replies are dropped.
constexpr size_t kReplyDropFactor = 4;

// Running handlers share ownership of it, so it may outlive its stream.
class ServerConnection final : public ReplySink, public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(EventLoop& loop, const TcpTransportOptions& options)
      : loop_(loop), options_(options), sender_(options) {}

  void send_reply(uint64_t call_id, Result<RpcMessage>&& reply) override {
    if (is_closed_) return;
    --running_call_count_;
    if (batch_.get_size() > kReplyDropFactor * options_.max_queued_bytes) {
      reply = make_error(ErrorCode::kUnknownOutcome, "reply dropped: queued_bytes={} are unread", batch_.get_size());
    }
    enqueue_frame(make_reply_frame(call_id, std::move(reply)));
  }

  Task<Result<void>> read_requests(Stream& stream, FrameDecoder& decoder, RequestCallback on_request) {
    // Only writes wait for the BatchPacer's period. The connection of their lane is the one that carries payloads.
    stream.set_urgent_input([](std::string_view) { return true; });
    while (true) {
      while (batch_.get_size() > options_.max_queued_bytes || running_call_count_ > options_.max_concurrent_calls) {
        co_await batch_written_.wait();
      }
      ZS_CO_ASSIGN(std::optional<Frame> frame, decoder.take_frame(kMaxRpcMessageBytes));
      if (!frame) {
        const TimePoint deadline = loop_.get_time() + options_.keepalive_interval + options_.stall_timeout;
        ZS_CO_TRY(decoder.add_input(co_await stream.read_some(deadline)));
      } else if (frame->type == FrameType::kRequest) {
        if (client_clock_.estimate_delay(frame->timing, loop_.get_time()) > frame->timing.timeout) {
          enqueue_frame({.type = FrameType::kExpired, .call_id = frame->call_id});
          continue;
        }
        if (!frame->message.payload.empty()) stream.set_urgent_input(nullptr);
        ++running_call_count_;
        on_request(*std::move(frame), shared_from_this());
      } else if (frame->type == FrameType::kPing) {
        client_clock_.estimate_delay(frame->timing, loop_.get_time());
        enqueue_frame({.type = FrameType::kPong});
      } else if (frame->type == FrameType::kReceipt) {
        sender_.release_batches(frame->call_id);
      } else {
        co_return make_error(ErrorCode::kCorruption, "client sent frame type={}", std::to_underlying(frame->type));
      }
    }
  }

  Task<Result<void>> write_replies(Stream& stream) {
    while (true) {
      if (batch_.get_size() == 0) co_await frame_enqueued_.wait();
      if (!batch_.try_write(stream)) ZS_CO_TRY(co_await write_batch(stream));
      batch_written_.notify_all();
    }
  }

  // Shows the client that the connection is alive during a slow handler or the transfer of a large request.
  Task<Result<void>> send_unsolicited_pongs(const FrameDecoder& decoder) {
    while (true) {
      co_await loop_.sleep_for(options_.silence_timeout / kPongsPerSilenceTimeout);
      if (batch_.get_size() == 0 && (running_call_count_ > 0 || decoder.has_input()))
        enqueue_frame({.type = FrameType::kPong});
    }
  }

  void close() {
    is_closed_ = true;
    batch_ = {};
  }

  Task<> drain_stream(std::unique_ptr<Stream> stream) {
    if (sender_.has_retained_batches()) co_await sender_.drain_stream(loop_, std::move(stream));
  }

 private:
  Task<Result<void>> write_batch(Stream& stream) {
    BufferChain bytes = batch_.take_bytes();
    if (!sender_.accepts_batch(bytes)) return stream.write_all(std::move(bytes), options_.stall_timeout);
    batch_.add_frame({.type = FrameType::kReceipt, .call_id = ++last_receipt_id_});
    bytes.append(batch_.take_bytes());
    return sender_.write_batch(stream, std::move(bytes), last_receipt_id_);
  }

  void enqueue_frame(Frame&& frame) {
    batch_.add_frame(std::move(frame));
    loop_.notify_at_flush(frame_enqueued_);
  }

  EventLoop& loop_;
  const TcpTransportOptions& options_;
  ZeroCopySender sender_;
  PeerClock client_clock_;
  uint64_t last_receipt_id_ = 0;
  FrameBatch batch_;
  size_t running_call_count_ = 0;
  bool is_closed_ = false;
  Condition frame_enqueued_;
  Condition batch_written_;
};

}  // namespace

Task<Result<void>> serve_rpc_connection(EventLoop& loop, const TcpTransportOptions& options, CpuThrottle& tls_throttle,
                                        std::unique_ptr<Stream> stream, RequestCallback on_request) {
  const TimePoint deadline = loop.get_time() + options.connect_timeout;
  if (options.tls) {
    ZS_CO_ASSIGN(stream, co_await options.tls->accept_session(std::move(stream), deadline, &tls_throttle));
  }
  FrameDecoder decoder;
  ZS_CO_TRY(co_await authenticate_as_server(*stream, decoder, options, deadline));
  const auto connection = std::make_shared<ServerConnection>(loop, options);
  absl::Cleanup close_connection = [&] { connection->close(); };
  const Result<void> result =
      co_await when_any(connection->read_requests(*stream, decoder, std::move(on_request)),
                        connection->write_replies(*stream), connection->send_unsolicited_pongs(decoder));
  std::move(close_connection).Invoke();
  co_await connection->drain_stream(std::move(stream));
  co_return result;
}

}  // namespace zonestore
