#pragma once

#include <span>

#include "rebuild/rebuild.h"
#include "simulation/cluster/simulated_cluster.h"

// The operator's procedure after the loss of etcd: see docs/runbook.md.
namespace zonestore::simulation {

// Makes zone appends fail on all drives of `targets`, until replace_coordinator(). Reads and resets still succeed.
void fail_appends(std::span<Node* const> targets, double probability = 1);

// Cuts the power of every running node, replaces etcd with `snapshot`, and starts those nodes again.
void replace_coordinator(SimulatedCluster& cluster, CoordinatorStore::Snapshot snapshot = {});

// Runs the rebuild in a process of its own. With `crash_probe_count`, that process crashes when it has executed so many
// probes, and the error is kConnectionLost.
class RebuildCommand {
 public:
  explicit RebuildCommand(SimulatedCluster& cluster)
      : cluster_(cluster), process_(cluster.get_simulator(), "rebuild") {}

  Result<RebuildReport> run_command(RebuildOptions options, std::optional<uint64_t> crash_probe_count = {});

 private:
  SimulatedCluster& cluster_;
  Process process_;
};

}  // namespace zonestore::simulation
