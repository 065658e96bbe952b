#pragma once

#include "segment/segment_services.h"

namespace zonestore {

// What the zones of a root's interval prove. A root that contradicts it comes from an etcd snapshot, or has been
// replaced.
struct ZoneEvidence {
  uint64_t root_sequence = 0;  // The highest in a zone header.
  // The highest in a manifest since the root's last recovery. A later root may have reset log segments of this one's
  // tail without allocating any zone, but not without a manifest that covers their records.
  uint64_t checkpoint_lsn = 0;
};

// No target is asked if the controller has verified the root.
//
// Waits until the targets that have not answered are too few to hide a segment, and meanwhile sets
// `awaited_target_ids`. The wait is bounded only if a target has run since the range last served: its heartbeats then
// show the controller a restore.
Task<ZoneEvidence> collect_zone_evidence(SegmentServices& services, const pb::RangeRoot& root,
                                         std::vector<uint32_t>& awaited_target_ids);

// Resumes once three failure domains are up. A new root serves only then, because it may
// belong to an empty etcd that has replaced a lost one.
Task<> wait_for_failure_domains(SegmentServices& services);

}  // namespace zonestore
