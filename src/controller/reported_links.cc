#include "controller/reported_links.h"

#include <algorithm>
#include <ranges>

namespace zonestore {
namespace {

constexpr Duration kLinkLifetime = 3s;
// Peers need this long to withdraw their reports after a pause or a restart.
constexpr Duration kWithdrawalTime = 1s;
constexpr size_t kMaxMissedTargetCount = 16;

}  // namespace

void ReportedLinks::collect_reports(ClusterState& state) {
  std::map<MemberId, std::set<uint32_t>> reporters;
  std::map<std::string_view, size_t> target_report_counts;
  for (const auto& [id, member] : state.members) {
    if (member.unresponsive_addresses.empty() || !state.is_responsive(member)) continue;
    for (const std::string& address : member.unresponsive_addresses) {
      const Member* peer = state.find_member(address);
      if (peer == nullptr || peer->id.node_id == id.node_id) continue;
      if (member.heartbeat_time > peer->heartbeat_time) reporters[peer->id].insert(id.node_id);
      if (!state.is_responsive(*peer)) continue;
      const Link new_link{id, peer->id, state.uptime};
      links_.try_emplace({id.node_id, peer->id.node_id}, new_link).first->second.report_time = state.uptime;
      if (member.role == pb::NODE_ROLE_TARGET && peer->role == pb::NODE_ROLE_TARGET) {
        ++target_report_counts[peer->address];
        ++target_report_counts[member.address];
      }
    }
  }
  for (auto& [id, member] : state.members) member.reporter_count = reporters.contains(id) ? reporters[id].size() : 0;
  const auto is_responsive = [&](MemberId id) {
    const Member* member = find_value(state.members, id);
    return member != nullptr && state.is_responsive(*member);
  };
  std::erase_if(links_, [&](const auto& entry) {
    const Link& link = entry.second;
    return state.uptime - link.report_time > kLinkLifetime || !is_responsive(link.reporter_id) ||
           !is_responsive(link.peer_id);
  });

  missed_target_addresses_.clear();
  for (const auto& [address, count] : target_report_counts) missed_target_addresses_.emplace_back(address);
  std::ranges::sort(missed_target_addresses_, std::greater(), [&](const std::string& address) {
    return std::pair(target_report_counts.at(address), std::string_view(address));
  });
  missed_target_addresses_.resize(std::min(missed_target_addresses_.size(), kMaxMissedTargetCount));
}

std::set<std::string> ReportedLinks::describe_links(const ClusterState& state) const {
  std::set<std::string> descriptions;
  for (const auto& [node_ids, link] : links_) {
    const NodeEntry* reporter = find_value(state.nodes, node_ids.first);
    const NodeEntry* peer = find_value(state.nodes, node_ids.second);
    if (reporter == nullptr || peer == nullptr || state.uptime - link.report_time > kWithdrawalTime ||
        link.report_time - link.start_time < kWithdrawalTime + state.get_interval_extension(reporter->record.role()))
      continue;
    descriptions.insert(fmt::format("{} to {}", reporter->record.name(), peer->record.name()));
  }
  return descriptions;
}

}  // namespace zonestore
