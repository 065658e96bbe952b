#pragma once

#include <string>

#include "protocol/range.pb.h"
#include "range/checkpointer.h"
#include "range/copy_verifier.h"
#include "range/log_sealer.h"
#include "range/recovery_plan.h"

namespace zonestore {

// Takes a range over: fences its earlier owners, fixes the end of their log in the root, and rebuilds the state from
// the checkpoint and the tail. Its duration depends on the tail, and not on the number of objects.
class Recovery {
 public:
  Recovery(SegmentServices& services, const RangeConfig& config, SegmentAllocator& allocator, RootStore& root_store,
           CommittedState& state, LogSegmentPool& pool, Checkpointer& checkpointer);

  // Returns the last LSN. Retries until it succeeds or ownership is lost.
  Task<Result<uint64_t>> recover_range();
  // Returns the epoch that wrote the last recovered record or manifest.
  uint64_t get_last_epoch() const { return last_epoch_; }
  // Sets the fields that say what the recovery waits for.
  void fill_report(pb::RangeReport& report) const;

 private:
  struct Tail {
    std::vector<RecoveredRecord> records;
    std::vector<AllocatedSegment> rewrite_segments;
    std::vector<SealedSegment> sealed_segments;  // Those that the root still lists.
    std::vector<pb::ExcusedReplica> excused_replicas;
  };

  Task<> load_checkpoint();
  Task<Result<Tail>> recover_tail(TaskScope& checkpoint_scope);
  Task<Result<void>> rewrite_tail(Tail& tail, TaskScope& checkpoint_scope);
  std::vector<RecoveredRecord*> plan_next_segment_rewrite(Tail& tail) const;
  std::vector<SegmentId> take_superseded_segments(Tail& tail, bool includes_checkpointed) const;
  Task<Result<void>> install_root(Tail& tail, uint64_t last_lsn);
  std::map<SegmentId, pb::Segment> predict_segment_table(const Tail& tail) const;
  Task<> wait_to_retry(Error error);

  SegmentServices& services_;
  const RangeConfig& config_;
  SegmentAllocator& allocator_;
  RootStore& root_store_;
  CommittedState& state_;
  LogSegmentPool& pool_;
  Checkpointer& checkpointer_;
  LogSealer sealer_{services_, config_};
  CopyVerifier copy_verifier_{services_};
  std::vector<uint32_t> unchecked_target_ids_;  // Those for which the restore check waits.
  uint64_t last_epoch_ = 0;
  Duration copy_timeout_ = 1s;
  bool is_borrowing_ = false;  // A rewrite got no zone of ZONE_CLASS_OVERFLOW.
  std::string stall_reason_ = "waiting for targets";
};

}  // namespace zonestore
