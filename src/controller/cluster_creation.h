#pragma once

#include <string_view>

#include "cluster/coordinator.h"
#include "protocol/cluster_version.h"
#include "protocol/coding_policy.h"
#include "runtime/runtime.h"

// An empty etcd may be new or lost, and only the operator knows which. So no node creates a cluster by itself.
namespace zonestore {

// What nodes are told in place of a halt reason.
inline constexpr std::string_view kNoClusterReason = "etcd has no cluster";

// Writes the cluster record and the first root, unless etcd has a cluster or is halted.
CoordinatorTransaction make_cluster_creation(uint64_t cluster_id, uint64_t range_id,
                                             const ClusterVersion& version = kNewClusterVersion,
                                             CodingPolicy coding_policy = {});

// Returns the new cluster id. It retries for up to `timeout` while etcd does not answer.
// Errors: kAlreadyExists if etcd has a cluster; kInvalidArgument if etcd or a target shows that there was one.
Task<Result<uint64_t>> create_cluster(Runtime& runtime, Coordinator& coordinator, Duration timeout = 30s);

}  // namespace zonestore
