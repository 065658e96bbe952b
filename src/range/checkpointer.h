#pragma once

#include <set>

#include "range/checkpoint_store.h"
#include "range/range_log.h"

namespace zonestore {

// Loads a range's checkpoint, and writes new ones that bound the log's tail.
//
// Only a checkpoint frees log segments, so it may take a target's last zone. During a zone shortage it returns what it
// takes: a successful one empties earlier checkpoint segments, and a failed one resets its own.
class Checkpointer {
 public:
  Checkpointer(Runtime& runtime, const RangeConfig& config, RootStore& root_store, CheckpointStore& store,
               RangeState& state, LogSegmentPool& pool, RangeLog& log);

  // Reads the root's manifests and the block directories of their runs. After an error, call it again.
  Task<Result<void>> load_checkpoint();
  // Both run until they are cancelled.
  Task<> write_due_checkpoints();
  Task<> maintain_index();

  // With `is_final`, the root also loses its owner and log segments. Requires then: the log is empty and stays so.
  Task<Result<void>> write_checkpoint(bool is_final);
  void request_checkpoint();
  // Starts a checkpoint if the tail has reached a bound.
  void check_tail_bounds();
  // Whether a zone shortage coincides with half a zone of index entries that await a checkpoint or a merge.
  bool has_index_backlog() const;
  // Whether a checkpoint or merge that is making progress needs the remaining zones, so that deletes must wait.
  bool needs_free_zones() const;

  // Both cover the installed checkpoint and one that is being installed.
  bool holds_manifest(SegmentId segment_id) const { return manifest_segment_ids_.contains(segment_id); }
  bool holds_index_blocks(SegmentId segment_id) const {
    return index_segment_ids_.contains(segment_id) || uninstalled_index_segment_ids_.contains(segment_id);
  }
  // True if the index, the root or the checkpoint refers to the segment, or if that is not yet known.
  bool is_referenced(SegmentId segment_id) const;

 private:
  uint64_t get_tail_record_count() const;
  uint64_t get_memtable_bytes() const;
  bool has_index_garbage() const;
  bool has_large_memtable() const;
  bool has_reached_tail_bound() const;
  void remove_unreferenced_shared_segments();
  // Performs the requested block relocations and at most one merge step. Returns false if none was due.
  Task<Result<bool>> rewrite_tables(MergeMode mode);
  Task<Result<void>> write_and_install_checkpoint(bool is_final);
  Task<Result<IndexCheckpoint>> write_index(bool is_final);
  void request_segment_evacuations();
  void discard_uninstalled_segments();
  uint64_t get_discarded_bytes() const;
  uint64_t get_manifest_bytes() const;
  std::optional<SegmentId> find_returnable_log_segment() const;

  Runtime& runtime_;
  const RangeConfig& config_;
  RootStore& root_store_;
  CheckpointStore& store_;
  RangeState& state_;
  LogSegmentPool& pool_;
  RangeLog& log_;

  std::set<SegmentId> manifest_segment_ids_;
  std::set<SegmentId> index_segment_ids_;
  std::set<SegmentId> uninstalled_index_segment_ids_;  // A rebuild may select a manifest whose write failed.
  uint64_t checkpointed_index_bytes_ = 0;              // RangeLog::get_committed_index_bytes() at the last checkpoint.
  std::vector<SegmentId> discarded_ids_;               // Reset segments whose blocks may still await their relocation.
  bool is_requested_ = false;
  bool has_merged_runs_ = false;  // Since the last checkpoint.
  bool has_failed_ = false;       // The latest checkpoint.
  TimePoint merge_deadline_;      // Merges count as making progress until then.
  Semaphore checkpoint_lock_{1};
  Semaphore rewrite_lock_{1};
  Condition checkpoint_due_;
  Condition checkpoint_installed_;
};

}  // namespace zonestore
