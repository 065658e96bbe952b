#pragma once

#include "cluster/admin_client.h"

namespace zonestore {

// Calls an idempotent `method` on the running gateways in turn, until one gives a final answer. It outlasts a failover.
template <typename Request, typename Response>
Task<Result<Response>> call_any_gateway(NodeEnvironment environment, RpcMethod<Request, Response> method,
                                        Request request) {
  constexpr Duration kTimeout = 15s;
  constexpr Duration kRetryInterval = 250ms;
  const TimePoint deadline = environment.runtime.get_time() + kTimeout;
  AdminClient admin(environment);
  Error error{.code = ErrorCode::kUnavailable, .message = "no gateway is up"};
  while (environment.runtime.get_time() < deadline) {
    ZS_CO_ASSIGN(const pb::ClusterStatus status, co_await admin.get_status());
    for (const pb::ClusterStatus::Node& node : status.nodes()) {
      if (node.role() != "gateway" || node.state() != "up") continue;
      auto reply = co_await call_rpc(environment.transport, node.address(), method, request, kTimeout);
      if (reply) co_return std::move(reply->message);
      error = reply.error();
      const bool is_final = error.code == ErrorCode::kNoSuchBucket || error.code == ErrorCode::kNoSuchKey;
      if (is_final || environment.runtime.get_time() >= deadline) co_return std::unexpected(error);
    }
    co_await environment.runtime.sleep_for(kRetryInterval);
  }
  co_return std::unexpected(error);
}

}  // namespace zonestore
