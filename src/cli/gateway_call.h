#pragma once

#include <optional>
#include <set>
#include <utility>

#include "cluster/admin_client.h"
#include "format/record_limits.h"
#include "protocol/state_token.h"

namespace zonestore {

inline bool has_domains_for_writes(const pb::ClusterStatus& status) {
  std::set<std::string_view> domains;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.role() == "target" && (node.state() == "up" || node.state() == "draining"))
      domains.insert(node.failure_domain());
  }
  return std::ssize(domains) >= kReplicaCount;
}

// Calls an idempotent `method` on the running gateways in turn, until one gives a final answer. It outlasts a failover.
// A reply with `is_in_progress` repeats the call, and does not count towards the timeout. With `needs_writes`, no call
// is repeated while fewer than three failure domains are up. `recent_status` saves the first attempt a request.
// It supplies the request's `state_token`, if it has one.
template <typename Request, typename Response>
Task<Result<Response>> call_any_gateway(NodeEnvironment environment, RpcMethod<Request, Response> method,
                                        Request request, bool needs_writes = false,
                                        std::optional<pb::ClusterStatus> recent_status = {}) {
  constexpr Duration kTimeout = 15s;
  constexpr Duration kRetryInterval = 250ms;
  Runtime& runtime = environment.runtime;
  TimePoint deadline = runtime.get_time() + kTimeout;
  AdminClient admin(environment);
  Error error{.code = ErrorCode::kUnavailable, .message = "no gateway is up"};
  if constexpr (requires { request.state_token(); }) request.set_state_token(0);
  for (size_t call_count = 0, failure_count = 0; runtime.get_time() < deadline;) {
    if (!recent_status) {
      ZS_CO_ASSIGN(recent_status, co_await admin.get_status());
    }
    const pb::ClusterStatus status = *std::exchange(recent_status, std::nullopt);
    if (needs_writes && call_count > 0 && !has_domains_for_writes(status))
      co_return make_error(ErrorCode::kUnavailable, "fewer than three failure domains have a target that is up");
    std::vector<std::string> addresses;
    for (const pb::ClusterStatus::Node& node : status.nodes()) {
      // A drained gateway still serves, and owns every range if the others are down.
      if (node.role() == "gateway" && (node.state() == "up" || node.state().starts_with("drain")))
        addresses.push_back(node.address());
    }
    if (!addresses.empty()) {
      ++call_count;
      const TimePoint start_time = runtime.get_time();
      const std::string& address = addresses[failure_count % addresses.size()];
      auto reply = co_await call_rpc(environment.transport, address, method, request, kTimeout);
      if constexpr (requires { reply->message.is_in_progress(); }) {
        if (reply && reply->message.is_in_progress()) {
          deadline += runtime.get_time() - start_time;
          continue;
        }
      }
      if (reply) co_return std::move(reply->message);
      if constexpr (requires { request.state_token(); }) {
        if (has_state_token(reply.error())) {
          error = reply.error();
          request.set_state_token(error.detail);
          recent_status = status;
          continue;
        }
      }
      ++failure_count;
      error = reply.error();
      if (error.code == ErrorCode::kNoSuchBucket || error.code == ErrorCode::kNoSuchKey ||
          error.code == ErrorCode::kAlreadyExists || error.code == ErrorCode::kPermissionDenied ||
          error.code == ErrorCode::kTooLarge || error.code == ErrorCode::kInvalidArgument ||
          error.code == ErrorCode::kQuotaExceeded)
        break;
    }
    co_await runtime.sleep_for(kRetryInterval);
  }
  co_return std::unexpected(error);
}

}  // namespace zonestore
