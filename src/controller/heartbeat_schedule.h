#pragma once

#include "controller/cluster_state.h"

namespace zonestore {

// Keeps the heartbeats below max_heartbeat_rate, and below half of that during congestion. Called once per tick.
void update_heartbeat_interval(ClusterState& state);

// Moves each member's heartbeats toward its own phase, so that those of a gateway's threads are evenly spaced. One of
// them is then overdue soon after the process ends, however long the interval is. The mean rate does not change.
Duration compute_staggered_extension(const ClusterState& state, const Member& member);

}  // namespace zonestore
