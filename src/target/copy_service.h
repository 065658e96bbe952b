#pragma once

#include <functional>
#include <optional>

#include "protocol/chunk_copy_methods.h"
#include "protocol/relayed_copy_methods.h"
#include "target/copy_pacer.h"
#include "target/member_plan.h"
#include "target/repair_plan.h"

namespace zonestore {

// The handlers of CopyRecords and RelayCopy (GC), CopyChunks (CopyObject) and CopyReplica (repair, and the parity of a
// new coded segment).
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
    std::function<std::optional<CodedRecord>(size_t)> find_coded_record;  // May be empty.
    MemberPlan* member_plan = nullptr;                                    // If a CopyReplica writes a member.
    std::function<Result<void>(ZoneRecord&)> rename_record;               // May be empty.
    std::span<const pb::Replica* const> additional_destinations;
    uint64_t root_sequence = 0;                // For those.
    std::optional<pb::CopyPriority> priority;  // Of a repair.
    uint32_t freed_percent = 0;                // Of GC.
    size_t next_index = 0;
    Result<void> status;
    int worker_count = 0;
    TaskScope workers;
  };

  Task<Result<SpaceResponse>> copy_chunks(const pb::CopyChunksRequest& request);
  Task<Result<SpaceResponse>> relay_copy(const pb::RelayCopyRequest& request);
  // `renaming` is null for GC.
  Task<Result<SpaceResponse>> copy_records(const CopyRecordsRequest& request, const pb::CopyChunksRequest* renaming,
                                           std::span<const pb::Replica* const> additional_destinations = {});
  Task<Result<pb::CopyReplicaResponse>> copy_replica(pb::CopyReplicaRequest request);
  Task<Result<void>> copy_union(CopyJob& job, const pb::CopyReplicaRequest& request);
  Task<Result<void>> copy_rows(CopyJob& job, const pb::CopyReplicaRequest& request);
  Task<Result<pb::ChargeCopyBatchResponse>> charge_copy_batch(pb::ChargeCopyBatchRequest request);

  CopyJob make_job(const ReplicaDirectory::Entry& destination);
  Task<Result<void>> run_job(CopyJob& job);
  void add_worker(CopyJob& job);
  Task<Result<void>> copy_batches(CopyJob& job, int worker_index);
  Task<Result<void>> write_to_all_destinations(CopyJob& job, const CopyBatch& batch, std::span<const RowRead> rows);
  Task<Result<void>> write_to_peer(CopyJob& job, const pb::Replica* destination, const CopyBatch& batch,
                                   std::span<const RowRead> rows);
  Task<Result<void>> await_fetch(ReadyOrTask<Result<void>> fetch, Semaphore::Permit& batch_slot);
  Task<> charge_source(CopyJob& job, uint32_t target_id, pb::CopyPriority priority, Duration read_duration);
  double get_batch_concurrency() const;
  Task<> wait_for_turn();

  TargetContext& context_;
  ReplicaDirectory& directory_;
  RpcTransport& transport_;
  ClusterView& view_;
  Semaphore copy_slots_{kMaxConcurrentCopyCount};
  Semaphore turn_mutex_{1};
  int replica_copy_count_ = 0;
  CopyPacer read_pacer_;
  CopyPacer write_pacer_;
  CollectionPacer collection_pacer_;
};

}  // namespace zonestore
