#pragma once

#include "controller/cluster_state.h"
#include "controller/cluster_summary.h"

namespace zonestore {

// Sets NodeEntry::donor_drive_ids and missing_zone_count, which make gateways move replicas to emptier drives.
void plan_fill_balance(ClusterState& state, const ClusterSummary& summary, const pb::ClusterSpace& space);

}  // namespace zonestore
