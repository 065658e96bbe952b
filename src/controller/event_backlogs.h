#pragma once

#include <vector>

#include "controller/cluster_state.h"

namespace zonestore {

// Returns the totals of the ranges' latest reports, by bucket and webhook.
std::vector<pb::EventBacklog> sum_event_backlogs(const ClusterState& state);
void add_full_backlog_ids(const std::vector<pb::EventBacklog>& backlogs, pb::Directives& directives);
std::vector<pb::ClusterStatus::Problem> describe_event_backlogs(const std::vector<pb::EventBacklog>& backlogs);

}  // namespace zonestore
