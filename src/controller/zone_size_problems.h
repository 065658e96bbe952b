#pragma once

#include <vector>

#include "controller/cluster_summary.h"

namespace zonestore {

// Returns a problem for each target whose zones differ from ClusterSummary::min_zone_capacity.
std::vector<pb::ClusterStatus::Problem> describe_zone_sizes(const ClusterState& state, const ClusterSummary& summary);

}  // namespace zonestore
