#pragma once

#include <string>
#include <string_view>

#include "cluster/coordinator.h"
#include "cluster/node_environment.h"
#include "protocol/cluster_version.h"
#include "protocol/controller.pb.h"

// The value of kClusterKey. A controller, a target and a rebuild read it before they change anything.
namespace zonestore {

// The version that a node must support. It is ahead of ClusterRecord.cluster_version during a finalization.
ClusterVersion get_announced_version(const pb::ClusterRecord& cluster);

// Above version 1, the result has a prefix that is invalid in a protobuf message. Release 0.3.0 would ignore a new
// field, but refuses a malformed record.
std::string encode_cluster_record(const pb::ClusterRecord& cluster);
// Errors: kCorruption; kInvalidArgument if this binary does not support the cluster's version.
Result<pb::ClusterRecord> decode_cluster_record(std::string_view value);

// For commands, which receive no heartbeat replies. An etcd without a cluster has version 1.
Task<Result<ClusterVersion>> read_cluster_version(Coordinator& coordinator);
// Applies check_feature_enabled() to that version.
Task<Result<void>> check_cluster_feature(Coordinator& coordinator, Feature feature);

// Makes the transport refuse older peers once a finalization has begun, and then ends. It is for a standby controller,
// which would otherwise reach a node that the active one refuses, and so make that one resign.
Task<> refuse_outdated_peers(NodeEnvironment environment);

}  // namespace zonestore
