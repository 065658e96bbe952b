#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/link_monitor.h"
#include "cluster/thread_group.h"

namespace zonestore {

// Tells whether load balancers should avoid a gateway thread. A controller that reaches etcd decides that: see
// select_exclusions(). Without one, one of the gateway's threads tests the links, and all are isolated in these cases:
// - A target says that the controller has declared the gateway down.
// - It reaches no target, or only a minority of the failure domains and no etcd.
// - It reaches no other owner of a range, while a target reaches one that has no such fault.
// The result is a hint, on which no data depends.
class Readiness {
 public:
  Readiness(NodeEnvironment environment, const ClusterMap& map, LinkMonitor& links, pb::NodeRole role, uint32_t node_id,
            ThreadGroup* group, uint32_t thread_index)
      : environment_(environment),
        map_(map),
        links_(links),
        role_(role),
        node_id_(node_id),
        group_(group),
        thread_index_(thread_index) {}

  void record_response(const pb::HeartbeatResponse& response);
  // A target only relays the controller's decision.
  void fill_probe_response(pb::ProbeNodeResponse& response) const;
  void record_probe_response(const pb::ProbeNodeResponse& response);
  // Ends the delay before the first probes, which keeps a brief overload of the controller from causing any.
  void record_late_request() { late_request_.notify_all(); }
  bool is_isolated() const { return is_isolated_; }

 private:
  Task<> monitor_links();
  // Returns whether this thread tests the links. Otherwise it adopts the result of the one that does.
  bool share_result();
  Task<bool> check_links(bool starts_probes);
  Task<bool> is_partitioned_from_owners(std::string target_address, bool starts_probes);
  // Returns the first of `addresses` whose link has not failed, or an empty string.
  std::string find_working_address(const std::vector<std::string>& addresses, bool starts_probes);
  void set_isolated(bool is_isolated);

  NodeEnvironment environment_;
  const ClusterMap& map_;
  LinkMonitor& links_;
  const pb::NodeRole role_;
  const uint32_t node_id_;
  ThreadGroup* const group_;  // Optional.
  const uint32_t thread_index_;
  bool is_isolated_ = false;
  bool misses_owners_ = false;
  int partitioned_check_count_ = 0;  // Consecutive.
  google::protobuf::RepeatedField<uint32_t> down_gateway_ids_;
  int64_t coordinator_revision_ = 0;
  TimePoint decision_expiry_time_;
  TimePoint down_expiry_time_;  // Until then, a target's last reply counts as declaring this gateway down.
  Condition late_request_;
  TaskScope scope_;
};

}  // namespace zonestore
