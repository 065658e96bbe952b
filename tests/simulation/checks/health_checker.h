#pragma once

#include "simulation/checks/durability_checker.h"

namespace zonestore::simulation {

// Checks one invariant: once the cluster map shows the current boot of every target, the health `ok` implies that the
// drives hold three copies of each live chunk. Damage that only a scrub can find is exempt.
class HealthChecker {
 public:
  // Polls the status from the first replacement or rollback of a drive until destruction.
  HealthChecker(SimulatedCluster& cluster, const DurabilityChecker& durability);

  void check_status(const pb::ClusterStatus& status);

 private:
  Task<> poll_status();
  bool shows_current_boots(const pb::ClusterStatus& status) const;

  SimulatedCluster& cluster_;
  const DurabilityChecker& durability_;
  // Only a replacement removes copies behind the back of DurabilityChecker, so one passed check after each suffices.
  uint64_t checked_replacement_count_ = 0;
  TaskScope scope_;
};

}  // namespace zonestore::simulation
