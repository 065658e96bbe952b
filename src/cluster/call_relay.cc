#include "cluster/call_relay.h"

#include "base/probe.h"

namespace zonestore {

Task<Result<WithPayload<pb::RelayCallResponse>>> relay_call(RpcTransport& transport, const ClusterView& view,
                                                            pb::RelayCallRequest request, BufferChain payload) {
  const TargetInfo* target = view.find_target(request.target_id());
  if (target == nullptr)
    co_return make_error(ErrorCode::kUnreachable, "target_id={} is not in the cluster map", request.target_id());
  ZS_PROBE("gateway.call_relayed");
  const CallOptions options{static_cast<uint16_t>(request.method_id()), RpcLane::kBulk, /*is_idempotent=*/false,
                            request.timeout_ms() * 1ms};
  ZS_CO_ASSIGN(RpcMessage reply,
               co_await transport.send_request(target->address, options,
                                               {Buffer::copy_from(request.header()), std::move(payload)}));
  WithPayload<pb::RelayCallResponse> response{.message = {}, .payload = std::move(reply.payload)};
  response.message.set_header(std::string(reply.header.view()));
  co_return response;
}

}  // namespace zonestore
