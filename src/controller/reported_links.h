#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/cluster_state.h"

namespace zonestore {

// The failed links that heartbeats report. They start a CrossCheck, and exclude nobody by themselves.
class ReportedLinks {
 public:
  struct Link {
    MemberId reporter_id;
    MemberId peer_id;
    Duration start_time{};
    Duration report_time{};
  };
  using NodePair = std::pair<uint32_t, uint32_t>;  // The reporter and its peer.

  // Called once per tick. Sets Member::reporter_count.
  void collect_reports(ClusterState& state);
  // Both ends of each link are responsive. A link stays for a few seconds after its last report, because a lossy one is
  // reported only at times.
  const std::map<NodePair, Link>& get_links() const { return links_; }
  // Returns the targets that most others miss. Each target tests them, and so knows which calls to relay.
  const std::vector<std::string>& get_missed_target_addresses() const { return missed_target_addresses_; }
  // Returns the links that have failed for a while, such as "gateway-1 to target-2".
  std::set<std::string> describe_links(const ClusterState& state) const;

 private:
  std::map<NodePair, Link> links_;
  std::vector<std::string> missed_target_addresses_;
};

}  // namespace zonestore
