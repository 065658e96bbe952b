#pragma once

#include <list>

#include "maintenance/maintenance_context.h"
#include "protocol/chunk_copy_methods.h"

namespace zonestore {

// Serves StageCopies for one range. As in GC, three targets copy the chunks into a survivor segment, and a log record
// then names their locations. The sender's remedy for every error is to send the bytes (journal/large-bodies.md).
class ChunkCopier {
 public:
  ChunkCopier(const MaintenanceContext& context, WriteAdmission& admission)
      : context_(context), admission_(admission) {}

  // Destruction cancels the copy.
  void start_copy(pb::StageCopiesRequest request, RpcResponder responder);

 private:
  static constexpr uint64_t kSlotCount = 8;

  // A segment that has room. It receives one batch at a time, so a failure leaves no gap in its record numbers.
  struct Output : AllocatedSegment {
    uint64_t used_bytes = 0;
    TimePoint use_time{};
  };

  Task<Result<pb::StageCopiesResponse>> stage_copies(const pb::StageCopiesRequest& request);
  Task<Result<Output>> take_output();
  // Reserves capacity and record numbers for the chunks that fit, and appends them to `moves`.
  pb::CopyChunksRequest prepare_batch(const pb::StageCopiesRequest& request, Output& output, CopyRecordsRequest& copy,
                                      std::vector<ChunkMove>& moves) const;
  Task<Result<void>> copy_batch(const pb::Segment& segment, CopyRecordsRequest copy, pb::CopyChunksRequest batch);
  void release_output(Output output);
  Task<> seal_idle_outputs();

  const MaintenanceContext& context_;
  WriteAdmission& admission_;
  Semaphore slots_{kSlotCount};
  uint64_t slots_per_batch_ = kSlotCount;  // Until the size of the zones is known.
  size_t request_count_ = 0;
  std::list<Output> idle_outputs_;  // By use_time.
  TaskScope sealing_scope_;
  TaskScope scope_;
};

}  // namespace zonestore
