#include "controller/exclusions.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>

#include "format/record_limits.h"

namespace zonestore {
namespace {

constexpr double kMinSignificantLoss = 0.25;
// Keeps the two ends of a lossy link from exchanging their roles. One more failed link outweighs it.
constexpr double kPreviousExclusionBonus = 0.08;

enum class Fault : uint8_t { kNone, kMissedTarget, kDisconnectedGateway, kUnreachableTarget };

struct Diagnosis {
  Fault fault = Fault::kNone;
  double mean_loss = 0;
};

Diagnosis diagnose_node(const LinkGraph& graph, uint32_t node_id, const std::set<uint32_t>& disregarded_ids) {
  const GraphNode& node = graph.nodes.at(node_id);
  // A gateway's links to one failure domain count once.
  std::map<std::pair<std::string_view, uint32_t>, bool> missed_peers;
  bool has_failed_link = false;
  double total_loss = node.lacks_coordinator ? 1 : 0;
  double link_count = node.is_target ? 0 : 1;
  bool misses_gateway = false;
  for (const GraphLink& link : graph.links) {
    const uint32_t peer_id = link.first_id == node_id ? link.second_id : link.first_id;
    if ((link.first_id != node_id && link.second_id != node_id) || disregarded_ids.contains(peer_id)) continue;
    total_loss += link.loss;
    ++link_count;
    const GraphNode& peer = graph.nodes.at(peer_id);
    if (!node.is_target && !peer.is_target) {
      misses_gateway |= link.is_failed;
    } else {
      has_failed_link |= link.is_failed;
      missed_peers[{peer.failure_domain, peer.is_target ? 0 : peer_id}] |=
          link.is_failed || link.loss >= kMinSignificantLoss;
    }
  }
  const auto missed_count = static_cast<size_t>(std::ranges::count(missed_peers | std::views::values, true));
  const bool misses_many = has_failed_link && (missed_count >= kReplicaCount || 2 * missed_count > missed_peers.size());
  if (!misses_gateway && !misses_many) return {};
  const Fault target_fault = missed_count == missed_peers.size() ? Fault::kUnreachableTarget : Fault::kMissedTarget;
  return {node.is_target ? target_fault : Fault::kDisconnectedGateway, total_loss / link_count};
}

bool is_dispensable(const LinkGraph& graph, uint32_t node_id, const std::set<uint32_t>& excluded_ids) {
  const bool is_target = graph.nodes.at(node_id).is_target;
  std::set<std::string_view> domains;
  for (const auto& [other_id, other] : graph.nodes) {
    if (other_id == node_id || other.is_target != is_target || !other.is_usable || excluded_ids.contains(other_id))
      continue;
    domains.insert(other.failure_domain);
    if (!is_target || domains.size() == kReplicaCount) return true;
  }
  return false;
}

// Returns the faulty nodes in the order of their selection.
std::vector<uint32_t> find_faulty_nodes(const LinkGraph& graph) {
  std::set<uint32_t> suspect_ids;
  for (const GraphLink& link : graph.links) {
    if (link.is_failed) suspect_ids.insert({link.first_id, link.second_id});
  }
  std::vector<uint32_t> order;
  std::set<uint32_t> faulty_ids;
  while (true) {
    std::optional<std::tuple<Fault, double, bool, uint32_t>> highest;
    for (const uint32_t node_id : suspect_ids) {
      const GraphNode& node = graph.nodes.at(node_id);
      const auto [fault, mean_loss] = diagnose_node(graph, node_id, faulty_ids);
      if (fault == Fault::kNone || (!node.is_target && !is_dispensable(graph, node_id, faulty_ids))) continue;
      const double score = mean_loss + (node.was_excluded ? kPreviousExclusionBonus : 0);
      highest = std::max(highest, std::optional(std::tuple(fault, score, !node.owns_ranges, node_id)));
    }
    if (!highest) break;
    order.push_back(std::get<uint32_t>(*highest));
    faulty_ids.insert(order.back());
    suspect_ids.erase(order.back());
  }
  // The later selections may have removed every failed link of an earlier one.
  std::erase_if(order, [&](uint32_t node_id) {
    const auto is_needed = [&](const GraphLink& link) {
      const uint32_t peer_id = link.first_id == node_id ? link.second_id : link.first_id;
      return link.is_failed && (link.first_id == node_id || link.second_id == node_id) && !faulty_ids.contains(peer_id);
    };
    return std::ranges::none_of(graph.links, is_needed) && faulty_ids.erase(node_id) > 0;
  });
  return order;
}

}  // namespace

Exclusions select_exclusions(const LinkGraph& graph) {
  Exclusions exclusions;
  for (const uint32_t node_id : find_faulty_nodes(graph)) {
    const bool is_silent = diagnose_node(graph, node_id, exclusions.faulty_ids).mean_loss == 1;
    if (!graph.nodes.at(node_id).is_target || is_silent || is_dispensable(graph, node_id, exclusions.excluded_ids))
      exclusions.excluded_ids.insert(node_id);
    exclusions.faulty_ids.insert(node_id);
  }
  for (const auto& [node_id, node] : graph.nodes) {
    if (node.is_held && is_dispensable(graph, node_id, exclusions.excluded_ids))
      exclusions.excluded_ids.insert(node_id);
  }
  return exclusions;
}

}  // namespace zonestore
