#pragma once

#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Decides which members are up. A member is down when it refuses a connection or sends no heartbeat for its failure
// timeout, and up when it both sends heartbeats and answers a probe.
class FailureDetector {
 public:
  // Probes run in `scope`.
  FailureDetector(ClusterState& state, TaskScope& scope) : state_(state), scope_(scope) {}

  void record_heartbeat(Member& member, const pb::HeartbeatRequest& request);
  // Called once per tick, with the growth of ClusterState::uptime.
  void check_members(Duration elapsed);

  // Members that send heartbeats although a peer cannot reach them.
  const std::vector<std::string>& get_suspect_addresses() const { return suspect_addresses_; }
  // How long the controller has heard fewer than half of the nodes.
  Duration get_isolation_time() const { return isolation_time_; }

 private:
  bool hears_most_nodes() const;
  void detect_partitioned_members();
  void start_probe(Member& member);
  Task<> probe_member(MemberId id, uint64_t boot_id, std::string address);
  void set_liveness(Member& member, Liveness liveness, std::string_view reason);

  ClusterState& state_;
  TaskScope& scope_;
  std::vector<std::string> suspect_addresses_;
  Duration isolation_time_{};
  Duration probe_interval_ = kTickInterval;  // It grows with the number of members that need probes.
  bool suspects_itself_ = false;             // If so, it declares no member down.
};

}  // namespace zonestore
