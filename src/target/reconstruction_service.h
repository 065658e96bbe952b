#pragma once

#include "cluster/cluster_view.h"
#include "protocol/target_methods.h"
#include "target/replica_directory.h"

namespace zonestore {

// The handler of ReconstructRecords. A gateway's link would carry data_count times the bytes if it decoded them itself.
class ReconstructionService {
 public:
  ReconstructionService(TargetContext& context, ReplicaDirectory& directory, RpcTransport& transport, ClusterView& view)
      : context_(context), directory_(directory), transport_(transport), view_(view) {}

  void register_handlers(RpcDispatcher& dispatcher);

 private:
  Task<Result<WithPayload<ReadExtentsResponse>>> reconstruct_records(pb::ReconstructRecordsRequest request);
  bool is_own_member_absent(const pb::Segment& segment) const;

  TargetContext& context_;
  ReplicaDirectory& directory_;
  RpcTransport& transport_;
  ClusterView& view_;
};

}  // namespace zonestore
