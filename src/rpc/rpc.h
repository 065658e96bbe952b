#pragma once

#include <functional>
#include <map>
#include <type_traits>

#include "rpc/transport.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Binds a method id to its protobuf request and response types.
template <typename Request, typename Response>
struct RpcMethod {
  uint16_t id = 0;
  RpcLane lane = RpcLane::kControl;
  bool is_idempotent = true;
};

// A protobuf message and the bytes that travel beside it without being copied.
template <typename Message>
struct WithPayload {
  Message message;
  BufferChain payload = {};
};

template <typename Message>
Result<WithPayload<Message>> parse_rpc_message(RpcMessage encoded) {
  WithPayload<Message> parsed{.payload = std::move(encoded.payload)};
  if (!parsed.message.ParseFromString(encoded.header)) {
    return make_error(ErrorCode::kCorruption, "malformed {} of size={}", parsed.message.GetTypeName(),
                      encoded.header.size());
  }
  return parsed;
}

// Serializes `request` before it returns, so the task refers to no argument but `transport`.
template <typename Request, typename Response>
Task<Result<WithPayload<Response>>> call_rpc(RpcTransport& transport, std::string address,
                                             RpcMethod<Request, Response> method, const Request& request,
                                             Duration timeout, BufferChain payload = {}) {
  const auto parse_reply = [](Task<Result<RpcMessage>> call) -> Task<Result<WithPayload<Response>>> {
    ZS_CO_ASSIGN(RpcMessage reply, co_await call);
    co_return parse_rpc_message<Response>(std::move(reply));
  };
  return parse_reply(transport.send_request(std::move(address), {method.id, method.lane, method.is_idempotent, timeout},
                                            {request.SerializeAsString(), std::move(payload)}));
}

// Runs the handlers of one transport. Destruction cancels running handlers: declare it after everything they use.
class RpcDispatcher {
 public:
  using ReplyCallback = std::move_only_function<void(Result<RpcMessage>)>;

  explicit RpcDispatcher(RpcTransport& transport) : transport_(transport) { transport_.set_dispatcher(this); }
  ~RpcDispatcher() { transport_.set_dispatcher(nullptr); }

  // `handler` has one of two signatures:
  //   Task<Result<Response>>(Request)
  //   Task<Result<WithPayload<Response>>>(Request, BufferChain)
  template <typename Request, typename Response, typename Handler>
  void register_handler(RpcMethod<Request, Response> method, Handler handler) {
    handlers_[method.id] = [handler = std::move(handler)](RpcMessage encoded) -> Task<Result<RpcMessage>> {
      ZS_CO_ASSIGN(auto request, parse_rpc_message<Request>(std::move(encoded)));
      if constexpr (std::is_invocable_v<Handler, Request, BufferChain>) {
        ZS_CO_ASSIGN(auto reply, co_await handler(std::move(request.message), std::move(request.payload)));
        co_return RpcMessage{reply.message.SerializeAsString(), std::move(reply.payload)};
      } else {
        ZS_CO_ASSIGN(const Response reply, co_await handler(std::move(request.message)));
        co_return RpcMessage{reply.SerializeAsString(), {}};
      }
    };
  }

  // Called by the transport. Handlers start in dispatch order. `send_reply` is not called if the handler is cancelled.
  void dispatch_request(uint16_t method_id, RpcMessage request, ReplyCallback send_reply) {
    scope_.spawn(run_handler(method_id, std::move(request), std::move(send_reply)));
  }

 private:
  Task<> run_handler(uint16_t method_id, RpcMessage request, ReplyCallback send_reply) {
    const auto handler = handlers_.find(method_id);
    if (handler == handlers_.end()) {
      send_reply(make_error(ErrorCode::kNotImplemented, "no handler for RPC method_id={}", method_id));
    } else {
      send_reply(co_await handler->second(std::move(request)));
    }
  }

  RpcTransport& transport_;
  std::map<uint16_t, std::function<Task<Result<RpcMessage>>(RpcMessage)>> handlers_;
  TaskScope scope_;
};

}  // namespace zonestore
