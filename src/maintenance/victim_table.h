#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "format/redundancy_scheme.h"
#include "maintenance/maintenance_context.h"
#include "maintenance/shared_segments.h"
#include "maintenance/shared_victim_quota.h"
#include "maintenance/survivor_list.h"
#include "maintenance/victim_score.h"

namespace zonestore {

inline constexpr double kMaxUtilization = 0.97;

// What the GC of one range knows about its segments: what collecting each would cost, and which may be victims now.
class VictimTable {
 public:
  VictimTable(const MaintenanceContext& context, const SharedSegments& shared)
      : context_(context), quota_(context, shared) {}

  // Forgets the released segments and the delays that have ended.
  void start_scan();

  // Returns the fraction of a segment that the live records of this range and of `peers` fill.
  double get_live_fraction(const pb::Segment& segment, const PeerUsage& peers = {}) const;
  // Returns the zones that one copy of this range's live records fills.
  double get_live_zone_count(const pb::Segment& segment) const {
    return get_live_fraction(segment) * RedundancyScheme(segment).get_data_count();
  }
  // Returns the space that collecting the segment takes, relative to the space that it frees.
  double get_utilization(const pb::Segment& segment, const PeerUsage& peers = {}) const;
  void measure_layout(const pb::Segment& victim, std::span<const Survivor> survivors);
  // The writers add those of their outputs.
  std::map<SegmentId, SegmentLayout>& get_layouts() { return layouts_; }

  // False if the segment is being evacuated, is delayed, or has been released.
  bool is_available(SegmentId segment_id) const;
  // Returns false if the segment is being evacuated already.
  bool activate_victim(SegmentId segment_id) { return active_ids_.insert(segment_id).second; }
  void deactivate_victim(SegmentId segment_id) { active_ids_.erase(segment_id); }
  const std::set<SegmentId>& get_active_ids() const { return active_ids_; }
  void delay_victim(SegmentId segment_id, Duration delay = kRetryDelay);
  // From now on it is evacuated alone, so that an unreadable or uncodable victim blocks no other.
  void isolate_victim(SegmentId segment_id) { isolated_ids_.insert(segment_id); }
  bool is_groupable(const pb::Segment& segment) const;
  // Its survivors did not fit in a borrowed output.
  void mark_oversized(SegmentId segment_id) { oversized_ids_.insert(segment_id); }
  bool is_oversized(SegmentId segment_id) const { return oversized_ids_.contains(segment_id); }

  SharedVictimQuota& get_quota() { return quota_; }

  // Scans skip checkpoint segments during this delay.
  void delay_relocation();
  bool is_relocation_delayed() const { return context_.runtime.get_time() < next_relocation_time_; }

  // Reads the policy and the targets' free zones, on which the following methods depend.
  void refresh_policy();
  // Returns the policy, with data_count lowered to what the failure domains with free zones have recently held. Returns
  // nothing if coding is off, delayed, or not in the range's cluster version, or if too few domains remain.
  std::optional<CodingPolicy> get_conversion_policy() const { return free_policy_ ? free_policy_ : loan_policy_; }
  // Whether that code has its zones now, or may borrow them.
  bool can_convert() const { return has_free_zones_ || must_borrow(); }
  bool must_borrow() const { return loan_policy_.has_value(); }
  // Conversions do not borrow during this delay, and so do not count as reclaimable space.
  void delay_loans();
  // Returns the code for the survivors of `victim`. A coded one may also borrow a zone on each of its own targets.
  std::optional<CodingPolicy> get_output_policy(const pb::Segment& victim) const;
  // After a failure GC writes replicas, for a time that doubles with each further one.
  void record_coded_output(bool is_written);

 private:
  static constexpr Duration kRetryDelay = 500ms;

  const MaintenanceContext& context_;
  SharedVictimQuota quota_;
  std::map<SegmentId, SegmentLayout> layouts_;
  std::set<SegmentId> active_ids_;
  std::set<SegmentId> isolated_ids_;
  std::set<SegmentId> oversized_ids_;
  std::map<SegmentId, TimePoint> retry_times_;
  TimePoint next_relocation_time_;
  TimePoint next_coding_time_;
  Duration coding_delay_{};
  CodingPolicy policy_;                      // Off while GC must not code.
  std::optional<CodingPolicy> free_policy_;  // For zones of ZONE_CLASS_OVERFLOW.
  TimePoint placeable_time_;                 // When it last had those.
  bool has_free_zones_ = false;
  std::optional<CodingPolicy> loan_policy_;  // Only without free_policy_.
  TimePoint next_loan_time_;
};

}  // namespace zonestore
