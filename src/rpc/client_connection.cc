#include "rpc/client_connection.h"

#include "base/log.h"
#include "rpc/handshake.h"
#include "runtime/when_any.h"

namespace zonestore {
namespace {

constexpr int kChecksPerSilenceTimeout = 4;
// A receipt waits this long for a request with which to share a write.
constexpr Duration kMaxReceiptDelay = 200ms;
// Limits connect_timeout and silence_timeout of RpcLane::kProbe. TCP repeats a lost SYN after this time too.
constexpr Duration kProbeLaneTimeout = 1s;

}  // namespace

ClientConnection::ClientConnection(EventLoop& loop, const TcpTransportOptions& options, CallTable& calls,
                                   std::string address, RpcLane lane)
    : loop_(loop),
      options_(options),
      calls_(calls),
      address_(std::move(address)),
      lane_(lane),
      idle_timeout_(lane == RpcLane::kProbe ? Duration() : Duration::max()),
      queue_bytes_(options.max_queued_bytes),
      call_slots_(options.max_concurrent_calls),
      sender_(options) {}

Result<void> ClientConnection::enqueue_call(RpcCall& call, RpcMessage&& request) {
  if (loop_.get_time() < backoff_deadline_) return std::unexpected(connect_error_);
  call.queue_space_ =
      queue_bytes_.try_acquire(std::min(kFramePrefixBytes + request.get_size(), options_.max_queued_bytes));
  call.call_slot_ = call_slots_.try_acquire();
  if (!call.queue_space_ || !call.call_slot_) {
    call.queue_space_.reset();
    call.call_slot_.reset();
    return make_error(ErrorCode::kOverloaded,
                      "calls to address={} exceed max_queued_bytes={} or max_concurrent_calls={}", address_,
                      options_.max_queued_bytes, options_.max_concurrent_calls);
  }
  call.message_ = std::move(request);
  last_call_time_ = loop_.get_time();
  unsent_calls_.push_back(call);
  request_write(TimePoint());
  if (scope_.empty()) scope_.spawn(run_sessions());
  return {};
}

void ClientConnection::fail_calls(IntrusiveList<RpcCall>& calls, const Error& error) {
  while (!calls.empty()) calls.front().set_reply(std::unexpected(error));
}

bool ClientConnection::is_idle() const {
  return unsent_calls_.empty() && sent_calls_.empty() && unsent_receipt_id_ == 0 &&
         loop_.get_time() - last_call_time_ >= idle_timeout_;
}

Duration ClientConnection::limit_timeout(Duration timeout) const {
  return lane_ == RpcLane::kProbe ? std::min(timeout, kProbeLaneTimeout) : timeout;
}

void ClientConnection::request_write(TimePoint time) {
  if (time >= next_write_time_) return;
  next_write_time_ = time;
  loop_.notify_at_flush(write_requested_);
}

Task<> ClientConnection::run_sessions() {
  while (!unsent_calls_.empty()) {
    FrameDecoder decoder;
    auto stream = co_await open_session(decoder);
    if (!stream) {
      if (stream.error().message != connect_error_.message) log_warning("RPC: {}", stream.error().message);
      connect_error_ = stream.error();
      backoff_deadline_ = loop_.get_time() + options_.reconnect_backoff;
      fail_calls(unsent_calls_, connect_error_);
      co_return;
    }
    connect_error_ = {};
    unsent_receipt_id_ = 0;
    const auto result = co_await when_any(read_replies(**stream, decoder), write_requests(**stream), detect_silence());
    const std::string message = fmt::format("lost the connection to address={}: {}", address_, result.error().message);
    if (lane_ != RpcLane::kProbe && !is_idle()) log_info("RPC: {}", message);
    fail_calls(sent_calls_, {.code = ErrorCode::kConnectionLost, .message = message});
    if (drain_scope_.empty() && sender_.has_retained_batches())
      drain_scope_.spawn(sender_.drain_stream(loop_, *std::move(stream)));
  }
}

Task<Result<std::unique_ptr<Stream>>> ClientConnection::open_session(FrameDecoder& decoder) {
  const Duration timeout = limit_timeout(options_.connect_timeout);
  const TimePoint deadline = loop_.get_time() + timeout;
  ZS_CO_ASSIGN(auto stream, co_await connect_stream(loop_, address_, timeout, options_.tls, StreamPriority::kHigh));
  const Result<void> result = co_await authenticate_as_client(*stream, decoder, options_, deadline);
  if (result) co_return stream;
  co_return make_error(ErrorCode::kUnreachable, "handshake with address={}: {}", address_, result.error().message);
}

Task<Result<void>> ClientConnection::read_replies(Stream& stream, FrameDecoder& decoder) {
  while (true) {
    has_received_since_check_ = true;
    has_unanswered_frame_ = false;
    ZS_CO_ASSIGN(std::optional<Frame> frame, decoder.take_frame(kMaxRpcMessageBytes));
    if (!frame) {
      ZS_CO_TRY(decoder.add_input(co_await stream.read_some(TimePoint::max())));
    } else if (frame->type == FrameType::kReply || frame->type == FrameType::kError) {
      const uint64_t call_id = frame->call_id;
      if (drain_scope_.empty()) sender_.release_batches(call_id);
      RpcCall* call = calls_.find_call(call_id);
      if (call == nullptr) continue;
      const bool has_payload = !frame->message.payload.empty();
      call->set_reply(parse_reply_frame(*std::move(frame)));
      // The caller verifies the payload before the input of other connections evicts it from the processor's cache.
      if (has_payload) co_await WaiterHandoff(call->timer_.waiter);
    } else if (frame->type == FrameType::kExpired) {
      if (drain_scope_.empty()) sender_.release_batches(frame->call_id);
      RpcCall* call = calls_.find_call(frame->call_id);
      if (call == nullptr || loop_.get_time() >= call->timer_.deadline) continue;
      ++clock_epoch_;
      call->set_reply(make_error(ErrorCode::kOverloaded, "address={} dropped the request as expired", address_));
    } else if (frame->type == FrameType::kReceipt) {
      unsent_receipt_id_ = frame->call_id;
      request_write(loop_.get_time() + kMaxReceiptDelay);
    } else if (frame->type != FrameType::kPong) {
      co_return make_error(ErrorCode::kCorruption, "server sent frame type={}", std::to_underlying(frame->type));
    }
  }
}

Task<Result<void>> ClientConnection::write_requests(Stream& stream) {
  FrameBatch batch;
  uint64_t last_call_id = 0;
  while (true) {
    while (loop_.get_time() < next_write_time_) co_await write_requested_.wait_until(loop_, next_write_time_);
    if (is_idle()) co_return make_error(ErrorCode::kConnectionLost, "the connection is idle");
    const FrameTiming timing{.send_time = loop_.get_time(), .clock_epoch = clock_epoch_};
    if (unsent_calls_.empty() && unsent_receipt_id_ == 0) batch.add_frame({.type = FrameType::kPing, .timing = timing});
    const bool expects_answer = !unsent_calls_.empty() || unsent_receipt_id_ == 0;
    if (unsent_receipt_id_ != 0) {
      batch.add_frame({.type = FrameType::kReceipt, .call_id = std::exchange(unsent_receipt_id_, 0)});
    }
    while (!unsent_calls_.empty() && !batch.is_full()) {
      RpcCall& call = unsent_calls_.front();
      sent_calls_.splice(sent_calls_.end(), unsent_calls_, unsent_calls_.begin());
      call.queue_space_.reset();
      last_call_id = call.id_;
      batch.add_frame({.type = FrameType::kRequest,
                       .method_id = call.options_.method_id,
                       .call_id = call.id_,
                       .timing = {timing.send_time, call.timer_.deadline - timing.send_time, clock_epoch_},
                       .message = *std::move(call.message_)});
    }
    has_unanswered_frame_ |= expects_answer;
    if (unsent_calls_.empty()) next_write_time_ = loop_.get_time() + options_.keepalive_interval;
    if (!batch.try_write(stream)) ZS_CO_TRY(co_await write_batch(stream, batch.take_bytes(), last_call_id));
  }
}

Task<Result<void>> ClientConnection::write_batch(Stream& stream, BufferChain bytes, uint64_t last_call_id) {
  if (!drain_scope_.empty() || !sender_.accepts_batch(bytes))
    return stream.write_all(std::move(bytes), options_.stall_timeout);
  return sender_.write_batch(stream, std::move(bytes), last_call_id);
}

// It counts checks instead of reading the clock, so a pause of this process is not taken for the peer's silence.
Task<Result<void>> ClientConnection::detect_silence() {
  const Duration timeout = limit_timeout(options_.silence_timeout);
  for (int silent_check_count = 0; silent_check_count <= kChecksPerSilenceTimeout;) {
    co_await loop_.sleep_for(timeout / kChecksPerSilenceTimeout);
    const bool is_silent = !std::exchange(has_received_since_check_, false);
    silent_check_count = is_silent && (has_unanswered_frame_ || !sent_calls_.empty()) ? silent_check_count + 1 : 0;
  }
  co_return make_error(ErrorCode::kTimeout, "peer was silent for {}s", to_seconds(timeout));
}

}  // namespace zonestore
