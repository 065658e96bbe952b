#pragma once

#include <map>
#include <vector>

#include "maintenance/garbage_collector.h"
#include "maintenance/replacement_plan.h"
#include "maintenance/zone_reconciler.h"

namespace zonestore {

// The result of a scan of a range's segment table.
struct RedundancyScan {
  uint64_t topology_version = 0;
  pb::RangeReport report;                 // Only the fields about segments.
  std::map<uint32_t, double> live_zones;  // By target id.
  std::vector<SegmentId> repairable_ids;  // This range is their primary, and they have a replica to replace.
  std::vector<SegmentId> recoded_ids;     // Likewise, and needs_recoding() holds.
};

// Counts the copies and the live bytes of a range's segments, and releases the dead ones that would need a repair.
class RedundancyMonitor {
 public:
  RedundancyMonitor(const MaintenanceContext& context, const SharedSegments& shared, const GarbageCollector& collector,
                    ZoneReconciler& reconciler, SegmentReleaser& releaser)
      : context_(context), shared_(shared), collector_(collector), reconciler_(reconciler), releaser_(releaser) {}

  // Never ends.
  Task<> run();

  const RedundancyScan& get_last_scan() const { return last_scan_; }
  // Notified after each scan.
  Condition& get_scan_condition() { return scan_ended_; }
  ReplacementPlan plan_segment(const pb::Segment& segment) const;

 private:
  void scan_segment(const pb::Segment& segment, RedundancyScan& scan);
  void count_copies(const pb::Segment& segment, const ReplacementPlan& plan, pb::RangeReport& report);
  bool has_intact_backing_replicas(const pb::Segment& segment) const;
  void count_live_bytes(const pb::Segment& segment, RedundancyScan& scan) const;

  const MaintenanceContext& context_;
  const SharedSegments& shared_;
  const GarbageCollector& collector_;
  ZoneReconciler& reconciler_;
  SegmentReleaser& releaser_;
  RedundancyScan last_scan_;
  Condition scan_ended_;
};

}  // namespace zonestore
