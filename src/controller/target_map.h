#pragma once

#include "controller/cluster_state.h"

namespace zonestore {

// Unless it is configured, a target is awaited for about as long as copying its data would take, from the time of a
// process restart up to that of a server's reboot.
Duration get_restart_grace_period(const ClusterState& state, uint32_t node_id);
// Whether the member has been out of service for that long, in this term or an earlier one, and has not returned.
bool has_exceeded_grace_period(const ClusterState& state, const Member& member);
// Whether the target counts as down because the other targets' drives do not yet list it. See TargetListPublisher.
bool is_target_joining(const ClusterState& state, uint32_t target_id);
pb::TargetState get_target_state(const ClusterState& state, uint32_t target_id);
// Returns whether the target's current process sends heartbeats and has reported its drives.
bool is_target_reporting(const ClusterState& state, uint32_t target_id);
// Whether the target reports only foreign and failed drives. It then does not join.
bool has_only_unusable_drives(const ClusterState& state, uint32_t target_id);
// Returns whether such a target reports the drive as healthy.
bool is_drive_serving(const ClusterState& state, uint32_t target_id, uint64_t drive_id);

// Brings the map's entries for a node up to date. A gateway has none.
void publish_target(ClusterState& state, uint32_t node_id);
// The same for each target whose record or state has changed. The rest of an entry changes only with a report.
void publish_targets(ClusterState& state);

}  // namespace zonestore
