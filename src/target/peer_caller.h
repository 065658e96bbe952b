#pragma once

#include <set>
#include <string>

#include "cluster/call_relay.h"
#include "cluster/cluster_view.h"
#include "protocol/target_methods.h"
#include "target/target_context.h"

namespace zonestore {

// Calls other targets for one copy or reconstruction, and remembers those that have failed it.
class PeerCaller {
 public:
  static constexpr Duration kTimeout = 3s;

  PeerCaller(const TargetContext& context, RpcTransport& transport, ClusterView& view)
      : context_(context), transport_(transport), view_(view) {}

  // Sends `request` to a target, which may be this one.
  template <typename Request, typename Response>
  Task<Result<WithPayload<Response>>> call_target(uint32_t target_id, RpcMethod<Request, Response> method,
                                                  Request request, BufferChain payload = {}) {
    ZS_CO_ASSIGN(std::string address, resolve_address(target_id));
    auto reply = co_await call_or_relay(transport_, view_, target_id, address, method, std::move(request), kTimeout,
                                        std::move(payload));
    const bool is_link_failure = has_error(reply, ErrorCode::kTimeout) || has_error(reply, ErrorCode::kUnreachable);
    if (is_link_failure && is_responsive(target_id)) view_.report_unresponsive_peer(address);
    if (!reply) mark_unresponsive(target_id);
    co_return reply;
  }
  // Has the replica's target verify a record that failed its CRC here.
  Task<> report_corruption(ReplicaName replica, uint32_t record_number);

  const ClusterView& get_view() const { return view_; }
  bool is_local(uint32_t target_id) const { return target_id == context_.target_id; }
  bool is_responsive(uint32_t target_id) const;
  // Makes the target the last choice among sources.
  void mark_unresponsive(uint32_t target_id) { failed_target_ids_.insert(target_id); }
  const std::set<uint32_t>& get_failed_target_ids() const { return failed_target_ids_; }

 private:
  Result<std::string> resolve_address(uint32_t target_id);

  const TargetContext& context_;
  RpcTransport& transport_;
  ClusterView& view_;
  std::set<uint32_t> failed_target_ids_;
};

}  // namespace zonestore
