#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string_view>
#include <vector>

namespace zonestore {

// A process that sends heartbeats.
struct GraphNode {
  bool is_target = false;
  std::string_view failure_domain;  // Of a target.
  bool is_usable = true;            // It could own ranges, or store new replicas.
  bool owns_ranges = false;
  bool lacks_coordinator = false;
  bool was_excluded = false;
  bool is_held = false;  // It stays excluded without a failed link, unless the cluster needs it.
};

// A tested link between a gateway and another gateway or a target.
struct GraphLink {
  uint32_t first_id = 0;
  uint32_t second_id = 0;
  double loss = 0;         // The share of recent probes that failed.
  bool is_failed = false;  // For long enough to exclude a node.
  bool had_loss = false;   // Within the last few seconds.
};

struct LinkGraph {
  std::map<uint32_t, GraphNode> nodes;
  std::vector<GraphLink> links;
};

struct Exclusions {
  std::set<uint32_t> excluded_ids;
  std::set<uint32_t> faulty_ids;  // The nodes that explain the failed links. Held nodes need not be among them.
};

// Selects few nodes without which the others can serve every request. A node is faulty if it has a failed link to an
// included node, and
// 1. it is a target that no gateway reaches, or else
// 2. it is a gateway that misses another gateway, or three or most of the failure domains, or else
// 3. it is a target that three or most of the gateways miss.
// The first such node is excluded, its links are disregarded, and the search starts again. Among nodes of one kind, the
// one with the highest mean loss is first. Other failed links exclude nobody, because each chunk has three replicas.
// Loss on the whole network excludes nobody: a faulty node's loss is far above that of the best one. While links
// between the remaining nodes are lossy too, it must also lose most of its probes, or all of those to a gateway.
//
// Invariants: a usable gateway remains. Targets in three failure domains remain, unless no gateway has any answer from
// the excluded ones. Each faulty node has a failed link to a node that is not faulty.
Exclusions select_exclusions(const LinkGraph& graph);

}  // namespace zonestore
