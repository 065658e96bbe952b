#pragma once

#include <functional>
#include <optional>
#include <string>

#include "rpc/message.h"
#include "runtime/stream.h"

namespace zonestore {

// A frame is a prefix, a header and a payload. The prefix has these little-endian fields, with their sizes: version
// (1), type (1), method id (2), call id (8), send time in microseconds (8), timeout in milliseconds (4), clock epoch
// (4), header length (4), payload length (4), CRC32C of the header (4) and of the preceding bytes (4). The header is
// that of an RpcMessage, or an error's code (1), detail (8) and text. Payloads carry their own checksums.
enum class FrameType : uint8_t { kHandshake = 1, kRequest, kReply, kError, kPing, kPong, kReceipt, kExpired };

inline constexpr size_t kFramePrefixBytes = 44;

// Lets a server drop the requests whose callers have timed out.
struct FrameTiming {
  TimePoint send_time;                 // On the client's clock.
  Duration timeout = Duration::max();  // What then remained of the call's timeout.
  uint32_t clock_epoch = 0;            // Changes when the client finds that its clock has stopped for a while.
};

struct Frame {
  size_t get_size() const { return kFramePrefixBytes + message.get_size(); }

  FrameType type = FrameType::kPing;
  uint16_t method_id = 0;
  uint64_t call_id = 0;
  FrameTiming timing;
  RpcMessage message;
};

// Starts the handler of a request. The sink receives exactly one reply.
using RequestCallback = std::function<void(Frame&&, std::shared_ptr<ReplySink>&&)>;

Frame make_reply_frame(uint64_t call_id, Result<RpcMessage>&& reply);
// Returns the error of a kError frame, and the message of any other.
Result<RpcMessage> parse_reply_frame(Frame&& frame);

// Encodes frames for one vectored write. Payloads are not copied, and the bytes between two payloads share a buffer.
class FrameBatch {
 public:
  void add_frame(Frame&& frame);
  size_t get_size() const { return bytes_.size() + trailing_bytes_.size(); }
  bool is_full() const { return get_size() >= kTargetBytes; }
  // Writes frames without payloads, as far as that needs no wait. Returns whether the batch is then empty.
  bool try_write(Stream& stream);
  BufferChain take_bytes();

 private:
  // A frame in a batch can no longer be withdrawn when its call times out.
  static constexpr size_t kTargetBytes = size_t{1} << 20;
  // Bounds the memory that an idle connection keeps.
  static constexpr size_t kMaxTrailingBytes = 4096;

  void flush_trailing_bytes();

  BufferChain bytes_;
  std::string trailing_bytes_;
};

// Splits a byte stream into frames, whose payloads are slices of the input.
class FrameDecoder {
 public:
  // `bytes` is a result of Stream::read_some(). The end of the stream is kConnectionLost.
  Result<void> add_input(Result<Buffer> bytes);
  // Returns nothing until a whole frame has arrived. After an error the stream is unusable.
  Result<std::optional<Frame>> take_frame(size_t max_message_bytes);
  bool has_input() const { return !input_.empty() || partial_frame_.has_value(); }

 private:
  struct PartialFrame {
    Frame frame;
    size_t header_bytes = 0;
    size_t payload_bytes = 0;
    uint32_t header_crc = 0;
  };

  Result<PartialFrame> take_frame_prefix(size_t max_message_bytes);

  BufferChain input_;
  std::optional<PartialFrame> partial_frame_;
};

}  // namespace zonestore
