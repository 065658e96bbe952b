#pragma once

#include <functional>
#include <string>

#include "protocol/range.pb.h"
#include "recovery/copy_verifier.h"
#include "recovery/log_sealer.h"
#include "recovery/recovery_plan.h"
#include "segment/root_store.h"

namespace zonestore {

// Takes a range over: fences its earlier owners, and fixes the end of their log in the root. Its duration depends on
// the tail, and not on the number of objects.
class Recovery {
 public:
  struct Tail {
    std::vector<RecoveredRecord> records;
    std::vector<AllocatedSegment> rewrite_segments;
    std::vector<SealedSegment> sealed_segments;  // Those that the root still lists.
    std::vector<pb::ExcusedReplica> excused_replicas;
  };
  using CheckpointLoader = std::function<Task<Result<void>>()>;
  // Is called before each rewrite that is unlikely to succeed. The earlier owners are then fenced, the records include
  // every committed one, and the root lists their segments.
  using BlockedTailHandler = std::function<Task<>(std::span<const RecoveredRecord>)>;
  // See ReadOnlyState::find_freeing_lsn().
  using FreeingLsnSearch =
      std::function<Task<Result<uint64_t>>(std::span<const RecoveredRecord>, std::span<const SegmentId>)>;

  Recovery(SegmentServices& services, SegmentAllocator& allocator, RootStore& root_store, const SegmentMap& table,
           BlockedTailHandler on_blocked, CopyVerifier::ReferenceCheck may_be_referenced,
           FreeingLsnSearch find_freeing_lsn)
      : services_(services),
        allocator_(allocator),
        root_store_(root_store),
        table_(table),
        on_blocked_(std::move(on_blocked)),
        find_freeing_lsn_(std::move(find_freeing_lsn)),
        copy_verifier_(services, std::move(may_be_referenced)) {}

  // Returns the records after the checkpoint, each with three copies. Meanwhile it calls `load_checkpoint`, which fills
  // the constructor's `table`. Retries both until they succeed or ownership is lost.
  Task<Result<Tail>> recover_tail(CheckpointLoader load_checkpoint);
  // Stores the root of the new epoch, in which the earlier log ends with `tail`.
  Task<Result<void>> install_root(Tail& tail, std::span<const AllocatedSegment> standbys);
  // Frees `tail` in steps of background work.
  Task<> release_tail(Tail tail) const;
  // Sets the fields that say what the recovery waits for.
  void fill_report(pb::RangeReport& report) const;

 private:
  Task<Result<Tail>> try_recover_tail(TaskScope& checkpoint_scope, uint64_t manifest_lsn);
  Task<Result<void>> rewrite_tail(Tail& tail, TaskScope& checkpoint_scope);
  std::vector<RecoveredRecord*> plan_next_segment_rewrite(Tail& tail) const;
  std::vector<SegmentId> take_superseded_segments(Tail& tail, bool includes_checkpointed) const;
  SegmentMap predict_segment_table(const Tail& tail) const;
  Task<Result<void>> confirm_assumptions(const Tail& tail, const CopyVerifier::Assumptions& assumptions);
  Task<> wait_to_retry(Error error);

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  RootStore& root_store_;
  const SegmentMap& table_;
  BlockedTailHandler on_blocked_;
  FreeingLsnSearch find_freeing_lsn_;
  LogSealer sealer_{services_};
  CopyVerifier copy_verifier_;
  std::vector<uint32_t> unchecked_target_ids_;  // Those for which the restore check waits.
  std::vector<uint32_t> failed_targets_;        // The destinations of failed rewrites, latest first.
  Duration copy_timeout_ = 1s;
  std::optional<size_t> source_index_;  // See rewrite_records().
  bool has_failed_rewrite_ = false;
  bool is_borrowing_ = false;  // A rewrite got no zone of ZONE_CLASS_OVERFLOW.
  std::string stall_reason_ = "waiting for targets";
};

}  // namespace zonestore
