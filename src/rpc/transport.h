#pragma once

#include <string>

#include "rpc/call.h"
#include "runtime/task.h"

namespace zonestore {

class RpcDispatcher;

// Sends and receives the RPCs of one thread. Requests may be lost, delayed, reordered or, if the method is idempotent,
// duplicated.
class RpcTransport {
 public:
  virtual ~RpcTransport() = default;

  // The HOST:PORT at which peers reach this transport. A call to it is dispatched without a socket.
  virtual const std::string& get_address() const = 0;

  // `call` ends after this returns, with the handler's reply or error, or: kUnreachable (not sent), kOverloaded (not
  // sent, the queue is full), kConnectionLost or kTimeout (unknown outcome).
  // A request that reaches its server after the timeout is usually dropped; safety must not depend on that.
  virtual void start_call(RpcCall& call, const std::string& address, const CallOptions& options,
                          RpcMessage&& request) = 0;

  Task<Result<RpcMessage>> send_request(std::string address, CallOptions options, RpcMessage request) {
    RpcCall call;
    start_call(call, address, options, std::move(request));
    co_return co_await call;
  }

  // Requests that arrive while `dispatcher` is null are answered with kUnavailable.
  virtual void set_dispatcher(RpcDispatcher* dispatcher) = 0;
  // Refuses new connections with peers that support only lower cluster versions. A lower value has no effect.
  virtual void require_peer_version(uint32_t /*cluster_version*/) {}
};

}  // namespace zonestore
