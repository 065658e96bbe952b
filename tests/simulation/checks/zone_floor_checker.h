#pragma once

#include <string_view>

#include "simulation/cluster/simulated_cluster.h"

namespace zonestore::simulation {

// Compares every reservation with the target's media. It reports a violation if:
// - a target grants a zone that leaves fewer empty, unreserved ones than the lowest possible floor of its class;
// - a first record finds no zone, although none of the target's zones has failed.
// The quota of each range is asserted in LogSpace.
class ZoneFloorChecker {
 public:
  explicit ZoneFloorChecker(SimulatedCluster& cluster);
  ZoneFloorChecker(const ZoneFloorChecker&) = delete;
  ZoneFloorChecker& operator=(const ZoneFloorChecker&) = delete;
  ~ZoneFloorChecker() { cluster_.get_simulator().check_probe = nullptr; }

 private:
  void check_probe(Process& process, std::string_view name);

  SimulatedCluster& cluster_;
};

}  // namespace zonestore::simulation
