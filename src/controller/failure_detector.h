#pragma once

#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/isolation_detector.h"
#include "controller/target_link_check.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Decides which members are up, and sets the heartbeat interval. A member is down when it refuses a connection, when
// it sends no heartbeat for its failure timeout, or sooner when neither a peer nor the controller can probe it. While
// the controller is congested, peers must confirm each of these. A member is up when it both sends heartbeats and
// answers a probe.
class FailureDetector {
 public:
  // Probes run in `scope`.
  FailureDetector(ClusterState& state, TaskScope& scope) : state_(state), scope_(scope) {}

  void record_heartbeat(Member& member, const pb::HeartbeatRequest& request);
  // Called once per tick, with the growth of ClusterState::uptime.
  void check_members(Duration elapsed);

  // Returns the members that `witness` should probe.
  std::vector<std::string> list_suspect_addresses(const Member& witness) const;
  const IsolationDetector& get_isolation_detector() const { return isolation_detector_; }
  const TargetLinkCheck& get_target_link_check() const { return target_link_check_; }
  // How long the controller has heard fewer than half of the nodes.
  Duration get_isolation_time() const { return isolation_time_; }
  // How long it has heard no node.
  Duration get_silence_time() const { return silence_time_; }
  Duration get_isolation_timeout() const;

 private:
  // A token bucket. Each probe causes a heartbeat, so without a limit they would keep a controller overloaded.
  class ProbeBudget {
   public:
    bool try_consume(Duration uptime);

   private:
    Duration refill_time_{};  // When the bucket is full again.
  };

  void update_heartbeat_interval();
  Duration compute_staggered_extension(const Member& member) const;
  bool hears_most_nodes() const;
  void count_reporters();
  bool has_timed_out(const Member& member) const;
  std::set<uint32_t> find_isolated_gateways() const;
  void detect_partitioned_members();
  void probe_overdue_members();
  void start_probe(Member& member, bool requests_heartbeat);
  Task<> probe_member(MemberId id, uint64_t boot_id, std::string address, pb::ProbeNodeRequest request);
  void revoke_incarnation(const Member& member);
  void set_liveness(Member& member, Liveness liveness, std::string_view reason);

  ClusterState& state_;
  TaskScope& scope_;
  std::vector<std::string> suspect_addresses_;  // Members that send heartbeats although a peer cannot reach them.
  Duration isolation_time_{};
  Duration silence_time_{};
  Duration congestion_end_time_{};
  bool suspects_itself_ = false;  // If so, it declares no member down.
  IsolationDetector isolation_detector_;
  TargetLinkCheck target_link_check_;
  ProbeBudget suspected_gateway_budget_;
  ProbeBudget general_budget_;
};

}  // namespace zonestore
