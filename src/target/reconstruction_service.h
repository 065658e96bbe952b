#pragma once

#include <map>
#include <span>

#include "cluster/cluster_view.h"
#include "protocol/target_methods.h"
#include "target/replica_directory.h"
#include "target/row_decoder.h"

namespace zonestore {

// The handler of ReconstructRecords. A gateway's link would carry data_count times the bytes if it decoded them itself.
class ReconstructionService {
 public:
  ReconstructionService(TargetContext& context, ReplicaDirectory& directory, RpcTransport& transport, ClusterView& view)
      : context_(context), directory_(directory), transport_(transport), view_(view) {}

  void register_handlers(RpcDispatcher& dispatcher);

 private:
  // The inputs of all running reconstructions: 128 MiB with chunks of 64 KiB. Further requests wait.
  static constexpr uint64_t kMaxInputRecordCount = 2048;

  Task<Result<WithPayload<ReadExtentsResponse>>> reconstruct_records(pb::ReconstructRecordsRequest request);
  Task<> decode_rows(const pb::ReconstructRecordsRequest& request, std::span<RowRead> reads);
  bool is_own_member_absent(const pb::Segment& segment) const;

  TargetContext& context_;
  ReplicaDirectory& directory_;
  RpcTransport& transport_;
  ClusterView& view_;
  Semaphore input_slots_{kMaxInputRecordCount};
  std::map<uint32_t, TimePoint> avoidance_end_times_;  // By the id of a target that has failed or delayed a request.
};

}  // namespace zonestore
