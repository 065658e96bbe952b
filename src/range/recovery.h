#pragma once

#include <string>

#include "range/checkpointer.h"
#include "range/recovery_plan.h"

namespace zonestore {

// Takes a range over: fences its earlier owners, fixes the end of their log in the root, and rebuilds the state from
// the checkpoint and the tail. Its duration depends on the tail, and not on the number of objects.
class Recovery {
 public:
  Recovery(SegmentServices& services, const RangeConfig& config, SegmentAllocator& allocator, RootStore& root_store,
           RangeState& state, LogSegmentPool& pool, Checkpointer& checkpointer);

  // Returns the last LSN. Retries until it succeeds or ownership is lost.
  Task<Result<uint64_t>> recover_range();
  const std::string& get_stall_reason() const { return stall_reason_; }

 private:
  struct Tail {
    std::vector<RecoveredRecord> records;
    std::vector<AllocatedSegment> rewrite_segments;
    std::vector<pb::InlineRecord> inline_records;
    std::set<SegmentId> kept_segment_ids;  // They stay in the root although no record is located in them.
  };

  Task<> load_checkpoint();
  Task<Result<Tail>> recover_tail(TimePoint start_time, TaskScope& checkpoint_scope);
  Task<Result<void>> rewrite_tail(Tail& tail, std::vector<SealedSegment> segments, TaskScope& checkpoint_scope);
  Task<Result<void>> install_root(const Tail& tail, uint64_t last_lsn);
  Task<> wait_to_retry(Error error);

  SegmentServices& services_;
  const RangeConfig& config_;
  SegmentAllocator& allocator_;
  RootStore& root_store_;
  RangeState& state_;
  LogSegmentPool& pool_;
  Checkpointer& checkpointer_;
  bool has_attempted_seal_ = false;
  bool has_failed_rewrite_ = false;
  std::string stall_reason_ = "waiting for targets";
};

// Returns the first record of an epoch.
pb::LogRecord make_epoch_start_record(const pb::RangeRoot& root);

}  // namespace zonestore
