#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/node_environment.h"
#include "runtime/task_scope.h"

namespace zonestore {

inline constexpr Duration kCoordinatorCheckTimeout = 1500ms;  // Suffices to pass over one silent etcd member.

// Decides whether a partition keeps a gateway thread from serving, so that load balancers should avoid it. A controller
// that reaches etcd decides that for all gateways (see IsolationDetector). Without one, the thread probes one target in
// each of a few failure domains. It is then isolated if a target says that the gateway is down, if none answers, or if
// only a minority does and etcd is unavailable. It is also isolated if it reaches no other owner of a range, while a
// target reaches one that has no such fault. The result is a hint, on which no data depends.
class IsolationMonitor {
 public:
  // A target's monitor only relays the controller's decision.
  IsolationMonitor(NodeEnvironment environment, const ClusterMap& map, pb::NodeRole role, uint32_t node_id)
      : environment_(environment), map_(map), role_(role), node_id_(node_id) {}

  void record_response(const pb::HeartbeatResponse& response);
  void fill_probe_response(pb::ProbeNodeResponse& response) const;
  // Ends the delay before a round of probes, which keeps a brief overload of the controller from causing any.
  void record_late_request() { late_request_.notify_all(); }
  bool is_isolated() const { return is_isolated_; }
  // Returns one target from each of a few failure domains.
  std::vector<TargetInfo> sample_targets();

 private:
  struct ProbeRound {
    int reply_count = 0;
    bool is_declared_down = false;
    std::string first_address;  // Of the target that answered first.
  };

  Task<> monitor_connectivity();
  Task<bool> check_connectivity();
  Task<bool> is_partitioned_from_owners(std::string target_address);
  Task<ProbeRound> probe_targets(std::span<const TargetInfo> targets);
  void set_isolated(bool is_isolated);

  NodeEnvironment environment_;
  const ClusterMap& map_;
  const pb::NodeRole role_;
  const uint32_t node_id_;
  bool is_isolated_ = false;
  google::protobuf::RepeatedField<uint32_t> down_gateway_ids_;
  int64_t coordinator_revision_ = 0;
  TimePoint decision_expiry_time_;
  bool has_failed_round_ = false;
  bool misses_owners_ = false;
  std::string reached_owner_address_;
  std::map<std::string, size_t> failed_probe_counts_;  // By failure domain.
  Condition late_request_;
  TaskScope scope_;
};

}  // namespace zonestore
