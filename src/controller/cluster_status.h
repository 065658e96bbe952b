#pragma once

#include <string_view>

#include "controller/cluster_state.h"

namespace zonestore {

// `coordinator_error` is empty if etcd accepts writes.
pb::ClusterStatus make_cluster_status(const ClusterState& state, std::string_view coordinator_error);

}  // namespace zonestore
