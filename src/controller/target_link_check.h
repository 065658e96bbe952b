#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/cluster_state.h"

namespace zonestore {

// Finds the targets that send heartbeats, but that other targets cannot reach, so that GC's and repair's copies fail.
// After a failed fetch all targets probe both ends of the link. One that more than two thirds of the targets report
// gets Member::is_partitioned.
//
// Invariant: no target gets it unless the targets that are then not up are in at most two failure domains, and the
// others can write.
class TargetLinkCheck {
 public:
  // Called once per tick, after the gateways' votes have set Member::is_partitioned.
  void check_targets(ClusterState& state);
  // Returns the targets that every target should probe.
  std::vector<std::string> list_suspect_addresses() const;
  void add_problems(const ClusterState& state, pb::ClusterStatus& status) const;

 private:
  struct Suspect {
    std::string name;
    std::string address;
    size_t link_count = 0;  // Its reports, and those about it.
  };

  std::vector<Suspect> suspects_;  // By descending link_count.
  std::set<uint32_t> partitioned_ids_;
  std::optional<Duration> failure_time_;  // The uptime since which there have been suspects.
};

}  // namespace zonestore
