#pragma once

#include <set>

#include "maintenance/maintenance_context.h"
#include "maintenance/shared_segments.h"

namespace zonestore {

// Each range takes zones for its part of a shared victim, which is free only after the last one. The primary therefore
// limits the victims that it has started and not yet freed. See journal/bugs/shared-victims-stop-gc.md.
class SharedVictimQuota {
 public:
  SharedVictimQuota(const MaintenanceContext& context, const SharedSegments& shared)
      : context_(context), shared_(shared) {}

  // True if this range cannot free the segment by moving its own records.
  bool has_other_references(const pb::Segment& segment) const;
  // True if evacuating the segment would add to the started victims.
  bool is_new_victim(const pb::Segment& segment) const;
  // How many may be added, if their outputs' targets have `spare_zone_count` zones above the overflow floor.
  double count_new_victims(double spare_zone_count) const;
  void start_victim(const pb::Segment& segment);

  // A scan adds each segment that is worth collecting.
  void add_scanned_segment(const pb::Segment& segment);
  void finish_scan();

 private:
  struct Totals {
    std::set<SegmentId> started_ids;
    uint32_t peer_count = 0;  // The most other ranges that share one of the segments.
  };

  const MaintenanceContext& context_;
  const SharedSegments& shared_;
  Totals totals_;
  Totals next_totals_;  // Of the running scan.
};

}  // namespace zonestore
