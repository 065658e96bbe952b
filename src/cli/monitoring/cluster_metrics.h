#pragma once

#include <set>
#include <string>

#include "protocol/controller.pb.h"

namespace zonestore {

// Publishes the cluster's status as the gauges zonestore_cluster_*.
class ClusterMetrics {
 public:
  void update_gauges(const pb::ClusterStatus& status);

 private:
  std::set<std::string> problem_codes_;  // All that have occurred, so that their gauges return to 0.
};

}  // namespace zonestore
