#pragma once

#include "controller/cluster_summary.h"

// The controller's part of cluster/drive_replacements.h.
namespace zonestore {

// Empties the record once every segment has three replicas and no target is withheld, and maintains
// ClusterState::settled_target_start_count. `last_summary` is the caller's periodic one. Never ends.
Task<> settle_drive_replacements(ClusterState& state, const ClusterSummary& last_summary);

// Lets the target use its withheld drives. Does nothing if it has none.
Task<Result<void>> admit_withheld_drives(Coordinator& coordinator, std::string target_name);

}  // namespace zonestore
