#include "maintenance/output_key.h"

#include <limits>
#include <set>
#include <string_view>

#include "cluster/node_id.h"
#include "format/redundancy_scheme.h"
#include "format/zone_footer.h"
#include "protocol/backing_extents.h"

namespace zonestore {
namespace {

// New copies must avoid a deferred replica's failure domain, which a rebuild does not know for a missing target.
bool has_known_domain(const ClusterView& view, uint32_t target_id) {
  const TargetInfo* target = view.find_target(target_id);
  return target != nullptr && !is_unknown_node_name(target->name);
}

// Returns the three targets of a coded segment that best take replicas of its survivors. They are in distinct domains.
TargetTriple choose_member_targets(const MaintenanceContext& context, const pb::Segment& segment) {
  std::vector<std::tuple<bool, double, uint32_t>> ranks;
  for (const pb::Replica& member : segment.replicas())
    ranks.emplace_back(is_collectable(context, member), context.space.count_spare_zones(member.target_id()),
                       member.target_id());
  std::ranges::sort(ranks, std::greater());
  TargetTriple triple{};
  for (int index = 0; index < kReplicaCount; ++index) triple.at(index) = std::get<2>(ranks.at(index));
  std::ranges::sort(triple);
  return triple;
}

}  // namespace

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
  if (!can_back_survivors(segment)) return std::nullopt;
  const pb::Replica* absent = nullptr;
  for (const pb::Replica& replica : segment.replicas()) {
    if (!is_collectable(context, replica) && std::exchange(absent, &replica) != nullptr) return std::nullopt;
  }
  if (absent == nullptr) return std::nullopt;
  const uint32_t target_id = absent->target_id();
  if (!has_known_domain(context.view, target_id)) return std::nullopt;
  // The third copy is left to repair. With it, GC would gain no space from a victim that is over two thirds live.
  if (needs_replacement(get_copy_state(context.view, segment, *absent))) return target_id;
  // The target has returned, or only one of its drives is slow.
  const bool has_free_zones = context.space.accepts_copies(target_id) && context.space.is_above_throttle(target_id);
  return has_free_zones ? std::nullopt : std::optional(target_id);
}

OutputKey make_output_key(const MaintenanceContext& context, const pb::Segment& victim) {
  if (RedundancyScheme(victim).is_coded()) return {.target_ids = choose_member_targets(context, victim)};
  OutputKey key{get_target_triple(victim), find_absent_target(context, victim)};
  // A survivor segment that ends at kMaxBackingExtentBytes must have emptied more than one victim.
  if (key.deferred_target_id && victim.ByteSizeLong() + (victim.record_limit() / CHAR_BIT) > kMaxBackingExtentBytes / 3)
    key.deferred_target_id.reset();
  return key;
}

std::optional<OutputKey> make_rewrite_key(const MaintenanceContext& context, const pb::Segment& segment,
                                          int replica_index, uint32_t target_id) {
  // The survivors of a coded segment get three replicas too. `target_id` is outside the domains of all other members.
  OutputKey key;
  for (int index = 0; index < kReplicaCount; ++index) key.target_ids.at(index) = segment.replicas(index).target_id();
  const int replaced_index = std::min(replica_index, kReplicaCount - 1);
  key.target_ids.at(replaced_index) = target_id;
  for (int index = 0; index < kReplicaCount; ++index) {
    uint32_t& member_id = key.target_ids.at(index);
    if (index == replaced_index) continue;
    const double spare_count = context.space.accepts_copies(member_id) ? context.space.count_spare_zones(member_id) : 0;
    // A rewrite takes more zones than it frees. The segment's own targets would fill up while others stay empty.
    const auto get_weight = [&](const TargetInfo& target) {
      return std::max(0.0, context.space.count_spare_zones(target.target_id) - (2 * spare_count));
    };
    const std::array kept_ids{key.target_ids.at((index + 1) % kReplicaCount),
                              key.target_ids.at((index + 2) % kReplicaCount)};
    if (const std::optional<uint32_t> substitute_id = context.placement.choose_replacement(kept_ids, get_weight)) {
      member_id = *substitute_id;
    } else if (spare_count > 0) {
      continue;
    } else if (!key.deferred_target_id && can_back_survivors(segment) &&
               !is_collectable(context, segment.replicas(index)) && has_known_domain(context.view, member_id)) {
      key.deferred_target_id = member_id;
    } else {
      return std::nullopt;
    }
  }
  std::ranges::sort(key.target_ids);
  return key;
}

std::optional<OutputKey> choose_rewrite_key(const MaintenanceContext& context, const pb::Segment& segment,
                                            const OutputKey& key, bool is_oversized) {
  const uint64_t zone_capacity = context.targets.get_zones().get_min_zone_capacity();
  is_oversized |=
      zone_capacity > 0 && segment.capacity_bytes() > get_replica_capacity(zone_capacity, segment.block_size());
  if (!is_oversized || count_spare_zones(context.space, key) > 0) return std::nullopt;
  const auto get_weight = [&](const TargetInfo& target) {
    return context.targets.get_zones().has_undersized_zones(target)
               ? 0
               : std::max(0.0, context.space.count_spare_zones(target.target_id));
  };
  for (int index = 0; index < segment.replicas_size(); ++index) {
    if (!needs_replacement(get_copy_state(context.view, segment, segment.replicas(index)))) continue;
    const TargetIds kept_ids = RedundancyScheme(segment).list_target_ids(index);
    if (const std::optional<uint32_t> target_id = context.placement.choose_replacement(kept_ids, get_weight))
      return make_rewrite_key(context, segment, index, *target_id);
  }
  return std::nullopt;
}

uint64_t estimate_output_zone_capacity(const MaintenanceContext& context, const pb::Segment& victim) {
  std::optional<uint64_t> smallest;
  for (const pb::Replica& replica : victim.replicas()) {
    const TargetInfo* target = context.view.find_target(replica.target_id());
    if (target != nullptr && is_writable(*target))
      smallest = std::min(smallest.value_or(UINT64_MAX), target->zone_capacity_bytes);
  }
  return std::max(smallest.value_or(0), context.targets.get_zones().get_min_zone_capacity());
}

double estimate_rewritten_share(const MaintenanceContext& context, const pb::Segment& segment) {
  std::set<std::string_view> kept_domains;
  bool is_draining = false;
  for (const pb::Replica& replica : segment.replicas()) {
    const TargetInfo* target = context.view.find_target(replica.target_id());
    if (get_copy_state(context.view, segment, replica) == ReplicaState::kDraining) {
      is_draining = true;
    } else if (target != nullptr) {
      kept_domains.insert(target->failure_domain);
    }
  }
  if (!is_draining) return 0;
  double zone_count = 0;
  double small_zone_count = 0;
  for (const auto& [target_id, target] : context.view.get_targets()) {
    if (!is_writable(target) || context.targets.get_zones().has_undersized_zones(target) ||
        kept_domains.contains(target.failure_domain))
      continue;
    zone_count += target.total_zone_count;
    if (segment.capacity_bytes() > get_replica_capacity(target.zone_capacity_bytes, segment.block_size()))
      small_zone_count += target.total_zone_count;
  }
  return zone_count == 0 ? 0 : small_zone_count / zone_count;
}

double sum_pressures(SpaceMonitor& space, std::span<const uint32_t> target_ids) {
  double sum = 0;
  for (const uint32_t target_id : target_ids) sum += space.get_target_pressure(target_id);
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
