#include "rebuild/target_access.h"

namespace zonestore {
namespace {

std::map<uint32_t, TargetInfo> list_running_targets(const pb::ClusterStatus& status) {
  std::map<uint32_t, TargetInfo> targets;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (!is_running_target(node)) continue;
    TargetInfo& target = targets[node.node_id()] = {.target_id = node.node_id(),
                                                    .name = node.name(),
                                                    .address = node.address(),
                                                    .failure_domain = node.failure_domain(),
                                                    .is_up = true,
                                                    .is_draining = node.state() != "up"};
    for (const pb::ClusterStatus::Drive& drive : node.drives()) {
      if (drive.state() != "healthy") continue;
      target.zone_capacity_bytes = std::max(target.zone_capacity_bytes, drive.zone_capacity_bytes());
      target.total_zone_count += drive.capacity_bytes() / drive.zone_capacity_bytes();
      target.free_zone_count += drive.free_bytes() / drive.zone_capacity_bytes();
    }
  }
  return targets;
}

}  // namespace

TargetAccess::TargetAccess(NodeEnvironment environment, const pb::ClusterStatus& status)
    : targets_(list_running_targets(status)),
      monitor_(environment.runtime, environment.transport, *this),
      placement_(environment.runtime, *this, monitor_),
      reader_(environment.runtime, *this, monitor_),
      services_{environment.runtime, *this, monitor_, placement_, reader_} {}

bool is_running_target(const pb::ClusterStatus::Node& node) {
  return !node.drives().empty() && (node.state() == "up" || node.state().starts_with("drain"));
}

bool is_readable_drive(const pb::ClusterStatus::Drive& drive) {
  return drive.state() == "healthy" || drive.state().starts_with("drain");
}

}  // namespace zonestore
