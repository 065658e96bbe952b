#pragma once

#include <optional>
#include <set>

#include "maintenance/garbage_collector.h"
#include "maintenance/zone_reconciler.h"

namespace zonestore {

struct Replacement {
  int replica_index = 0;
  uint32_t target_id = 0;
  pb::ZoneClass zone_class = pb::ZONE_CLASS_DATA;
  pb::CopyPriority priority = pb::COPY_PRIORITY_REPAIR;
};

// Replaces one replica of a segment by a new copy. The targets admit and pace the copies.
class ReplicaCopier {
 public:
  ReplicaCopier(const MaintenanceContext& context, const GarbageCollector& collector, ZoneReconciler& reconciler,
                SegmentReleaser& releaser)
      : context_(context), collector_(collector), reconciler_(reconciler), releaser_(releaser) {}

  // Returns null unless this range may replace a replica of the segment now.
  const pb::Segment* find_replaceable_segment(SegmentId segment_id) const;
  bool is_copying(SegmentId segment_id) const { return copied_ids_.contains(segment_id); }
  // See Placement::choose_replacement().
  std::optional<uint32_t> choose_destination(const pb::Segment& segment, int replica_index,
                                             Placement::WeightFunction get_weight) const;

  // Returns how long the caller waits before it repeats a copy that was refused: about the time of a fast copy.
  static Duration get_admission_delay(const pb::Segment& segment) {
    return 10ms + (segment.capacity_bytes() * 1ns / 2);
  }
  // Errors: kOverloaded (the destination refused), and any that the copy or the commit returns.
  // Requires: find_replaceable_segment() has returned `segment` since the caller last suspended.
  Task<Result<void>> replace_replica(pb::Segment segment, Replacement replacement);

 private:
  const MaintenanceContext& context_;
  const GarbageCollector& collector_;
  ZoneReconciler& reconciler_;
  SegmentReleaser& releaser_;
  std::set<SegmentId> copied_ids_;
};

}  // namespace zonestore
