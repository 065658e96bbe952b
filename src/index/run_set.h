#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "index/mark_horizon.h"
#include "index/run.h"
#include "index/table_builder.h"
#include "index/table_store.h"

namespace zonestore::lsm {

// The runs of an index, and the policy that merges them. Every change is one synchronous replacement that preserves the
// visible entries, so a checkpoint, an error or a cancellation may occur at any suspension point.
class RunSet {
 public:
  // `on_change` is called after each change of get_runs().
  RunSet(Runtime& runtime, TableStore& store, pb::KeyInterval interval, IndexOptions options,
         std::function<void()> on_change);

  const RunList& get_runs() const { return runs_; }
  EntrySummary get_summary() const;
  IndexCheckpoint create_checkpoint() const;

  Task<Result<void>> open_runs(std::vector<IndexSource> sources);
  Task<Result<void>> load_all_blocks();
  // Stores `memtables` as the newest run.
  Task<Result<void>> add_run(LayerList memtables);

  // Performs the requested relocations, merges one table, and returns false if nothing is due. `live_count` is the
  // number of live objects and chunks in the runs, if it is known. Requires: every block is resident.
  Task<Result<bool>> rewrite_next_table(std::optional<uint64_t> live_count, MergeMode mode, size_t max_table_bytes);
  uint64_t estimate_garbage_bytes(uint64_t live_count) const;
  uint64_t count_unmerged_bytes() const;
  void request_relocation(SegmentId segment_id) { relocated_segments_.insert(segment_id); }
  void cancel_relocations() { relocated_segments_.clear(); }
  void add_deleted_bucket(uint64_t bucket_id);
  // See ObjectIndex::limit_marks(). `unstored` describes the mark sections of the memtables.
  void limit_marks(uint64_t max_bytes, EntrySummary unstored);
  const DiscardedMarks& get_discarded_marks() const { return discarded_marks_; }
  // The marks of missing keys up to this time have expired, or the next merge discards them.
  int64_t get_mark_cutoff_ms() const;
  MarkHorizon& get_mark_horizon() { return mark_horizon_; }
  bool is_bucket_deleted(uint64_t bucket_id) const { return deleted_bucket_ids_.contains(bucket_id); }

 private:
  // Moves the entries of the runs in [first_index, end_index) into the first of them, one table at a time.
  struct MergeJob {
    size_t first_index = 0;
    size_t end_index = 0;
    std::string next_name;
  };

  struct EntryCounts {
    uint64_t retained_count = 0;
    uint64_t dead_count = 0;
  };

  // Of the mark sections. A table's marks are dead once all of them precede the cutoff.
  struct MarkCounts {
    EntryCounts entries;
    uint64_t retained_bytes = 0;
    uint64_t dead_bytes = 0;
  };

  Task<Result<TablePointer>> write_merged_table(MergeInput input, IndexOptions options);
  Task<Result<bool>> relocate_blocks(SegmentId segment_id);
  Task<Result<void>> merge_next_table(size_t max_table_bytes);
  void schedule_size_merge(size_t min_index);
  void notify_change();
  const std::vector<uint64_t>& get_obsolete_deletion_counts() const;
  EntryCounts count_entries(uint64_t live_count) const;
  MarkCounts count_marks() const;
  bool has_excess_garbage(uint64_t live_count) const;

  Runtime& runtime_;
  TableStore& store_;
  pb::KeyInterval interval_;
  IndexOptions options_;
  std::function<void()> on_change_;
  RunList runs_;
  // A stack: a merge of newer runs preempts a long merge, so that checkpoints do not accumulate behind it.
  std::vector<MergeJob> jobs_;
  std::set<SegmentId> relocated_segments_;
  std::set<uint64_t> deleted_bucket_ids_;
  int64_t range_mark_ms_ = 0;
  DiscardedMarks discarded_marks_;
  MarkHorizon mark_horizon_{runtime_};
  // For each table of each run, the timed deletions in blocks of a deleted bucket. Empty after a change.
  mutable std::vector<uint64_t> obsolete_deletion_counts_;
};

}  // namespace zonestore::lsm
