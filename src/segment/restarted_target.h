#pragma once

#include <algorithm>

#include "cluster/cluster_view.h"

namespace zonestore {

// Returns whether the view shows another run of a target than the one that allocated its replica of `segment`.
inline bool has_restarted_target(const ClusterView& view, const pb::Segment& segment) {
  return std::ranges::any_of(segment.replicas(), [&](const pb::Replica& replica) {
    const TargetInfo* target = view.find_target(replica.target_id());
    return target != nullptr && target->boot_id != replica.boot_id();
  });
}

}  // namespace zonestore
