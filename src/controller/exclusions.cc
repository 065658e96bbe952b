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
// A faulty node exceeds twice the background loss by this much: in the mean of its links, or on one failed link.
constexpr double kMinMeanExcess = 0.1;
constexpr double kMinLinkExcess = 0.7;
// If this many links between the other nodes lose probes too, only a node with this mean loss is faulty.
constexpr ptrdiff_t kMinUnexplainedLinkCount = 2;
constexpr double kMinSevereLoss = 0.6;

enum class Fault : uint8_t { kNone, kMissedTarget, kDisconnectedGateway, kUnreachableTarget };

struct Diagnosis {
  Fault fault = Fault::kNone;
  double mean_loss = 0;
  double highest_loss = 0;          // Of its failed links.
  bool has_silent_gateway = false;  // No request can be forwarded to it.
};

// Returns the mean loss of the best gateway on its links to targets, or that of the best target. Links without any
// answer are failed ones, not lossy ones, and do not count.
double compute_background_loss(const LinkGraph& graph, bool is_target, const std::set<uint32_t>& disregarded_ids) {
  std::map<uint32_t, std::pair<double, int>> totals_and_counts;
  for (const GraphLink& link : graph.links) {
    const bool is_first_target = graph.nodes.at(link.first_id).is_target;
    if (link.loss == 1 || is_first_target == graph.nodes.at(link.second_id).is_target ||
        disregarded_ids.contains(link.first_id) || disregarded_ids.contains(link.second_id))
      continue;
    auto& [total, count] = totals_and_counts[is_first_target == is_target ? link.first_id : link.second_id];
    // The lowest of several means over eight probes would often be 0, although every link is lossy.
    total += std::max(link.loss, link.had_loss ? kMinSignificantLoss : 0);
    ++count;
  }
  double lowest = totals_and_counts.empty() ? 0 : 1;
  for (const auto& [total, count] : totals_and_counts | std::views::values) lowest = std::min(lowest, total / count);
  return lowest;
}

Diagnosis diagnose_node(const LinkGraph& graph, uint32_t node_id, const std::set<uint32_t>& disregarded_ids) {
  const GraphNode& node = graph.nodes.at(node_id);
  // A gateway's links to one failure domain count once.
  std::map<std::pair<std::string_view, uint32_t>, bool> missed_peers;
  std::set<std::string_view> lossy_domains;  // Eight probes of one link hardly show 5% loss.
  bool has_failed_link = false;
  double total_loss = node.lacks_coordinator ? 1 : 0;
  double link_count = node.is_target ? 0 : 1;
  double highest_loss = 0;
  bool misses_gateway = false;
  bool has_silent_gateway = false;
  for (const GraphLink& link : graph.links) {
    const uint32_t peer_id = link.first_id == node_id ? link.second_id : link.first_id;
    if ((link.first_id != node_id && link.second_id != node_id) || disregarded_ids.contains(peer_id)) continue;
    total_loss += link.loss;
    ++link_count;
    if (link.is_failed) highest_loss = std::max(highest_loss, link.loss);
    const GraphNode& peer = graph.nodes.at(peer_id);
    if (!node.is_target && !peer.is_target) {
      misses_gateway |= link.is_failed;
      has_silent_gateway |= link.is_failed && link.loss == 1;
    } else {
      has_failed_link |= link.is_failed;
      if (peer.is_target && link.loss > 0) lossy_domains.insert(peer.failure_domain);
      missed_peers[{peer.failure_domain, peer.is_target ? 0 : peer_id}] |=
          link.is_failed || link.loss >= kMinSignificantLoss;
    }
  }
  const auto missed_count = static_cast<size_t>(std::ranges::count(missed_peers | std::views::values, true));
  const bool misses_many = has_failed_link && (std::max(missed_count, lossy_domains.size()) >= kReplicaCount ||
                                               2 * missed_count > missed_peers.size());
  if (!misses_gateway && !misses_many) return {};
  // One gateway's result says nothing about a target while that of another is pending.
  const auto is_gateway = [&](const auto& entry) {
    return !entry.second.is_target && !disregarded_ids.contains(entry.first);
  };
  if (node.is_target && missed_count == 1 && std::ranges::count_if(graph.nodes, is_gateway) > 1) return {};
  const Fault target_fault = missed_count == missed_peers.size() ? Fault::kUnreachableTarget : Fault::kMissedTarget;
  return {node.is_target ? target_fault : Fault::kDisconnectedGateway, total_loss / link_count, highest_loss,
          has_silent_gateway};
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

// The best node's loss is often 0 although the whole network is lossy, because each link has only eight probes. The
// links between all other nodes are a larger sample.
bool has_unexplained_loss(const LinkGraph& graph, const std::set<uint32_t>& faulty_ids) {
  return std::ranges::count_if(graph.links, [&](const GraphLink& link) {
           return (link.had_loss || link.loss > 0) && link.loss < 1 && !faulty_ids.contains(link.first_id) &&
                  !faulty_ids.contains(link.second_id);
         }) >= kMinUnexplainedLinkCount;
}

// Returns the faulty nodes in the order of their selection.
std::vector<uint32_t> find_faulty_nodes(const LinkGraph& graph) {
  std::set<uint32_t> suspect_ids;
  for (const GraphLink& link : graph.links) {
    if (link.is_failed) suspect_ids.insert({link.first_id, link.second_id});
  }
  std::vector<uint32_t> order;
  std::set<uint32_t> faulty_ids;
  std::set<uint32_t> severe_ids;
  while (true) {
    std::optional<std::tuple<Fault, double, bool, uint32_t>> highest;
    const double gateway_loss = compute_background_loss(graph, /*is_target=*/false, faulty_ids);
    const double target_loss = compute_background_loss(graph, /*is_target=*/true, faulty_ids);
    for (const uint32_t node_id : suspect_ids) {
      const GraphNode& node = graph.nodes.at(node_id);
      const auto [fault, mean_loss, highest_loss, _] = diagnose_node(graph, node_id, faulty_ids);
      const double score = mean_loss + (node.was_excluded ? kPreviousExclusionBonus : 0);
      const double excess = std::max(score - kMinMeanExcess, highest_loss - kMinLinkExcess);
      if (fault == Fault::kNone || excess <= 2 * (node.is_target ? target_loss : gateway_loss) ||
          (!node.is_target && !is_dispensable(graph, node_id, faulty_ids)))
        continue;
      highest = std::max(highest, std::optional(std::tuple(fault, score, !node.owns_ranges, node_id)));
    }
    if (!highest) break;
    order.push_back(std::get<uint32_t>(*highest));
    if (std::get<double>(*highest) >= kMinSevereLoss ||
        diagnose_node(graph, order.back(), faulty_ids).has_silent_gateway)
      severe_ids.insert(order.back());
    faulty_ids.insert(order.back());
    suspect_ids.erase(order.back());
  }
  if (has_unexplained_loss(graph, faulty_ids)) {
    std::erase_if(order, [&](uint32_t node_id) { return !severe_ids.contains(node_id); });
    faulty_ids = std::move(severe_ids);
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
