#include "cluster/cluster_map.h"

#include <algorithm>
#include <set>

#include "protocol/keys.h"

namespace zonestore {

bool ClusterMap::has_gap_before(const pb::MapDelta& delta) const {
  return !delta.is_complete() &&
         (delta.version().map_id() != version_.map_id() || delta.base_version() > version_.version());
}

bool ClusterMap::apply_delta(const pb::MapDelta& delta) {
  const bool is_outdated =
      delta.version().map_id() == version_.map_id() && delta.version().version() <= version_.version();
  pb::MapEntries list;
  if (is_outdated || has_gap_before(delta) || !list.ParseFromString(delta.entries())) return false;
  const uint64_t previous_topology_version = topology_version_;
  bool has_gateway_change = false;
  if (delta.is_complete()) remove_unlisted_targets(list);
  for (const pb::MapEntry& entry : list.entries()) {
    if (entry.has_target()) apply_target(entry.target());
    if (entry.has_route()) apply_route(entry.route());
    if (entry.has_revoked_incarnation()) {
      const auto& revoked = entry.revoked_incarnation();
      revoked_incarnations_.erase(
          std::exchange(revoked_incarnation_by_member_[revoked.member_id()], revoked.incarnation()));
      revoked_incarnations_.insert(revoked.incarnation());
    }
    has_gateway_change |= entry.has_route() || entry.has_revoked_incarnation();
  }
  // A target's free space may precede the target itself in the delta.
  for (const pb::MapEntry& entry : list.entries()) {
    if (!entry.has_free_space()) continue;
    const auto target = targets_.find(entry.free_space().target_id());
    if (target == targets_.end()) continue;
    const pb::MapEntry::FreeSpace& space = entry.free_space();
    target->second.free_zone_count = space.free_zone_count();
    target->second.donor_drive_ids.assign(space.donor_drive_ids().begin(), space.donor_drive_ids().end());
    target->second.missing_zone_count = space.missing_zone_count();
  }
  version_ = delta.version();
  return has_gateway_change || topology_version_ != previous_topology_version;
}

ReplicaState ClusterMap::get_replica_state(const pb::Replica& replica) const {
  const auto found = target_entries_.find(replica.target_id());
  if (found == target_entries_.end()) return ReplicaState::kUnreachable;
  const pb::MapEntry::Target& target = found->second;
  if (target.state() == pb::TARGET_STATE_LOST) return ReplicaState::kLost;
  if (target.state() != pb::TARGET_STATE_UP) return ReplicaState::kUnreachable;
  if (std::ranges::count(target.healthy_drive_ids(), replica.drive_id()) > 0) return ReplicaState::kHealthy;
  if (std::ranges::count(target.draining_drive_ids(), replica.drive_id()) > 0) return ReplicaState::kDraining;
  return ReplicaState::kLost;
}

const RangeRoute* ClusterMap::find_route(std::string_view key) const {
  const auto next = routes_.upper_bound(key);
  if (next == routes_.begin()) return nullptr;
  const RangeRoute& route = std::prev(next)->second;
  return contains_key(route.interval, key) ? &route : nullptr;
}

void ClusterMap::apply_target(const pb::MapEntry::Target& entry) {
  const auto [stored, is_new] = target_entries_.try_emplace(entry.target_id());
  if (!is_new && entry.state() == pb::TARGET_STATE_UNKNOWN) return;
  // A new controller starts the grace period again, which must not interrupt repair.
  const bool has_timed_out = stored->second.state() == pb::TARGET_STATE_LOST && !stored->second.is_declared_lost();
  if (has_timed_out && entry.state() == pb::TARGET_STATE_DOWN) return;
  if (stored->second.SerializeAsString() == entry.SerializeAsString()) return;
  stored->second = entry;
  TargetInfo& target = targets_[entry.target_id()];
  target = {.target_id = entry.target_id(),
            .name = entry.name(),
            .address = entry.address(),
            .failure_domain = entry.failure_domain(),
            .boot_id = entry.boot_id(),
            .is_up = entry.state() == pb::TARGET_STATE_UP,
            .is_draining = entry.is_draining(),
            .is_evacuated = entry.is_evacuated(),
            .is_declared_lost = entry.is_declared_lost(),
            .declared_lost_drive_ids{entry.declared_lost_drive_ids().begin(), entry.declared_lost_drive_ids().end()},
            .drive_count = static_cast<uint32_t>(entry.healthy_drive_ids_size()),
            .total_zone_count = entry.total_zone_count(),
            .free_zone_count = target.free_zone_count,
            .zone_capacity_bytes = entry.zone_capacity_bytes(),
            .donor_drive_ids = target.donor_drive_ids,
            .missing_zone_count = target.missing_zone_count};
  ++topology_version_;
}

void ClusterMap::apply_route(const pb::MapEntry::Route& entry) {
  const pb::KeyInterval& interval = entry.interval();
  auto route = routes_.lower_bound(interval.start());
  // A new controller sends every route again, and a heartbeat's reply often repeats a broadcast.
  if (route != routes_.end() && route->second.range_id == entry.range_id() && route->second.epoch == entry.epoch() &&
      route->second.owner_address == entry.owner_address() && route->second.owner_endpoint == entry.owner_endpoint() &&
      route->second.owner_host_id == entry.owner_host_id()) {
    return;
  }
  while (route != routes_.end() && is_before_end(route->first, interval.end())) route = routes_.erase(route);
  routes_.try_emplace(route, interval.start())->second = {.range_id = entry.range_id(),
                                                          .epoch = entry.epoch(),
                                                          .interval = interval,
                                                          .owner_address = entry.owner_address(),
                                                          .owner_name = entry.owner_name(),
                                                          .owner_endpoint = entry.owner_endpoint(),
                                                          .owner_host_id = entry.owner_host_id()};
}

void ClusterMap::remove_unlisted_targets(const pb::MapEntries& list) {
  std::set<uint32_t> listed_ids;
  for (const pb::MapEntry& entry : list.entries()) listed_ids.insert(entry.target().target_id());
  const auto is_unlisted = [&](const auto& target) { return !listed_ids.contains(target.first); };
  std::erase_if(target_entries_, is_unlisted);
  topology_version_ += std::erase_if(targets_, is_unlisted);
}

}  // namespace zonestore
