#pragma once

#include "controller/cluster_state.h"

namespace zonestore {

void record_thread_delay(const ClusterState& state, Member& member, const pb::HeartbeatRequest& request);

// Updates Member::capacity. A gateway thread is saturated if its requests wait far longer than those of the median
// thread. The load that it then serves is its capacity. See journal/gateway-capacity.md.
// `elapsed` is the uptime since the previous call.
void estimate_capacities(ClusterState& state, Duration elapsed);

}  // namespace zonestore
