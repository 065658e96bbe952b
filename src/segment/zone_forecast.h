#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "cluster/cluster_view.h"
#include "policy/zone_floors.h"

namespace zonestore {

class TargetMonitor;

// Computes the targets' zone floors, and predicts their answers from their last replies, in order to avoid requests
// that they would refuse.
class ZoneForecast {
 public:
  ZoneForecast(const ClusterView& view, const TargetMonitor& targets) : view_(view), targets_(targets) {}

  // Recomputes the floors and the totals below. Call it periodically.
  void set_range_count(uint32_t range_count);
  // TargetMonitor::get_free_zone_count() without the zones of slow drives. 0 if the target's zones are undersized.
  uint32_t get_usable_zone_count(const TargetInfo& target) const;
  uint32_t get_zone_floor(const TargetInfo& target, pb::ZoneClass zone_class) const;
  pb::ZoneRequest make_zone_request(uint32_t target_id, pb::ZoneClass zone_class) const;
  // Whether the target would grant a zone of that class.
  bool has_zone(uint32_t target_id, pb::ZoneClass zone_class) const;
  // False positives are possible, so it is only for ranking.
  bool may_have_full_drive(const pb::Replica& replica) const;
  // Whether three failure domains have a responsive target, outside `excluded_target_ids`, with a zone for that class.
  bool can_place_segment(pb::ZoneClass zone_class, std::span<const uint32_t> excluded_target_ids = {}) const;
  // Whether three failure domains are responsive, but fewer have a zone for that class.
  bool lacks_zones(pb::ZoneClass zone_class) const;
  // Whether every range could place that many segments of ZONE_CLASS_DATA.
  bool has_data_zones(uint64_t segments_per_range) const;
  // Recomputes the next two from the view.
  void refresh_zone_capacities();
  // The smallest among the writable targets.
  uint64_t get_zone_capacity_bytes() const { return zone_capacity_bytes_; }
  // See choose_min_zone_capacity(). 0 until a target is writable.
  uint64_t get_min_zone_capacity() const { return min_zone_capacity_; }
  // Such a target keeps its replicas, but a new segment on it would waste most of two larger zones.
  bool has_undersized_zones(const TargetInfo& target) const {
    return target.zone_capacity_bytes > 0 && target.zone_capacity_bytes < min_zone_capacity_;
  }
  double get_free_fraction() const { return free_fraction_; }

 private:
  // See TargetShape::range_count.
  double get_range_share(const TargetInfo& target) const;
  bool has_responsive_domains(absl::FunctionRef<bool(uint32_t)> is_eligible) const;

  const ClusterView& view_;
  const TargetMonitor& targets_;
  uint32_t range_count_ = 1;
  double placeable_segment_count_ = 0;
  uint64_t zone_capacity_bytes_ = UINT64_MAX;
  uint64_t min_zone_capacity_ = 0;
  double free_fraction_ = 1;
};

}  // namespace zonestore
