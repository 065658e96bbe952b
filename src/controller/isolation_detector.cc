#include "controller/isolation_detector.h"

#include <algorithm>

#include "controller/cluster_summary.h"

namespace zonestore {
namespace {

// With two heartbeat intervals, the time in which the gateways vote on a peer that one of them has reported.
constexpr Duration kVoteDuration = 1500ms;

bool is_responsive(const ClusterState& state, const Member& member) {
  return member.liveness == Liveness::kUp && !member.is_partitioned && !member.is_starved && !state.is_overdue(member);
}

// Returns the responsive targets and range owners among `addresses`.
std::vector<const Member*> find_required_peers(const ClusterState& state, std::span<const std::string> addresses) {
  std::vector<const Member*> peers;
  for (const std::string& address : addresses) {
    const Member* peer = state.find_member(address);
    if (peer == nullptr || !is_responsive(state, *peer)) continue;
    const auto is_owned = [&](const auto& range) { return state.find_owner(range.second) == peer; };
    if (peer->role == pb::NODE_ROLE_TARGET || std::ranges::any_of(state.ranges, is_owned)) peers.push_back(peer);
  }
  return peers;
}

// Whether `peers` include an owner, or possibly every readable replica of a chunk.
bool may_fail_without_peers(const ClusterState& state, std::span<const Member* const> peers) {
  std::set<std::string_view> missed_domains;
  for (const Member* peer : peers) {
    if (peer->role == pb::NODE_ROLE_GATEWAY) return true;
    missed_domains.insert(state.nodes.at(peer->id.node_id).failure_domain);
  }
  const auto is_in_other_domain = [&](const auto& entry) {
    const auto& [id, member] = entry;
    return member.role == pb::NODE_ROLE_TARGET && is_responsive(state, member) &&
           !missed_domains.contains(state.nodes.at(id.node_id).failure_domain);
  };
  return missed_domains.size() >= kRequiredFailureDomainCount ||
         std::ranges::none_of(state.members, is_in_other_domain);
}

}  // namespace

void IsolationDetector::check_gateways(const ClusterState& state, std::span<const std::string> suspect_addresses) {
  const std::vector<const Member*> peers = find_required_peers(state, suspect_addresses);
  std::map<uint32_t, std::vector<const Member*>> missed_peers;  // By gateway.
  std::set<uint32_t> faulty_ids;
  for (const auto& [id, member] : state.members) {
    const bool has_outdated_report = member.liveness == Liveness::kDown && state.is_overdue(member);
    if (member.role != pb::NODE_ROLE_GATEWAY || has_outdated_report) continue;
    if (member.is_partitioned) faulty_ids.insert(id.node_id);
    for (const Member* peer : peers) {
      if (std::ranges::count(member.unresponsive_addresses, peer->address) > 0)
        missed_peers[id.node_id].push_back(peer);
    }
  }
  for (const auto& [node_id, missed] : missed_peers) {
    if (may_fail_without_peers(state, missed)) faulty_ids.insert(node_id);
  }
  std::erase_if(fault_start_times_, [&](const auto& entry) { return !faulty_ids.contains(entry.first); });
  for (const uint32_t node_id : faulty_ids) fault_start_times_.try_emplace(node_id, state.uptime);

  isolated_ids_.clear();
  down_ids_.clear();
  const auto is_connected_gateway = [&](const auto& entry) {
    const auto& [id, member] = entry;
    return member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_departing &&
           !fault_start_times_.contains(id.node_id);
  };
  if (std::ranges::none_of(state.members, is_connected_gateway)) return;
  const Duration vote_duration = kVoteDuration + 2 * state.get_interval_extension(pb::NODE_ROLE_GATEWAY);
  for (const auto& [node_id, start_time] : fault_start_times_) {
    if (state.uptime - start_time >= vote_duration) isolated_ids_.insert(node_id);
  }
  for (const auto& [id, member] : state.members) {
    if (member.role == pb::NODE_ROLE_GATEWAY && id.thread_index == 0) down_ids_.insert(id.node_id);
    if (member.liveness != Liveness::kDown) down_ids_.erase(id.node_id);
  }
}

void IsolationDetector::fill_response(const Member& member, pb::HeartbeatResponse& response) const {
  response.set_is_isolated(isolated_ids_.contains(member.id.node_id));
  if (member.role == pb::NODE_ROLE_TARGET) response.mutable_down_gateway_ids()->Add(down_ids_.begin(), down_ids_.end());
}

}  // namespace zonestore
