#include "maintenance/output_key.h"

#include <limits>

#include "cluster/node_id.h"
#include "protocol/backing_extents.h"

namespace zonestore {

ReplicaState get_copy_state(const ClusterView& view, const pb::Segment& segment, const pb::Replica& replica) {
  if (!is_deferred(replica)) return view.get_replica_state(replica);
  ReplicaState worst = ReplicaState::kHealthy;
  for (const pb::BackingExtent& extent : segment.backing_extents())
    worst = std::max(worst, view.get_replica_state(extent.source()));
  return worst;
}

bool is_collectable(const MaintenanceContext& context, const pb::Replica& replica) {
  return context.space.accepts_copies(replica.target_id()) &&
         context.view.get_replica_state(replica) == ReplicaState::kHealthy && !context.targets.is_slow(replica);
}

std::optional<uint32_t> find_absent_target(const MaintenanceContext& context, const pb::Segment& segment) {
  const pb::Replica* absent = nullptr;
  for (const pb::Replica& replica : segment.replicas()) {
    if (!is_collectable(context, replica) && std::exchange(absent, &replica) != nullptr) return std::nullopt;
  }
  if (absent == nullptr) return std::nullopt;
  const uint32_t target_id = absent->target_id();
  // The new copies must avoid its failure domain, which a rebuild does not know for a missing target.
  const TargetInfo* target = context.view.find_target(target_id);
  if (target == nullptr || is_unknown_node_name(target->name)) return std::nullopt;
  // The third copy is left to repair. With it, GC would gain no space from a victim that is over two thirds live.
  if (needs_replacement(get_copy_state(context.view, segment, *absent))) return target_id;
  // The target has returned, or only one of its drives is slow.
  const bool has_free_zones = context.space.accepts_copies(target_id) && context.space.is_above_throttle(target_id);
  return has_free_zones ? std::nullopt : std::optional(target_id);
}

OutputKey make_output_key(const MaintenanceContext& context, const pb::Segment& victim) {
  OutputKey key{get_target_triple(victim), find_absent_target(context, victim)};
  // A survivor segment that ends at kMaxBackingExtentBytes must have emptied more than one victim.
  if (key.deferred_target_id && victim.ByteSizeLong() + (victim.record_limit() / CHAR_BIT) > kMaxBackingExtentBytes / 3)
    key.deferred_target_id.reset();
  return key;
}

double sum_pressures(SpaceMonitor& space, const TargetTriple& triple) {
  double sum = 0;
  for (const uint32_t target_id : triple) sum += space.get_target_pressure(target_id);
  return sum;
}

double count_spare_zones(SpaceMonitor& space, const OutputKey& key) {
  double zone_count = std::numeric_limits<double>::max();
  for (const uint32_t target_id : key.target_ids) {
    if (target_id != key.deferred_target_id) zone_count = std::min(zone_count, space.count_spare_zones(target_id));
  }
  return zone_count;
}

}  // namespace zonestore
