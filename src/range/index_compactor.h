#pragma once

#include <functional>
#include <vector>

#include "range/checkpoint_store.h"
#include "range/committed_state.h"
#include "segment/root_store.h"

namespace zonestore {

// Keeps a range's stored index small: it merges runs, and empties sparse checkpoint segments. Every block is in memory,
// so a segment that no installed checkpoint needs can be reset first, and its blocks written again later.
class IndexCompactor {
 public:
  IndexCompactor(SegmentServices& services, const RootStore& root_store, CheckpointStore& store, CommittedState& state)
      : services_(services), root_store_(root_store), store_(store), state_(state) {}

  // Loads the index, and then merges its runs while that needs no borrowed zone. Runs until it is cancelled.
  // Calls `on_step` after each step, whose inputs only a checkpoint frees.
  Task<> maintain_index(std::function<void()> on_step);
  void notify_run_added() { run_added_.notify_all(); }
  // Whether a merge of all runs may free half a zone.
  bool needs_full_merge() const;
  // Whether merges have lacked a zone for longer than it takes to return loans and reset dead segments.
  bool is_merge_blocked() const;
  bool is_rewriting_tables() const { return is_rewriting_tables_; }

  // The rest is for a checkpoint that borrows, and requires this permit, which stops maintain_index().
  Task<Semaphore::Permit> lock_tables() { return table_lock_.acquire(); }
  // Performs one step of a merge, if one is due and gets a zone. Returns whether it did.
  Task<bool> merge_with_borrowed_zone();
  // Stores the discarded blocks, and those of the emptiest segments, in the zone that the manifest needs anyway.
  Task<Result<void>> relocate_sparse_segments();
  // Resets this epoch's closed segments that no manifest refers to, as far as their blocks fit in one zone.
  void discard_unreferenced_segments();
  // The blocks that are only in memory.
  uint64_t get_discarded_bytes() const;

 private:
  Task<Result<bool>> rewrite_tables(MergeMode mode, uint64_t free_bytes = UINT64_MAX);

  SegmentServices& services_;
  const RootStore& root_store_;
  CheckpointStore& store_;
  CommittedState& state_;
  std::vector<SegmentId> discarded_ids_;
  Semaphore table_lock_{1};
  bool is_rewriting_tables_ = false;
  Condition run_added_;
  std::optional<TimePoint> merge_refusal_time_;  // Of the first of consecutive steps that got no zone.
};

}  // namespace zonestore
