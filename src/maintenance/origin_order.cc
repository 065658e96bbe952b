#include "maintenance/origin_order.h"

namespace zonestore {

std::vector<SegmentId> order_by_freed_origins(const OriginGraph& graph) {
  OriginGraph dependents;
  for (const auto& [segment_id, origin_ids] : graph) {
    for (const SegmentId origin_id : origin_ids) dependents[origin_id].insert(segment_id);
  }
  std::set<std::pair<size_t, SegmentId>> queue;  // Origins, by their count of remaining dependents.
  for (const auto& [origin_id, segment_ids] : dependents) queue.emplace(segment_ids.size(), origin_id);

  std::vector<SegmentId> order;
  while (!queue.empty()) {
    const SegmentId segment_id = order.emplace_back(*dependents[queue.begin()->second].begin());
    for (const SegmentId origin_id : graph.at(segment_id)) {
      std::set<SegmentId>& remaining_ids = dependents[origin_id];
      queue.erase({remaining_ids.size(), origin_id});
      remaining_ids.erase(segment_id);
      if (!remaining_ids.empty()) queue.emplace(remaining_ids.size(), origin_id);
    }
  }
  return order;
}

}  // namespace zonestore
