#include "segment/zone_forecast.h"

#include <boost/container/static_vector.hpp>

#include "cluster/placeable_space.h"
#include "cluster/zone_sizes.h"
#include "segment/placement.h"
#include "segment/target_monitor.h"

namespace zonestore {

void ZoneForecast::set_range_count(uint32_t range_count) {
  range_count_ = std::max(range_count, 1U);
  refresh_zone_capacities();
  std::map<std::string_view, double> zone_counts;
  double free_count = 0;
  double total_count = 0;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (!is_writable(target) || has_undersized_zones(target)) continue;
    zone_counts[target.failure_domain] += target.total_zone_count;
    free_count += targets_.get_free_zone_count(target);
    total_count += target.total_zone_count;
  }
  placeable_segment_count_ = compute_placeable_space(zone_counts);
  free_fraction_ = total_count > 0 ? free_count / total_count : 1;
}

double ZoneForecast::get_range_share(const TargetInfo& target) const {
  const double zone_count = std::max(target.total_zone_count, 1U);
  const double segment_share = zone_count / std::max(zone_count, placeable_segment_count_);
  return range_count_ * segment_share;
}

uint32_t ZoneForecast::get_zone_floor(const TargetInfo& target, pb::ZoneClass zone_class) const {
  return compute_zone_floor(zone_class, {target.total_zone_count, target.drive_count, get_range_share(target)});
}

pb::ZoneRequest ZoneForecast::make_zone_request(uint32_t target_id, pb::ZoneClass zone_class) const {
  pb::ZoneRequest request;
  request.set_zone_class(zone_class);
  if (const TargetInfo* target = view_.find_target(target_id)) request.set_floor(get_zone_floor(*target, zone_class));
  return request;
}

bool ZoneForecast::has_zone(uint32_t target_id, pb::ZoneClass zone_class) const {
  const TargetInfo* target = view_.find_target(target_id);
  return target != nullptr && get_usable_zone_count(*target) > get_zone_floor(*target, zone_class);
}

bool ZoneForecast::can_place_segment(pb::ZoneClass zone_class, std::span<const uint32_t> excluded_target_ids) const {
  return has_responsive_domains([&](uint32_t target_id) {
    return std::ranges::count(excluded_target_ids, target_id) == 0 && has_zone(target_id, zone_class);
  });
}

bool ZoneForecast::lacks_zones(pb::ZoneClass zone_class) const {
  return !can_place_segment(zone_class) && has_responsive_domains([](uint32_t) { return true; });
}

bool ZoneForecast::has_data_zones(uint64_t segments_per_range) const {
  return has_responsive_domains([&](uint32_t target_id) {
    const TargetInfo& target = *view_.find_target(target_id);
    const double zone_count = static_cast<double>(segments_per_range) * std::max(1.0, get_range_share(target));
    return get_usable_zone_count(target) >= get_zone_floor(target, pb::ZONE_CLASS_DATA) + zone_count;
  });
}

void ZoneForecast::refresh_zone_capacities() {
  std::vector<TargetZones> zones;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (is_writable(target) && target.zone_capacity_bytes > 0)
      zones.push_back({target.failure_domain, target.total_zone_count, target.zone_capacity_bytes});
  }
  if (zones.empty()) return;
  zone_capacity_bytes_ = std::ranges::min(zones, {}, &TargetZones::zone_capacity_bytes).zone_capacity_bytes;
  min_zone_capacity_ = choose_min_zone_capacity(zones);
}

uint32_t ZoneForecast::get_usable_zone_count(const TargetInfo& target) const {
  if (targets_.is_slow(target.target_id) || has_undersized_zones(target)) return 0;
  const pb::TargetSpace* space = targets_.find_recent_space(target.target_id);
  const uint32_t zone_count = targets_.get_free_zone_count(target);
  return space == nullptr ? zone_count : zone_count - std::min(zone_count, space->slow_free_zone_count());
}

bool ZoneForecast::has_responsive_domains(absl::FunctionRef<bool(uint32_t)> is_eligible) const {
  boost::container::static_vector<std::string_view, kReplicaCount> domains;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (!is_writable(target) || std::ranges::count(domains, target.failure_domain) > 0) continue;
    if (!targets_.is_suspected(target_id) && is_eligible(target_id)) domains.push_back(target.failure_domain);
    if (domains.size() == kReplicaCount) return true;
  }
  return false;
}

bool ZoneForecast::may_have_full_drive(const pb::Replica& replica) const {
  const pb::TargetSpace* space = targets_.find_recent_space(replica.target_id());
  return space != nullptr && (space->full_drive_mask() & get_drive_bit(replica.drive_id())) != 0;
}

}  // namespace zonestore
