#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/result.h"
#include "format/record_limits.h"
#include "protocol/log.pb.h"
#include "protocol/target.pb.h"
#include "recovery/witness_rule.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

// Recovery yields after it has planned or replayed this many records.
inline constexpr size_t kRecoveredRecordsPerStep = 512;

// Presents the root's inline records as a closed segment with three complete replicas.
SealedSegment make_inline_segment(const pb::RangeRoot& root);

struct RecoveredRecord {
  pb::LogRecord record;
  RecordLocation location;
  size_t metadata_size = 0;
  // If not empty, the record may have fewer than three copies at `location`, and must be rewritten from these replicas.
  std::vector<pb::Replica> rewrite_sources;
  bool is_rewritten = false;  // `location` is a copy that was made after the last epoch that served.
  // It, its group and all earlier records have had three copies, so no later recovery or rebuild drops it.
  bool is_committed = false;
};

struct RecoveryPlan {
  uint64_t get_last_possibly_committed_lsn(uint64_t checkpoint_lsn) const {
    return checkpoint_lsn + records.size() + (has_dropped_epoch_start ? 1 : 0);
  }

  std::vector<RecoveredRecord> records;
  // The next record was an epoch start. It may have committed, but it has no effects.
  bool has_dropped_epoch_start = false;
};

// Returns the log after root.checkpoint_lsn: the gap-free prefix of the union of the summaries, in whole groups.
// Errors: kCorruption if it ends below an LSN that the root or any record reports as committed.
// The arguments must outlive the task.
Task<Result<RecoveryPlan>> plan_recovery(Runtime& runtime, const pb::RangeRoot& root,
                                         std::span<const SealedSegment> segments);

// Returns the segments whose release, among `records`, has provably committed in the epoch that wrote it. That owner
// was entitled to reset them, so no later recovery or rebuild needs them. `records` follow `checkpoint_lsn`.
std::set<SegmentId> list_committed_releases(uint64_t checkpoint_lsn, std::span<const RecoveredRecord> records);

// Whether neither a later recovery nor a rebuild of etcd needs `segment` for any of `records`, which is the result of
// plan_recovery() for `root`, and may be partly rewritten.
bool is_superseded(const SealedSegment& segment, const pb::RangeRoot& root, std::span<const RecoveredRecord> records);

// If `source`, one of `segments`, holds a record that must be rewritten, returns all the records whose rewrite
// supersedes it, and sets their rewrite_sources. Otherwise returns none.
std::vector<RecoveredRecord*> plan_segment_rewrite(const SealedSegment& source, std::span<const SealedSegment> segments,
                                                   const pb::RangeRoot& root, std::span<RecoveredRecord> records);

}  // namespace zonestore
