#pragma once

#include <set>

#include "index/discarded_marks.h"
#include "index/layer.h"
#include "index/table.h"

namespace zonestore::lsm {

// A deletion time is kept for 8 days, plus a margin for clock differences between gateways.
inline constexpr int64_t kDeletionRetentionMs = std::chrono::milliseconds((8 * 24h) + 1h).count();

struct MergeInput {
  LayerList layers;  // Consecutive in age, immutable and resident.
  pb::KeyInterval interval;
  bool includes_oldest_layer = false;  // If so, tombstones have nothing left to hide and are omitted.
  const std::set<uint64_t>* deleted_bucket_ids = nullptr;  // Their deletion times count as expired.
  int64_t mark_cutoff_ms = 0;                              // The mark section omits the marks up to this time.
  DiscardedMarks* discarded_marks = nullptr;               // It receives those that have not expired.
};

struct MergeOutput {
  Table table;
  int64_t latest_discarded_mark_ms = 0;
};

// Merges the entries from the start of the interval into one table of about `options.table_bytes`, in short steps. The
// table's interval is the part that was merged. Its blocks are not yet stored.
Task<MergeOutput> build_table(Runtime& runtime, MergeInput input, IndexOptions options);

}  // namespace zonestore::lsm
