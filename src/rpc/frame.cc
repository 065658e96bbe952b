#include "rpc/frame.h"

#include <boost/endian/arithmetic.hpp>

#include "base/crc.h"
#include "rpc/codec.h"

namespace zonestore {
namespace {

constexpr uint8_t kProtocolVersion = 2;

struct FramePrefix {
  uint8_t version;
  FrameType type;
  boost::endian::little_uint16_t method_id;
  boost::endian::little_uint64_t call_id;
  boost::endian::little_uint64_t send_time_us;
  boost::endian::little_uint32_t timeout_ms;
  boost::endian::little_uint32_t clock_epoch;
  boost::endian::little_uint32_t header_bytes;
  boost::endian::little_uint32_t payload_bytes;
  boost::endian::little_uint32_t header_crc;
  boost::endian::little_uint32_t prefix_crc;
};
static_assert(sizeof(FramePrefix) == kFramePrefixBytes);

// The header of a kError frame starts with it. The message follows.
struct ErrorPrefix {
  ErrorCode code;
  boost::endian::little_uint64_t detail;
};

uint32_t compute_prefix_crc(const FramePrefix& prefix) {
  return compute_crc32c(view_bytes(prefix).substr(0, offsetof(FramePrefix, prefix_crc)));
}

}  // namespace

Frame make_reply_frame(uint64_t call_id, Result<RpcMessage>&& reply) {
  if (reply) return {.type = FrameType::kReply, .call_id = call_id, .message = *std::move(reply)};
  const ErrorPrefix prefix{.code = reply.error().code, .detail = reply.error().detail};
  return {.type = FrameType::kError,
          .call_id = call_id,
          .message = {.header = Buffer::copy_from(std::string(view_bytes(prefix)) + reply.error().message)}};
}

Result<RpcMessage> parse_reply_frame(Frame&& frame) {
  if (frame.type != FrameType::kError) return std::move(frame.message);
  const std::string_view header = frame.message.header.view();
  ErrorPrefix prefix{.code = ErrorCode::kInternal};
  if (header.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix)) < sizeof(prefix)) {
    return make_error(ErrorCode::kUnknownOutcome, "malformed RPC error of size={}", header.size());
  }
  return std::unexpected(
      Error{.code = prefix.code, .message = std::string(header.substr(sizeof(prefix))), .detail = prefix.detail});
}

void FrameBatch::add_frame(Frame&& frame) {
  FramePrefix prefix{
      .version = kProtocolVersion,
      .type = frame.type,
      .method_id = frame.method_id,
      .call_id = frame.call_id,
      .send_time_us = static_cast<uint64_t>(frame.timing.send_time.time_since_epoch() / 1us),
      .timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>((frame.timing.timeout / 1ms) + 1, 0, UINT32_MAX)),
      .clock_epoch = frame.timing.clock_epoch,
      .header_bytes = static_cast<uint32_t>(frame.message.header.size()),
      .payload_bytes = static_cast<uint32_t>(frame.message.payload.size()),
      .header_crc = compute_crc32c(frame.message.header.view())};
  prefix.prefix_crc = compute_prefix_crc(prefix);
  trailing_bytes_.append(view_bytes(prefix));
  if (trailing_bytes_.size() + frame.message.header.size() <= kMaxTrailingBytes) {
    trailing_bytes_.append(frame.message.header.view());
  } else {
    flush_trailing_bytes();
    bytes_.append(std::move(frame.message.header));
  }
  if (frame.message.payload.empty()) return;
  flush_trailing_bytes();
  bytes_.append(std::move(frame.message.payload));
}

bool FrameBatch::try_write(Stream& stream) {
  if (bytes_.empty()) trailing_bytes_.erase(0, stream.try_write(trailing_bytes_));
  return get_size() == 0;
}

BufferChain FrameBatch::take_bytes() {
  flush_trailing_bytes();
  return std::exchange(bytes_, {});
}

void FrameBatch::flush_trailing_bytes() {
  if (trailing_bytes_.empty()) return;
  bytes_.append(Buffer::copy_from(trailing_bytes_));
  trailing_bytes_.clear();
}

Result<void> FrameDecoder::add_input(Result<Buffer> bytes) {
  ZS_ASSIGN(Buffer buffer, std::move(bytes));
  if (buffer.empty()) return make_error(ErrorCode::kConnectionLost, "peer closed the connection");
  input_.append(std::move(buffer));
  return {};
}

Result<FrameDecoder::PartialFrame> FrameDecoder::take_frame_prefix(size_t max_message_bytes) {
  FramePrefix prefix{.type = FrameType::kPing};
  input_.move_prefix_to(reinterpret_cast<char*>(&prefix), sizeof(prefix));
  if (prefix.prefix_crc != compute_prefix_crc(prefix)) {
    return make_error(
        ErrorCode::kCorruption,
        "RPC frame prefix has a wrong checksum; check the port, the TLS settings and that all nodes run one version");
  }
  if (prefix.version != kProtocolVersion) {
    return make_error(ErrorCode::kNotImplemented, "peer uses RPC protocol version={}, expected {}", prefix.version,
                      kProtocolVersion);
  }
  ZS_TRY(check_message_size(size_t{prefix.header_bytes} + prefix.payload_bytes, max_message_bytes));
  constexpr uint64_t kMaxTimeUs = uint64_t{1} << 51;  // Keeps arithmetic on the peer's time from overflowing.
  const FrameTiming timing{.send_time = TimePoint(static_cast<int64_t>(prefix.send_time_us % kMaxTimeUs) * 1us),
                           .timeout = int64_t{prefix.timeout_ms} * 1ms,
                           .clock_epoch = prefix.clock_epoch};
  return PartialFrame{
      .frame = {.type = prefix.type, .method_id = prefix.method_id, .call_id = prefix.call_id, .timing = timing},
      .header_bytes = prefix.header_bytes,
      .payload_bytes = prefix.payload_bytes,
      .header_crc = prefix.header_crc};
}

Result<std::optional<Frame>> FrameDecoder::take_frame(size_t max_message_bytes) {
  if (!partial_frame_) {
    if (input_.size() < kFramePrefixBytes) return std::nullopt;
    ZS_ASSIGN(partial_frame_, take_frame_prefix(max_message_bytes));
  }
  if (input_.size() < partial_frame_->header_bytes + partial_frame_->payload_bytes) return std::nullopt;
  Frame frame = std::move(partial_frame_->frame);
  frame.message.header = input_.take_flat_prefix(partial_frame_->header_bytes);
  frame.message.payload = input_.take_prefix(partial_frame_->payload_bytes);
  if (compute_crc32c(frame.message.header.view()) != partial_frame_->header_crc) {
    return make_error(ErrorCode::kCorruption, "RPC header of call_id={} has a wrong checksum", frame.call_id);
  }
  partial_frame_.reset();
  return frame;
}

}  // namespace zonestore
