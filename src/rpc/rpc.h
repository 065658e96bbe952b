#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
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
Result<void> parse_rpc_header(const std::string& header, Message& message) {
  if (message.ParseFromString(header)) return {};
  return make_error(ErrorCode::kCorruption, "malformed {} of size={}", message.GetTypeName(), header.size());
}

template <typename Message>
Result<WithPayload<Message>> parse_rpc_message(RpcMessage encoded) {
  Result<WithPayload<Message>> parsed;
  parsed->payload = std::move(encoded.payload);
  if (Result<void> valid = parse_rpc_header(encoded.header, parsed->message); !valid)
    parsed = std::unexpected(std::move(valid).error());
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

  // `handler` takes (Request) or (Request, BufferChain), and returns a Task of Result<Response> or of
  // Result<WithPayload<Response>>. It may take its arguments by reference: they outlive its task.
  template <typename Request, typename Response, typename Handler>
  void register_handler(RpcMethod<Request, Response> method, Handler handler) {
    handlers_[method.id] = [owned = std::make_unique<Handler>(std::move(handler))](RpcMessage&& request,
                                                                                   ReplyCallback&& send_reply) {
      return run_handler<Request>(*owned, std::move(request), std::move(send_reply));
    };
  }

  // Called by the transport, but never inside a call. The handler runs until it first suspends, while the request is
  // still in the processor's cache. `send_reply` is not called if the handler is cancelled.
  void dispatch_request(uint16_t method_id, RpcMessage request, ReplyCallback send_reply) {
    const auto handler = handlers_.find(method_id);
    if (handler == handlers_.end()) {
      send_reply(make_error(ErrorCode::kNotImplemented, "no handler for RPC method_id={}", method_id));
    } else {
      scope_.start_task(handler->second(std::move(request), std::move(send_reply)));
    }
  }

 private:
  template <typename Request, typename Handler>
  static Task<> run_handler(Handler& handler, RpcMessage encoded, ReplyCallback send_reply) {
    Request request;
    if (Result<void> parsed = parse_rpc_header(encoded.header, request); !parsed) {
      send_reply(std::unexpected(std::move(parsed).error()));
    } else if constexpr (std::is_invocable_v<Handler, Request, BufferChain>) {
      send_reply(encode_reply(co_await handler(std::move(request), std::move(encoded.payload))));
    } else {
      send_reply(encode_reply(co_await handler(std::move(request))));
    }
  }

  template <typename Reply>
  static Result<RpcMessage> encode_reply(Result<Reply> reply) {
    if (!reply) return std::unexpected(std::move(reply).error());
    if constexpr (requires { reply->message; }) {
      return RpcMessage{reply->message.SerializeAsString(), std::move(reply->payload)};
    } else {
      return RpcMessage{reply->SerializeAsString(), {}};
    }
  }

  RpcTransport& transport_;
  boost::unordered_flat_map<uint16_t, std::move_only_function<Task<>(RpcMessage&&, ReplyCallback&&)>> handlers_;
  TaskScope scope_;
};

}  // namespace zonestore
