#include "simulation/checks/health_checker.h"

#include <algorithm>

#include "cluster/coordinator_keys.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

HealthChecker::HealthChecker(SimulatedCluster& cluster, const DurabilityChecker& durability)
    : cluster_(cluster), durability_(durability) {
  cluster.get_client_process().deliver_input([this] { scope_.spawn(poll_status()); });
}

Task<> HealthChecker::poll_status() {
  while (true) {
    co_await cluster_.get_client_process().sleep_for(kPollInterval);
    if (checked_replacement_count_ == durability_.get_replacement_count()) continue;
    if (const auto status = co_await cluster_.get_admin_client().get_status()) check_status(*status);
  }
}

void HealthChecker::check_status(const pb::ClusterStatus& status) {
  if (status.health() != "ok" || !shows_current_boots(status)) return;
  // After a loss of etcd, the status describes a new, empty cluster until the controller has read this key.
  if (cluster_.get_coordinator_store().read_key(kHaltKey).revision != 0) return;
  checked_replacement_count_ = durability_.get_replacement_count();
  if (const auto problem = durability_.find_chunk_with_missing_copy())
    cluster_.get_simulator().report_violation("health is ok, but " + *problem);
}

bool HealthChecker::shows_current_boots(const pb::ClusterStatus& status) const {
  return std::ranges::all_of(cluster_.get_nodes(Role::kTarget), [&](const Node* node) {
    return node->process.is_running() &&
           std::ranges::count(status.nodes(), node->target->get_boot_id(), &pb::ClusterStatus::Node::boot_id) > 0;
  });
}

}  // namespace zonestore::simulation
