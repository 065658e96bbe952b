#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "controller/cluster_state.h"

namespace zonestore {

// Decides which gateways report that they are not ready: those that most gateways cannot reach, and those that cannot
// reach a range's owner, or possibly any replica of a chunk, although the controller and most gateways can.
// A gateway that is down but still runs receives no maps, and learns of its state from the targets.
//
// Invariant: no gateway is isolated unless another one is up and has none of these faults.
class IsolationDetector {
 public:
  // `suspect_addresses` are the members that every gateway is asked to probe.
  void check_gateways(const ClusterState& state, std::span<const std::string> suspect_addresses);
  void fill_response(const Member& member, pb::HeartbeatResponse& response) const;

 private:
  std::map<uint32_t, Duration> fault_start_times_;  // By node id.
  std::set<uint32_t> isolated_ids_;
  std::set<uint32_t> down_ids_;
};

}  // namespace zonestore
