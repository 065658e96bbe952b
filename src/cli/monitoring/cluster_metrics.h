#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/controller.pb.h"

namespace zonestore {

// Publishes the cluster's status as the gauges zonestore_cluster_*.
class ClusterMetrics {
 public:
  void update_gauges(const pb::ClusterStatus& status);

 private:
  struct BacklogTotal {
    uint64_t event_count = 0;
    int64_t age_ms = 0;
  };

  // By labels. An empty backlog stays, so that its gauges return to 0.
  std::map<std::map<std::string, std::string>, BacklogTotal> event_backlogs_;
  std::set<std::string> problem_codes_;  // All that have occurred, so that their gauges return to 0.
};

}  // namespace zonestore
