#pragma once

#include <string>

#include "cluster/cluster_view.h"
#include "protocol/controller_methods.h"

namespace zonestore {

// Calls the target at `address`, through a gateway while the direct link has failed.
template <typename Request, typename Response>
Task<Result<WithPayload<Response>>> call_or_relay(RpcTransport& transport, ClusterView& view, uint32_t target_id,
                                                  std::string address, RpcMethod<Request, Response> method,
                                                  Request request, Duration timeout, BufferChain payload) {
  std::string relay_address = view.find_relay(address);
  if (relay_address.empty())
    co_return co_await call_rpc(transport, std::move(address), method, request, timeout, std::move(payload));
  pb::RelayCallRequest relayed;
  relayed.set_target_id(target_id);
  relayed.set_method_id(method.id);
  relayed.set_timeout_ms(timeout / 1ms);
  relayed.set_header(std::string(encode_rpc_header(request).view()));
  ZS_CO_ASSIGN(auto reply, co_await call_rpc(transport, std::move(relay_address), kRelayCall, relayed, timeout,
                                             std::move(payload)));
  co_return parse_rpc_reply<Response>(RpcMessage{Buffer::copy_from(reply.message.header()), std::move(reply.payload)});
}

// Serves kRelayCall.
Task<Result<WithPayload<pb::RelayCallResponse>>> relay_call(RpcTransport& transport, const ClusterView& view,
                                                            pb::RelayCallRequest request, BufferChain payload);

}  // namespace zonestore
