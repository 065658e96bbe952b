#include "maintenance/backing_compactor.h"

#include "protocol/backing_extents.h"

namespace zonestore {

std::vector<SegmentId> order_by_freed_zones(const BackingGraph& graph) {
  BackingGraph dependents;
  for (const auto& [segment_id, backing_ids] : graph) {
    for (const SegmentId backing_id : backing_ids) dependents[backing_id].insert(segment_id);
  }
  std::set<std::pair<size_t, SegmentId>> queue;  // Backing replicas, by their count of remaining dependents.
  for (const auto& [backing_id, segment_ids] : dependents) queue.emplace(segment_ids.size(), backing_id);

  std::vector<SegmentId> order;
  while (!queue.empty()) {
    const SegmentId segment_id = order.emplace_back(*dependents[queue.begin()->second].begin());
    for (const SegmentId backing_id : graph.at(segment_id)) {
      std::set<SegmentId>& remaining_ids = dependents[backing_id];
      queue.erase({remaining_ids.size(), backing_id});
      remaining_ids.erase(segment_id);
      if (!remaining_ids.empty()) queue.emplace(remaining_ids.size(), backing_id);
    }
  }
  return order;
}

bool can_compact_backing_replicas(const ClusterView& view, const pb::Segment& segment, const ReplacementPlan& plan) {
  if (plan.is_urgent() || segment.backing_extents().empty() || plan.replaced_indexes.empty()) return false;
  const pb::Replica& replica = segment.replicas(plan.replaced_indexes.front());
  return is_deferred(replica) && get_copy_state(view, segment, replica) == ReplicaState::kHealthy;
}

Task<> BackingCompactor::run() {
  while (true) {
    BackingGraph graph;
    for (const SegmentId segment_id : monitor_.get_last_scan().repairable_ids) {
      const pb::Segment* segment = find_compactable_segment(segment_id);
      if (segment == nullptr) continue;
      for (const pb::BackingExtent& extent : segment->backing_extents())
        graph[segment_id].insert(extent.source_segment_id());
    }
    for (const SegmentId segment_id : order_by_freed_zones(graph)) co_await compact_segment(segment_id);
    co_await monitor_.get_scan_condition().wait();
  }
}

const pb::Segment* BackingCompactor::find_compactable_segment(SegmentId segment_id) const {
  const pb::Segment* segment = copier_.find_replaceable_segment(segment_id);
  if (segment == nullptr || segment->backing_extents().empty()) return nullptr;
  const bool is_compactable = can_compact_backing_replicas(context_.view, *segment, monitor_.plan_segment(*segment)) &&
                              context_.space.accepts_copies(segment->backing_extents(0).source().target_id());
  return is_compactable ? segment : nullptr;
}

// If the target has no zone, this waits for the reset of the previous backing replicas, then has GC empty a backing
// replica, and finally writes the replica on another target.
Task<> BackingCompactor::compact_segment(SegmentId segment_id) {
  constexpr Duration kResetTimeout = 100ms;
  constexpr Duration kEvacuationTimeout = 5s;
  const TimePoint start_time = context_.runtime.get_time();
  while (const pb::Segment* segment = find_compactable_segment(segment_id)) {
    const auto index =
        static_cast<int>(std::ranges::find_if(segment->replicas(), is_deferred) - segment->replicas().begin());
    const pb::BackingExtent& extent = segment->backing_extents(0);
    const uint32_t backing_target_id = extent.source().target_id();
    const Duration elapsed = context_.runtime.get_time() - start_time;
    const Duration retry_delay = ReplicaCopier::get_admission_delay(*segment);
    auto target_id = copier_.choose_destination(*segment, index, [&](const TargetInfo& target) {
      return target.target_id == backing_target_id &&
             context_.targets.get_zones().has_zone(backing_target_id, pb::ZONE_CLASS_RECLAIM);
    });
    if (!target_id && elapsed >= kEvacuationTimeout) {
      target_id = copier_.choose_destination(*segment, index, [&](const TargetInfo& target) {
        return context_.targets.get_zones().has_zone(target.target_id, pb::ZONE_CLASS_DATA);
      });
      if (!target_id) co_return;
    }
    if (target_id) {
      const pb::ZoneClass zone_class = target_id == backing_target_id ? pb::ZONE_CLASS_RECLAIM : pb::ZONE_CLASS_DATA;
      const Result<void> outcome = co_await copier_.replace_replica(*segment, {index, *target_id, zone_class});
      if (!has_error(outcome, ErrorCode::kOverloaded) && !has_error(outcome, ErrorCode::kNoSpace)) co_return;
    } else if (elapsed >= kResetTimeout) {
      co_await collector_.evacuate_backing_replica(extent.source_segment_id());
    }
    co_await context_.runtime.sleep_for(retry_delay);
  }
}

}  // namespace zonestore
