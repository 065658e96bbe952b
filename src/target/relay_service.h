#pragma once

#include <memory>

#include "cluster/cluster_view.h"
#include "protocol/relay_messages.h"
#include "target/target_context.h"

namespace zonestore {

// The handlers of protocol/relay_messages.h. It decides nothing about an append: each of the three targets, this one
// included, runs its handler of kAppendRecords, and the gateway gets their replies.
class RelayService {
 public:
  RelayService(const TargetContext& context, RpcTransport& transport, ClusterView& view);

  // `dispatcher` must also serve kAppendRecords.
  void register_handlers(RpcDispatcher& dispatcher);

 private:
  struct PendingAppend : ListHook {
    RelayAppendResponse make_response();

    uint64_t replica_id = 0;
    uint64_t append_id = 0;
    TimePoint start_time;
    std::array<RpcCall, kRelayedReplicaCount> calls;
  };

  Task<Result<RelayAppendResponse>> relay_append(RpcDispatcher* dispatcher, RelayAppendRequest request,
                                                 BufferChain payload);
  Task<Result<RelayAppendResponse>> get_status(GetRelayStatusRequest request);
  Task<Result<pb::ProbeNodeResponse>> test_link(TestRelayLinkRequest request, BufferChain probe);

  Result<PendingAppend*> find_append(const GetRelayStatusRequest& request);
  void report_late_peer(uint32_t target_id);

  const TargetContext& context_;
  RpcTransport& transport_;
  ClusterView& view_;
  prometheus::Counter& relayed_bytes_;
  Semaphore pending_bytes_;
  std::shared_ptr<CallTable> local_calls_;
  IntrusiveList<PendingAppend> appends_;
};

}  // namespace zonestore
