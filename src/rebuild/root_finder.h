#pragma once

#include "rebuild/zone_inventory.h"

namespace zonestore {

// The latest checkpoint and log of one key interval.
struct FoundRange {
  // Has only its interval, manifests, checkpoint_lsn and inline records.
  pb::RangeRoot root;
  std::vector<const FoundSegment*> log_segments;
  SummaryMap log_summaries;    // Only the records of the range's history after the checkpoint.
  uint64_t committed_lsn = 0;  // The highest that a record of the range's history reports.
};

// Returns ranges that cover all keys, in key order. They refer to `inventory`.
// Errors: kCorruption if the zones do not hold the state of every key.
Task<Result<std::vector<FoundRange>>> find_ranges(SegmentServices& services, const ZoneInventory& inventory);

}  // namespace zonestore
