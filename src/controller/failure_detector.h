#pragma once

#include <string>
#include <vector>

#include "controller/cross_check.h"
#include "controller/unheard_targets.h"

namespace zonestore {

// Decides which members are down, and which nodes are excluded although they run.
//
// A member is down when it refuses a connection, or sends no heartbeat for its failure timeout. The witnesses of the
// CrossCheck can object to that, and while the controller is congested they must confirm it. A member is up when it
// both sends heartbeats and answers a probe. Among the nodes that are up, select_exclusions() decides.
class FailureDetector {
 public:
  // Probes run in `scope`.
  FailureDetector(ClusterState& state, TaskScope& scope) : state_(state), scope_(scope) {}

  void record_heartbeat(Member& member, const pb::HeartbeatRequest& request);
  // Called once per tick, with the growth of ClusterState::uptime.
  void check_members(Duration elapsed);
  void fill_response(const Member& member, pb::HeartbeatResponse& response) const;
  // Reports the failed links. The status has the down and excluded nodes already.
  void add_problems(pb::ClusterStatus& status) const;

 private:
  struct Exclusion {
    uint64_t boot_id = 0;
    bool is_active = false;
    Duration fault_time{};
    Duration hold_duration{};  // For how long its links must work before it is included again.
  };

  void update_heartbeat_intervals();
  bool hears_most_nodes() const;
  // Returns whether only the link between `member` and this controller seems to have failed.
  bool is_running_unheard(const Member& member) const;
  bool has_timed_out(const Member& member) const;
  LinkGraph make_link_graph() const;
  void update_exclusions();
  void update_down_durations(Duration elapsed);
  void update_gateway_lists();
  void probe_overdue_members();
  // Does nothing if fewer than `reserved_count` tokens would remain.
  void start_limited_probe(Member& member, int reserved_count);
  void start_probe(Member& member, bool requests_heartbeat);
  Task<> probe_member(MemberId id, uint64_t boot_id, std::string address, pb::ProbeNodeRequest request);
  void revoke_incarnation(const Member& member);
  void set_liveness(Member& member, Liveness liveness, std::string_view reason);

  ClusterState& state_;
  TaskScope& scope_;
  ReportedLinks reported_links_;
  CrossCheck cross_check_{state_, reported_links_, scope_};
  UnheardTargets unheard_targets_{state_};
  std::map<uint32_t, Exclusion> exclusions_;  // The current and the recent ones.
  std::set<uint32_t> down_gateway_ids_;
  std::vector<std::string> relay_addresses_;
  bool hears_most_nodes_ = false;
  // When the token bucket of the probes is full again. Each probe causes a heartbeat, so without a limit they would
  // keep a controller overloaded.
  Duration refill_time_{};
};

}  // namespace zonestore
