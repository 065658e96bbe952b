#pragma once

#include "controller/cluster_state.h"

namespace zonestore {

void record_thread_delay(const ClusterState& state, Member& member, const pb::HeartbeatRequest& request);

// Sets Member::is_slow, and Member::is_starved for the gateway threads that are far slower than the others and delay
// their requests, although they serve no unusual load. `elapsed` is the uptime since the previous call.
void detect_starved_threads(ClusterState& state, Duration elapsed);

}  // namespace zonestore
