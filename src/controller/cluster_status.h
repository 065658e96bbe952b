#pragma once

#include <string_view>

#include "controller/cluster_state.h"

namespace zonestore {

// `coordinator_error` is empty if etcd accepts writes.
// If the cluster `was_recently_replicated` in its current topology, ranges in transition are not a problem.
pb::ClusterStatus make_cluster_status(const ClusterState& state, std::string_view coordinator_error,
                                      bool was_recently_replicated);

}  // namespace zonestore
