#pragma once

#include "range/checkpoint_store.h"
#include "range/index_compactor.h"
#include "range/range_log.h"

namespace zonestore {

// Writes the checkpoints that bound the tail of a range's log.
//
// A checkpoint that gets no zone of ZONE_CLASS_OVERFLOW borrows. If it then succeeds, it has also compacted the index,
// which frees earlier segments. If it fails, it resets its own.
class Checkpointer {
 public:
  Checkpointer(SegmentServices& services, const RangeConfig& config, RootStore& root_store, CheckpointStore& store,
               IndexCompactor& compactor, CommittedState& state, LogSegmentPool& pool, LogSpace& log_space,
               RangeLog& log);

  // Runs until it is cancelled.
  Task<> write_due_checkpoints();
  // With `is_final`, the root also loses its owner and log segments. Requires then: the log is empty and stays so.
  Task<Result<void>> write_checkpoint(bool is_final);

  void request_checkpoint();
  // Starts a checkpoint if the tail has reached a bound.
  void check_tail_bounds();
  void notify_tables_rewritten();
  // Returns whether the open checkpoint segment has room for the next checkpoint. Otherwise it requests a new one.
  bool prepare_checkpoint_space();

  // Whether checkpoints borrow, and half a zone of index entries awaits a checkpoint or a merge. The range has then
  // used its quota, so nothing may add entries.
  bool has_index_backlog() const;
  // Whether the tombstones of deleted trips take half a zone. Discarding fewer would hardly ever free one.
  bool has_many_deleted_trips() const;
  // Whether a mutation must call wait_for_index_backlog(). One that copies an object's attributes frees nothing, so
  // the others go first. It also waits before a shortage, which a burst would otherwise enter far above the quota.
  bool must_delay_mutation(bool copies_attributes) const;
  // Errors: kOverloaded, if the delay lasts until two seconds after `start_time`.
  Task<Result<void>> wait_for_index_backlog(TimePoint start_time, bool copies_attributes);

 private:
  uint64_t get_tail_record_count() const;
  uint64_t get_memtable_bytes() const;
  bool has_large_memtable() const;
  bool fits_in_open_segment() const;
  bool has_reached_tail_bound() const;
  bool holds_last_zones() const;
  bool is_checkpoint_due() const;
  void remove_unreferenced_shared_segments();
  Task<Result<void>> write_and_install_checkpoint(bool is_final, bool compacts_index);
  Task<Result<IndexCheckpoint>> write_index(bool compacts_index);

  SegmentServices& services_;
  const RangeConfig& config_;
  RootStore& root_store_;
  CheckpointStore& store_;
  IndexCompactor& compactor_;
  CommittedState& state_;
  SegmentTable& table_ = state_.get_segment_table();
  LogSegmentPool& pool_;
  LogSpace& log_space_;
  RangeLog& log_;

  uint64_t checkpointed_index_bytes_ = 0;  // RangeLog::get_committed_index_bytes() at the last checkpoint.
  size_t priority_waiter_count_ = 0;       // Calls of wait_for_index_backlog() without `copies_attributes`.
  bool is_requested_ = false;
  bool has_rewritten_tables_ = false;  // Since the last checkpoint.
  Semaphore checkpoint_lock_{1};
  Condition checkpoint_due_;
  Condition checkpoint_installed_;
};

}  // namespace zonestore
