#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "range/checkpoint_store.h"
#include "range/committed_state.h"
#include "recovery/recovery_plan.h"

namespace zonestore {

// The state from which a range answers queries while its recovery cannot rewrite the tail.
//
// It is a separate replay of the planned tail, so recovery remains free to plan again. A later recovery may keep or
// drop a record that is not known to have committed, so the keys of those records are undecided, and get no answer.
// Their other effects change no answer: chunks are copied before their move is logged, segments are dead before their
// release is, and the closing of a bucket always takes effect before it commits.
class ReadOnlyState {
 public:
  ReadOnlyState(SegmentServices& services, SegmentAllocator& allocator, const pb::KeyInterval& interval,
                const IndexOptions& options)
      : runtime_(services.runtime),
        interval_(interval),
        store_(services, allocator, state_),
        state_(runtime_, store_, interval, options) {}

  // Call it once. Requires: `root` lists the segment of each record of `tail`.
  Task<Result<void>> load_state(pb::RangeRoot root, std::span<const RecoveredRecord> tail);
  // Whether loading `tail` would give the same state.
  bool matches_tail(std::span<const RecoveredRecord> tail) const;

  // Returns the LSN of the undecided record, or of its group's end, from which `tail` no longer refers to any of the
  // segments; 0 if none is needed for that. Call it instead of load_state(). It loads the whole index.
  // Errors: kConflict, if the whole tail still refers to one; those of a read.
  Task<Result<uint64_t>> find_freeing_lsn(pb::RangeRoot root, std::span<const RecoveredRecord> tail,
                                          std::span<const SegmentId> segment_ids);

  CommittedState& get_state() { return state_; }
  // Returns the range's keys from `key` up to the next undecided one. Errors: kUnavailable, if `key` is undecided.
  Result<pb::KeyInterval> find_decided_interval(const std::string& key) const;

 private:
  Runtime& runtime_;
  const pb::KeyInterval interval_;
  CheckpointStore store_;
  CommittedState state_;
  std::set<std::string> undecided_keys_;
  std::vector<std::pair<RecordLocation, bool>> record_identities_;
};

}  // namespace zonestore
