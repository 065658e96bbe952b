#include "controller/zone_size_problems.h"

#include <fmt/format.h>

#include "controller/status_problem.h"
#include "controller/target_map.h"

namespace zonestore {

std::vector<pb::ClusterStatus::Problem> describe_zone_sizes(const ClusterState& state, const ClusterSummary& summary) {
  std::vector<pb::ClusterStatus::Problem> problems;
  for (const auto& [node_id, node] : state.nodes) {
    const TargetZones zones = count_writable_zones(node);
    if (zones.zone_count == 0 || zones.zone_capacity_bytes == summary.min_zone_capacity ||
        get_target_state(state, node_id) != pb::TARGET_STATE_UP)
      continue;
    problems.push_back(
        make_problem("zone_sizes_differ",
                     fmt::format("target {} has zone_size={} and segments are sized for zone_size={}, so {}",
                                 node.record.name(), zones.zone_capacity_bytes, summary.min_zone_capacity,
                                 zones.zone_capacity_bytes < summary.min_zone_capacity ? "it receives no data"
                                                                                       : "its zones are partly unused"),
                     "Give all targets the same zone_size: drain one at a time, and replace its drives."));
  }
  return problems;
}

}  // namespace zonestore
