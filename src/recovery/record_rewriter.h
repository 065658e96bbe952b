#pragma once

#include <optional>
#include <span>
#include <vector>

#include "recovery/recovery_plan.h"
#include "segment/segment_allocator.h"

namespace zonestore {

// Copies each record from its rewrite_sources to new log segments, inside the targets, updates its location and clears
// its sources. Appends the segments to `segments`. They are sealed, and are garbage unless the caller lists them in the
// root. After an error, all this holds for the records that were copied. Avoids `failed_targets`, and adds to them:
// a target that cannot reach the sources still answers this gateway's probes.
// With `source_index`, a record is read from that source alone, or from the next one that is not suspected.
Task<Result<void>> rewrite_records(SegmentServices& services, SegmentAllocator& allocator, pb::ZoneClass zone_class,
                                   std::span<RecoveredRecord*> records, Duration copy_timeout,
                                   std::optional<size_t> source_index, std::vector<uint32_t>& failed_targets,
                                   std::vector<AllocatedSegment>& segments);

// Whether the checkpoint whose segment table is `table` may refer to a record of the segment.
bool has_checkpointed_records(const SegmentMap& table, SegmentId segment_id);

// Whether the replica's segment was dead when a manifest of `root` was written. That manifest's owner was entitled to
// reset it as an orphan, so no later recovery or rebuild needs it. `table` is that of the checkpoint.
bool is_released_before_checkpoint(const pb::RangeRoot& root, const SegmentMap& table, const pb::ReplicaHeader& header);

// Resets the range's log and checkpoint segments that neither `root` nor its checkpoint needs, so that failed rounds
// and failed rewrites cannot use up a full cluster's reserve. Also resets the segments of `released_ids` and those
// released before the checkpoint, which a drive that returned old may hold again. Requires: `table` is exactly that of
// the checkpoint, and the caller holds no segment that it will list.
Task<> reset_unlisted_segments(SegmentServices& services, pb::RangeRoot root, const SegmentMap& table,
                               std::set<SegmentId> released_ids);

}  // namespace zonestore
