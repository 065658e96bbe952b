#pragma once

#include "cluster/coordinator.h"
#include "protocol/cluster_version.h"

namespace zonestore {

// For commands, which receive no heartbeat replies. An etcd without a cluster has version 1.
Task<Result<ClusterVersion>> read_cluster_version(Coordinator& coordinator);

}  // namespace zonestore
