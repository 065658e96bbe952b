#pragma once

#include <set>

#include "range/range_log.h"
#include "recovery/recovery_plan.h"

namespace zonestore {

// Keeps the zones sufficient for a rebuild of etcd.
//
// Recovery stores its decisions in the root only. Until the zones record the new epoch, a rebuild decides again where
// the earlier log ends: it may replay records that recovery dropped or never saw, and may miss inline records that lack
// three copies. So nothing that any of those histories refers to is reset before then.
class RebuildGuard {
 public:
  RebuildGuard(const RootStore& root_store, const CommittedState& state, RangeLog& log)
      : root_store_(root_store), state_(state), log_(log) {}

  // Selects the segments to retain, and submits the epoch's first record. Requires: the log ends with `tail`.
  Result<void> start_epoch(std::span<const RecoveredRecord> tail);
  // Ends the retention with an empty record if neither a checkpoint nor a request does. Call start_epoch() first.
  Task<> record_epoch(Runtime& runtime);

  // Whether three copies of a manifest of this epoch, or of a first record that no later recovery drops, exist.
  bool is_epoch_recorded() const;
  bool is_retained(SegmentId segment_id) const { return retained_ids_.contains(segment_id) && !is_epoch_recorded(); }

 private:
  const RootStore& root_store_;
  const CommittedState& state_;
  RangeLog& log_;
  uint64_t first_lsn_ = UINT64_MAX;
  std::set<SegmentId> retained_ids_;
};

}  // namespace zonestore
