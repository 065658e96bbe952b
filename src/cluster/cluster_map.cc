#include "cluster/cluster_map.h"

#include <algorithm>
#include <set>

#include "protocol/keys.h"

namespace zonestore {

bool ClusterMap::has_gap_before(const pb::MapDelta& delta) const {
  return !delta.is_complete() &&
         (delta.version().map_id() != version_.map_id() || delta.base_version() > version_.version());
}

void ClusterMap::apply_delta(const pb::MapDelta& delta) {
  const bool is_outdated =
      delta.version().map_id() == version_.map_id() && delta.version().version() <= version_.version();
  pb::MapEntries list;
  if (is_outdated || has_gap_before(delta) || !list.ParseFromString(delta.entries())) return;
  if (delta.is_complete()) remove_unlisted_targets(list);
  std::vector<const pb::MapEntry::Route*> routes;
  for (const pb::MapEntry& entry : list.entries()) {
    if (entry.has_target()) apply_target(entry.target());
    if (entry.has_route()) routes.push_back(&entry.route());
    if (entry.has_revoked_incarnation()) apply_revocation(entry.revoked_incarnation());
    if (entry.has_route() || entry.has_revoked_incarnation()) ++gateway_change_count_;
  }
  // The routes of a delta do not overlap. In key order, those of the first map are only appended.
  std::ranges::sort(routes, {}, [](const auto* route) { return std::string_view(route->interval().start()); });
  for (const pb::MapEntry::Route* route : routes) apply_route(*route);
  // A target's free space may precede the target itself in the delta.
  for (const pb::MapEntry& entry : list.entries()) {
    if (entry.has_free_space()) apply_free_space(entry.free_space());
  }
  version_ = delta.version();
  ++change_count_;
}

std::shared_ptr<const pb::MapEntry::Target> ClusterMap::find_target_entry(uint32_t target_id) const {
  const auto found = target_entries_->find(target_id);
  return found == target_entries_->end() ? nullptr : found->second;
}

ReplicaState ClusterMap::get_replica_state(const pb::Replica& replica) const {
  const auto found = target_entries_->find(replica.target_id());
  if (found == target_entries_->end()) return ReplicaState::kUnreachable;
  const pb::MapEntry::Target& target = *found->second;
  if (target.state() == pb::TARGET_STATE_LOST) return ReplicaState::kLost;
  if (target.state() != pb::TARGET_STATE_UP) return ReplicaState::kUnreachable;
  if (std::ranges::count(target.healthy_drive_ids(), replica.drive_id()) > 0) return ReplicaState::kHealthy;
  if (std::ranges::count(target.draining_drive_ids(), replica.drive_id()) > 0) return ReplicaState::kDraining;
  return ReplicaState::kLost;
}

const RangeRoute* ClusterMap::find_route(std::string_view key) const {
  const auto next = std::ranges::upper_bound(*routes_, key, {}, &IndexedRoute::start_key);
  if (next == routes_->begin()) return nullptr;
  const RangeRoute& route = *std::prev(next)->route;
  return contains_key(route.interval, key) ? &route : nullptr;
}

void ClusterMap::apply_target(const pb::MapEntry::Target& entry) {
  if (const auto stored = target_entries_->find(entry.target_id()); stored != target_entries_->end()) {
    if (entry.state() == pb::TARGET_STATE_UNKNOWN) return;
    // A new controller starts the grace period again, which must not interrupt repair.
    const bool has_timed_out = stored->second->state() == pb::TARGET_STATE_LOST && !stored->second->is_declared_lost();
    if (has_timed_out && entry.state() == pb::TARGET_STATE_DOWN) return;
    if (stored->second->SerializeAsString() == entry.SerializeAsString()) return;
  }
  target_entries_.edit_value()[entry.target_id()] = std::make_shared<const pb::MapEntry::Target>(entry);
  TargetInfo& target = targets_.edit_value()[entry.target_id()];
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

void ClusterMap::apply_free_space(const pb::MapEntry::FreeSpace& entry) {
  if (!targets_->contains(entry.target_id())) return;
  TargetInfo& target = targets_.edit_value().at(entry.target_id());
  target.free_zone_count = entry.free_zone_count();
  target.donor_drive_ids.assign(entry.donor_drive_ids().begin(), entry.donor_drive_ids().end());
  target.missing_zone_count = entry.missing_zone_count();
}

void ClusterMap::apply_route(const pb::MapEntry::Route& entry) {
  const pb::KeyInterval& interval = entry.interval();
  // A new controller sends every route again, and a heartbeat's reply often repeats a broadcast.
  if (const RangeRoute* known = find_route(interval.start());
      known != nullptr && known->range_id == entry.range_id() && known->epoch == entry.epoch() &&
      known->owner_address == entry.owner_address() && known->owner_endpoint == entry.owner_endpoint() &&
      known->owner_host_id == entry.owner_host_id()) {
    return;
  }
  const auto route = std::make_shared<const RangeRoute>(RangeRoute{.range_id = entry.range_id(),
                                                                   .epoch = entry.epoch(),
                                                                   .interval = interval,
                                                                   .owner_address = entry.owner_address(),
                                                                   .owner_name = entry.owner_name(),
                                                                   .owner_endpoint = entry.owner_endpoint(),
                                                                   .owner_host_id = entry.owner_host_id()});
  std::vector<IndexedRoute>& routes = routes_.edit_value();
  auto first = std::ranges::lower_bound(routes, std::string_view(interval.start()), {}, &IndexedRoute::start_key);
  auto end = first;
  while (end != routes.end() && is_before_end(end->start_key, interval.end())) ++end;
  // A failover replaces one element, and so moves no other.
  first = first == end ? routes.emplace(first) : std::prev(routes.erase(std::next(first), end));
  *first = {route->interval.start(), route};
}

void ClusterMap::apply_revocation(const pb::MapEntry::RevokedIncarnation& entry) {
  if (is_incarnation_revoked(entry.incarnation())) return;
  auto& [incarnation_by_member, incarnations] = revocations_.edit_value();
  incarnations.erase(std::exchange(incarnation_by_member[entry.member_id()], entry.incarnation()));
  incarnations.insert(entry.incarnation());
}

void ClusterMap::remove_unlisted_targets(const pb::MapEntries& list) {
  std::set<uint32_t> listed_ids;
  for (const pb::MapEntry& entry : list.entries()) listed_ids.insert(entry.target().target_id());
  const auto is_unlisted = [&](const auto& target) { return !listed_ids.contains(target.first); };
  if (std::ranges::none_of(*targets_, is_unlisted)) return;
  for (const auto& target : *targets_) {
    if (is_unlisted(target)) target_entries_.edit_value().erase(target.first);
  }
  topology_version_ += std::erase_if(targets_.edit_value(), is_unlisted);
}

}  // namespace zonestore
