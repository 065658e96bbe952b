#pragma once

#include <string>
#include <vector>

#include "cluster/peer_monitor.h"
#include "controller/cluster_state.h"

namespace zonestore {

// Tells a failed node from a failed link of the active controller: it has the standbys probe the nodes that it does not
// hear or cannot call. Sets Member::is_reached_by_standby and ClusterState::link_failure_time.
class ConnectivityCheck {
 public:
  explicit ConnectivityCheck(ClusterState& state) : state_(state) {}

  // `entries` are those of kControllerKeyPrefix.
  void set_controllers(const std::vector<CoordinatorEntry>& entries);
  // Returns whether a standby has recently answered LeaderRecord.seeks_standby.
  bool has_running_standby() const;
  // Returns whether a standby neither answered nor refused the last round. Only etcd can show whether it runs.
  bool has_silent_standby() const;
  Task<> check_links();
  // Heartbeats, probes and renewals fit in a small packet, unlike a root or the map, so they miss an MTU black hole.
  Task<> check_large_packets();
  // Returns for how long most sampled targets have answered the echoes of a standby, but not those of this controller,
  // or etcd has answered only small requests.
  Duration get_echo_failure_duration() const;
  // Returns whether a standby has answered, and no running one reaches the nodes that were last probed.
  bool are_failures_confirmed() const;
  // Returns whether it hears no gateway, or too few targets for a write.
  bool misses_required_nodes() const { return node_loss_time_.has_value(); }
  // Returns for how long it has missed them, if a running standby that might hear them has not answered.
  Duration get_node_loss_duration() const;
  // Reports the failed links of this controller, and those between gateways and etcd.
  void add_problems(pb::ClusterStatus& status) const;

 private:
  struct Standby {
    Duration expiry_time{};  // It counts as running until this uptime.
    bool is_silent = false;
  };

  bool has_silent_running_standby() const;
  std::vector<Member> select_suspects();
  Task<> check_suspects(std::vector<Member> suspects);
  Task<bool> are_large_packets_lost();
  Task<bool> do_targets_echo_only_to_standby();

  ClusterState& state_;
  std::map<std::string, Standby> standbys_;  // By address.
  std::optional<int64_t> standby_revision_;  // The highest of the standbys' keys.
  std::vector<MemberId> disconnected_ids_;   // The last round's members that are connected only to a standby.
  uint32_t last_suspect_node_id_ = 0;
  bool has_answer_ = false;  // From a standby, in the last round.
  std::optional<Duration> node_loss_time_;
  std::optional<Duration> echo_failure_time_;
};

}  // namespace zonestore
