#pragma once

#include "segment/segment_services.h"

namespace zonestore {

// Returns the highest root sequence that the zones of the root's interval name. A root below it comes from an etcd
// snapshot, or has been replaced. No target is asked if the controller has verified the root.
//
// Waits until the targets that have not answered are too few to hide a segment, and meanwhile sets
// `awaited_target_ids`. The wait is bounded only if a target has run since the range last served: its heartbeats then
// show the controller a restore.
Task<uint64_t> find_highest_root_sequence(SegmentServices& services, const pb::RangeRoot& root,
                                          std::vector<uint32_t>& awaited_target_ids);

// Resumes once three failure domains are up. A new root serves only then, because it may
// belong to an empty etcd that has replaced a lost one.
Task<> wait_for_failure_domains(SegmentServices& services);

}  // namespace zonestore
