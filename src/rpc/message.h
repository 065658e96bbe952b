#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/runtime.h"

namespace zonestore {

// The limit on the header plus the payload of a request or a reply. A larger message fails with kTooLarge.
inline constexpr size_t kMaxRpcMessageBytes = size_t{256} << 20;

// Each lane to a peer has its own connection, so bulk transfers delay neither appends nor heartbeats. The connection
// of kProbe is closed when it is idle, and soon after a stall, so that TCP's backoff does not hide a link's repair.
enum class RpcLane : uint8_t { kControl, kAppend, kBulk, kProbe };

struct CallOptions {
  uint16_t method_id = 0;
  RpcLane lane = RpcLane::kControl;
  bool is_idempotent = true;
  Duration timeout{};
};

struct RpcMessage {
  size_t get_size() const { return header.size() + payload.size(); }

  Buffer header;  // An encoded request or response. Like the payload, it may be a slice of a large receive block.
  BufferChain payload;
};

inline Result<void> check_message_size(size_t size, size_t max_bytes = kMaxRpcMessageBytes) {
  if (size <= max_bytes) return {};
  return make_error(ErrorCode::kTooLarge, "RPC message of size={} exceeds max_bytes={}", size, max_bytes);
}

// The route of replies back to a caller: a socket, another thread's mailbox, or this thread's CallTable.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  virtual void send_reply(uint64_t call_id, Result<RpcMessage>&& reply) = 0;
};

// Sends exactly one reply: the handler's, or kConnectionLost if it is destroyed first.
class RpcResponder {
 public:
  RpcResponder() = default;
  RpcResponder(std::shared_ptr<ReplySink> sink, uint64_t call_id) : sink_(std::move(sink)), call_id_(call_id) {}
  RpcResponder(RpcResponder&&) = default;
  RpcResponder& operator=(RpcResponder other) {
    std::swap(sink_, other.sink_);
    std::swap(call_id_, other.call_id_);
    return *this;
  }
  ~RpcResponder() {
    if (sink_) send_reply(make_error(ErrorCode::kConnectionLost, "the server cancelled the handler"));
  }

  void send_reply(Result<RpcMessage>&& reply) {
    if (Result<void> checked = check_message_size(reply ? reply->get_size() : 0); !checked)
      reply = std::unexpected(std::move(checked).error());
    std::exchange(sink_, nullptr)->send_reply(call_id_, std::move(reply));
  }

 private:
  std::shared_ptr<ReplySink> sink_;
  uint64_t call_id_ = 0;
};

}  // namespace zonestore
