#pragma once

#include <string>
#include <vector>

#include "controller/cluster_state.h"

namespace zonestore {

// Tells a failed node from a failed link of the active controller: it has the standbys probe the nodes that it does not
// hear or cannot call. Sets Member::is_reached_by_standby and ClusterState::link_failure_time.
class ConnectivityCheck {
 public:
  explicit ConnectivityCheck(ClusterState& state) : state_(state) {}

  // `entries` are those of kControllerKeyPrefix.
  void set_controllers(const std::vector<CoordinatorEntry>& entries);
  bool has_standby() const { return !standby_addresses_.empty(); }
  // Returns whether a standby has recently answered LeaderRecord.seeks_standby.
  bool has_running_standby() const { return state_.uptime < standby_expiry_time_; }
  Task<> check_links();
  // Returns whether a standby has answered, and no running one reaches the nodes that were last probed.
  bool are_failures_confirmed() const { return are_failures_confirmed_; }
  // Returns for how long it has heard no gateway, or too few targets for a write, while a standby that might hear them
  // has not answered.
  Duration get_node_loss_duration() const { return state_.uptime - node_loss_time_.value_or(state_.uptime); }
  // Returns whether no standby answers, and this controller also misses all gateways, or most nodes and a third failure
  // domain.
  bool is_isolated(bool hears_most_nodes) const;
  // Reports the failed links of this controller, and those between gateways and etcd.
  void add_problems(pb::ClusterStatus& status) const;

 private:
  std::vector<Member> select_suspects();
  Task<> check_suspects(std::vector<Member> suspects);

  ClusterState& state_;
  std::optional<int64_t> standby_revision_;  // The highest of the standbys' keys.
  Duration standby_expiry_time_{};
  std::vector<std::string> standby_addresses_;
  std::vector<MemberId> disconnected_ids_;  // The last round's members that are connected only to a standby.
  uint32_t last_suspect_node_id_ = 0;
  bool are_failures_confirmed_ = false;
  bool are_standbys_silent_ = false;
  std::optional<Duration> node_loss_time_;
};

// Serves kProbePeers.
Task<Result<pb::ProbePeersResponse>> probe_peers(RpcTransport& transport, pb::ProbePeersRequest request);

}  // namespace zonestore
