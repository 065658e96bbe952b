#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/exclusions.h"
#include "controller/reported_links.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Collects the evidence that tells a node's fault from that of its peer, or of this controller. The witnesses are a few
// gateways, and a few targets of different failure domains. They are tested against each suspect: an end of a reported
// link, or an excluded node. They also probe the members that this controller does not hear.
//
// The controller polls for the results, so neither their delay nor its load depends on the cluster's size. If there are
// many suspects, they take turns.
class CrossCheck {
 public:
  enum class Verdict : uint8_t { kUnknown, kReached, kFailed };

  // Polls run in `scope`.
  CrossCheck(ClusterState& state, const ReportedLinks& reported, TaskScope& scope)
      : state_(state), reported_(reported), scope_(scope) {}

  // Called once per tick.
  void check_suspects();
  // Returns what the witnesses say about a node with an overdue member. Only its registered boot can be reached.
  Verdict get_verdict(uint32_t node_id) const;
  std::vector<GraphLink> list_links() const;
  // Returns whether the node has been tested for long enough to show a failed link, and none awaits its confirmation.
  bool has_results(uint32_t node_id) const;
  // A node of version 0.3.0 cannot be polled. The replies to its heartbeats name these peers instead.
  std::vector<std::string> list_unpolled_addresses(const Member& member) const;

 private:
  using PeerIds = std::map<std::string, uint32_t>;  // By address.

  // A witness or a suspect, represented by one responsive member.
  struct Participant {
    MemberId id;
    uint64_t boot_id = 0;
    Duration start_time{};
    bool is_witness = false;
    bool answers_polls = true;
    Duration next_poll_time{};
  };
  struct Suspect {
    MemberId id;
    size_t link_count = 0;  // Its reported links that no exclusion explains.
  };
  struct Link {
    pb::LinkReport report;
    Duration report_time{};
    std::optional<Duration> failure_time;  // Of the first report since which it has been failed.
    std::optional<Duration> loss_time;     // Of the last report with any failed probe.
    bool is_confirmed = false;
  };
  struct SilentNode {
    std::string address;
    uint64_t boot_id = 0;
    bool is_probed = false;
    std::optional<Duration> answer_time;
    std::optional<Duration> failure_time;
  };

  std::map<uint32_t, Suspect> find_suspects() const;
  void select_silent_nodes();
  void select_witnesses(const std::map<uint32_t, Suspect>& suspects);
  void select_suspects(const std::map<uint32_t, Suspect>& suspects, pb::NodeRole role, size_t max_count);
  Participant& add_participant(MemberId id);
  PeerIds list_peers(const Participant& participant) const;
  Task<> poll_participant(MemberId id, std::string address, PeerIds peer_ids);
  void record_report(uint32_t node_id, uint32_t peer_id, const pb::LinkReport& report);

  ClusterState& state_;
  const ReportedLinks& reported_;
  TaskScope& scope_;
  bool has_suspects_ = false;
  std::map<uint32_t, Participant> participants_;
  std::map<uint32_t, Duration> check_times_;  // When each recent suspect last had its turn.
  std::map<uint32_t, SilentNode> silent_nodes_;
  std::map<ReportedLinks::NodePair, Link> links_;
};

}  // namespace zonestore
