#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <type_traits>

#include "rpc/codec.h"
#include "rpc/transport.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Binds a method id to its request and response types.
template <typename Request, typename Response>
struct RpcMethod {
  CallOptions get_options(Duration timeout) const { return {id, lane, is_idempotent, timeout}; }

  uint16_t id = 0;
  RpcLane lane = RpcLane::kControl;
  bool is_idempotent = true;
};

// Serializes `request` before it returns, so the task refers to no argument but `transport`.
template <typename Request, typename Response>
Task<Result<WithPayload<Response>>> call_rpc(RpcTransport& transport, std::string address,
                                             RpcMethod<Request, Response> method, const Request& request,
                                             Duration timeout, BufferChain payload = {}) {
  const auto parse_reply = [](Task<Result<RpcMessage>> call) -> Task<Result<WithPayload<Response>>> {
    co_return parse_rpc_reply<Response>(co_await call);
  };
  return parse_reply(transport.send_request(std::move(address), method.get_options(timeout),
                                            {encode_rpc_header(request), std::move(payload)}));
}

// Runs the handlers of one transport. Destruction cancels running handlers: declare it after everything they use.
class RpcDispatcher {
 public:
  explicit RpcDispatcher(RpcTransport& transport) : transport_(transport) { transport_.set_dispatcher(this); }
  ~RpcDispatcher() { transport_.set_dispatcher(nullptr); }

  // `handler` has one of these forms, where a Reply is a Result<Response> or a Result<WithPayload<Response>>:
  // - It takes (Request) or (Request, BufferChain), and returns a Reply.
  // - It returns a Task<Reply> instead. It may take its arguments by reference: they outlive its task.
  // - It takes (Request, BufferChain, RpcResponder), and replies through the responder, at once or later.
  template <typename Request, typename Response, typename Handler>
  void register_handler(RpcMethod<Request, Response> method, Handler handler) {
    handlers_[method.id] = [this, owned = std::make_unique<Handler>(std::move(handler))](RpcMessage&& encoded,
                                                                                         RpcResponder&& responder) {
      Request request;
      if (Result<void> parsed = parse_rpc_header(std::move(encoded.header), request); !parsed) {
        responder.send_reply(std::unexpected(std::move(parsed).error()));
      } else {
        start_handler(*owned, request, encoded.payload, responder);
      }
    };
  }

  // Called by the transport, but never inside a call. The handler runs until it first suspends, while the request is
  // still in the processor's cache.
  void dispatch_request(uint16_t method_id, RpcMessage&& request, RpcResponder&& responder) {
    const auto handler = handlers_.find(method_id);
    if (handler == handlers_.end()) {
      responder.send_reply(make_error(ErrorCode::kNotImplemented, "no handler for RPC method_id={}", method_id));
    } else {
      handler->second(std::move(request), std::move(responder));
    }
  }

 private:
  template <typename Handler, typename Request>
  static auto invoke_handler(Handler& handler, Request& request, BufferChain& payload) {
    if constexpr (std::is_invocable_v<Handler, Request, BufferChain>) {
      return handler(std::move(request), std::move(payload));
    } else {
      return handler(std::move(request));
    }
  }

  template <typename Handler, typename Request>
  void start_handler(Handler& handler, Request& request, BufferChain& payload, RpcResponder& responder) {
    if constexpr (std::is_invocable_v<Handler, Request, BufferChain, RpcResponder>) {
      handler(std::move(request), std::move(payload), std::move(responder));
    } else if constexpr (requires { invoke_handler(handler, request, payload).has_value(); }) {
      responder.send_reply(encode_rpc_reply(invoke_handler(handler, request, payload)));
    } else {
      scope_.start_task(await_handler(handler, std::move(request), std::move(payload), std::move(responder)));
    }
  }

  template <typename Handler, typename Request>
  static Task<> await_handler(Handler& handler, Request request, BufferChain payload, RpcResponder responder) {
    responder.send_reply(encode_rpc_reply(co_await invoke_handler(handler, request, payload)));
  }

  RpcTransport& transport_;
  boost::unordered_flat_map<uint16_t, std::move_only_function<void(RpcMessage&&, RpcResponder&&)>> handlers_;
  TaskScope scope_;
};

}  // namespace zonestore
