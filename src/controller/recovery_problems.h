#pragma once

#include <vector>

#include "controller/cluster_state.h"

// What recovering ranges wait for, and what an operator can do about it.
namespace zonestore {

// Returns whether three failure domains have a target that is up, with a writable drive that is not stalled.
bool can_commit_records(const ClusterState& state);

// Returns whether the range's recovery or log waits only for targets and drives that no other owner could reach either.
bool awaits_absent_replicas(const ClusterState& state, const RangeEntry& range);

// Returns one problem for each absent target or drive that a recovery waits for, the most awaited first.
std::vector<pb::ClusterStatus::Problem> describe_awaited_targets(const ClusterState& state);

// Returns one problem for each replica that has returned with committed records beyond the recovered end of a log.
std::vector<pb::ClusterStatus::Problem> describe_discarded_writes(const ClusterState& state);

// Returns a problem if the indexes exceed the memory of the gateways that are up, or would after the loss of one.
std::vector<pb::ClusterStatus::Problem> describe_index_memory(const ClusterState& state);

}  // namespace zonestore
