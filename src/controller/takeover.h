#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/link_monitor.h"
#include "controller/cluster_state.h"

namespace zonestore {

// Selects the links on which the active controller competes with the standbys.
class LinkSampler {
 public:
  void record_registration() { record_request(/*is_late=*/true); }
  void record_heartbeat(const pb::HeartbeatRequest& request);
  // Returns a few members that the controller does not hear or cannot call, and a few that it does. Returns none while
  // many nodes wait for its replies: it then loses probes, and so would the next controller. Called once per tick.
  std::vector<std::string> sample_addresses(ClusterState& state, const LinkMonitor& links);

 private:
  void record_request(bool is_late);

  int late_request_count_ = 0;  // Less the prompt ones, and less a few for each tick.
};

// Lets the best-connected controller lead. The active one tests a sample of its links, and stores the result with each
// renewal. A standby tests the same links, and takes over if fewer of them fail. That needs no link between the two.
class Takeover {
 public:
  Takeover(Runtime& runtime, LinkMonitor& links) : runtime_(runtime), links_(links) {}

  // For the active controller, before each renewal. A load from etcd that takes too long counts as a failed link.
  void store_links(pb::LeaderRecord& record, std::vector<std::string> addresses, bool is_load_overdue);
  // For a standby, after each renewal that it reads.
  bool is_better_connected(const pb::LeaderRecord& leader);

 private:
  void record_term(uint64_t term);

  Runtime& runtime_;
  LinkMonitor& links_;
  // The links that had failed when its own term ended, which its successor's sample may lack.
  std::set<std::string> missed_addresses_;
  TimePoint renewal_time_;
  uint64_t term_ = 0;
  TimePoint term_start_time_;
  int short_term_count_ = 0;
  int advantage_count_ = 0;  // Consecutive renewals with a failed link that works for this controller.
};

}  // namespace zonestore
