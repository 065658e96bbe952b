#pragma once

#include <cstdint>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

class RpcDispatcher;

// Each lane to a peer has its own connection, so bulk transfers delay neither appends nor heartbeats.
enum class RpcLane : uint8_t { kControl, kAppend, kBulk };

struct RpcMessage {
  std::string header;  // A serialized protobuf message.
  BufferChain payload;
};

// Sends and receives the RPCs of one thread. Requests may be lost, delayed, reordered or, if the method is idempotent,
// duplicated.
class RpcTransport {
 public:
  struct CallOptions {
    uint16_t method_id = 0;
    RpcLane lane = RpcLane::kControl;
    bool is_idempotent = true;
    Duration timeout{};
  };

  virtual ~RpcTransport() = default;

  // The HOST:PORT at which peers reach this transport. A call to it is dispatched without a socket.
  virtual const std::string& get_address() const = 0;

  // Returns the handler's reply or error, or: kUnreachable (not sent), kOverloaded (not sent, the queue is full),
  // kConnectionLost or kTimeout (unknown outcome). Cancelling the call does not cancel the handler.
  // A request that reaches its server after the timeout is usually dropped; safety must not depend on that.
  virtual Task<Result<RpcMessage>> send_request(std::string address, CallOptions options, RpcMessage request) = 0;

  // Requests that arrive while `dispatcher` is null are answered with kUnavailable.
  virtual void set_dispatcher(RpcDispatcher* dispatcher) = 0;
};

}  // namespace zonestore
