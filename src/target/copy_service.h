#pragma once

#include <functional>

#include "target/repair_plan.h"

namespace zonestore {

// The handlers of CopyRecords (GC) and CopyReplica (repair).
class CopyService {
 public:
  CopyService(TargetContext& context, ReplicaDirectory& directory, RpcTransport& transport, ClusterView& view)
      : context_(context), directory_(directory), transport_(transport), view_(view) {}

  void register_handlers(RpcDispatcher& dispatcher);

 private:
  static constexpr uint64_t kMaxConcurrentCopyCount = 1024;

  struct CopyJob {
    ReplicaDirectory::Entry destination;
    RecordFetcher fetcher;
    size_t item_count = 0;
    std::function<CopyItem(size_t)> make_item;
    size_t next_index = 0;
    Result<void> status;
  };

  Task<Result<pb::CopyRecordsResponse>> copy_records(pb::CopyRecordsRequest request);
  Task<Result<pb::CopyReplicaResponse>> copy_replica(pb::CopyReplicaRequest request);

  CopyJob make_job(const ReplicaDirectory::Entry& destination);
  Task<Result<void>> run_job(CopyJob& job);
  Task<Result<void>> copy_batches(CopyJob& job);
  Task<> wait_for_turn();

  TargetContext& context_;
  ReplicaDirectory& directory_;
  RpcTransport& transport_;
  ClusterView& view_;
  Semaphore copy_slots_{kMaxConcurrentCopyCount};
  Semaphore turn_mutex_{1};
};

}  // namespace zonestore
