#include "controller/target_link_check.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "controller/cluster_summary.h"
#include "controller/target_map.h"

namespace zonestore {
namespace {

constexpr size_t kMaxSuspectCount = 16;
constexpr size_t kMaxNamedTargetCount = 8;
// With two interval extensions, the time in which targets withdraw their reports after a pause or a restart.
constexpr Duration kReportLifetime = 1500ms;

Duration get_report_lifetime(const ClusterState& state) {
  return kReportLifetime + 2 * state.get_interval_extension(pb::NODE_ROLE_TARGET);
}

bool can_exclude_targets(const ClusterState& state, const std::set<uint32_t>& target_ids) {
  std::set<std::string_view> failed_domains;
  std::set<std::string_view> writable_domains;
  for (const auto& [node_id, node] : state.nodes) {
    if (!node.is_target()) continue;
    if (target_ids.contains(node_id) || get_target_state(state, node_id) != pb::TARGET_STATE_UP) {
      failed_domains.insert(node.failure_domain);
    } else if (count_writable_zones(node).zone_count > 0) {
      writable_domains.insert(node.failure_domain);
    }
  }
  return failed_domains.size() < kRequiredFailureDomainCount && writable_domains.size() >= kRequiredFailureDomainCount;
}

}  // namespace

void TargetLinkCheck::check_targets(ClusterState& state) {
  const auto is_up_target = [](const Member& member) {
    return member.role == pb::NODE_ROLE_TARGET && member.liveness == Liveness::kUp && !member.is_partitioned;
  };
  // The failure timeout decides about a silent target.
  const auto is_running = [&](const Member& member) {
    return partitioned_ids_.contains(member.id.node_id) ||
           (!state.is_overdue(member) && state.uptime - member.resumption_time >= get_report_lifetime(state));
  };
  size_t target_count = 0;
  std::map<uint32_t, size_t> vote_counts;
  std::map<uint32_t, size_t> link_counts;
  for (const auto& [id, member] : state.members) {
    if (member.role == pb::NODE_ROLE_TARGET && member.liveness != Liveness::kDown) ++target_count;
    if (!is_up_target(member)) continue;
    for (const std::string& address : member.unresponsive_addresses) {
      const Member* peer = state.find_member(address);
      if (peer == nullptr || peer == &member || !is_up_target(*peer) || !is_running(*peer)) continue;
      ++vote_counts[peer->id.node_id];
      ++link_counts[peer->id.node_id];
      if (is_running(member)) ++link_counts[id.node_id];
    }
  }

  suspects_.clear();
  for (const auto& [node_id, link_count] : link_counts)
    suspects_.push_back({state.nodes.at(node_id).record.name(), state.members.at({node_id}).address, link_count});
  std::ranges::sort(suspects_, std::greater(), &Suspect::link_count);
  suspects_.resize(std::min(suspects_.size(), kMaxSuspectCount));
  failure_time_ = suspects_.empty() ? std::nullopt : std::optional(failure_time_.value_or(state.uptime));

  std::set<uint32_t> target_ids;
  for (const auto& [node_id, vote_count] : vote_counts) {
    if (3 * vote_count > 2 * target_count) target_ids.insert(node_id);
  }
  if (!target_ids.empty() && !can_exclude_targets(state, target_ids)) target_ids.clear();
  for (const uint32_t node_id : target_ids) {
    Member& member = state.members.at({node_id});
    member.is_partitioned = true;
    if (!partitioned_ids_.contains(node_id))
      log_warning("address={} is unreachable from target_count={}", member.address, vote_counts[node_id]);
  }
  partitioned_ids_ = std::move(target_ids);
}

std::vector<std::string> TargetLinkCheck::list_suspect_addresses() const {
  std::vector<std::string> addresses;
  for (const Suspect& suspect : suspects_) addresses.push_back(suspect.address);
  return addresses;
}

void TargetLinkCheck::add_problems(const ClusterState& state, pb::ClusterStatus& status) const {
  if (!failure_time_ || state.uptime - *failure_time_ < get_report_lifetime(state)) return;
  std::string description = "targets cannot reach each other, which delays GC and repair:";
  for (const Suspect& suspect : suspects_ | std::views::take(kMaxNamedTargetCount))
    description += fmt::format(" {} (report_count={})", suspect.name, suspect.link_count);
  pb::ClusterStatus::Problem& problem = *status.add_problems();
  problem.set_code("peer_unreachable");
  problem.set_description(description);
  problem.set_remedy("Repair the network between the targets, in both directions. Start with the first one.");
  if (status.health() == "ok") status.set_health("degraded");
}

}  // namespace zonestore
