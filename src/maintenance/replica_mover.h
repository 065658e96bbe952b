#pragma once

#include <optional>

#include "maintenance/maintenance_context.h"
#include "maintenance/segment_repairer.h"

namespace zonestore {

// Moves a range's replicas to emptier targets: from the drives that the controller names as donors, and from targets
// that are short of zones while others have many. A move frees a zone with one copy, where GC may need ten.
class ReplicaMover {
 public:
  ReplicaMover(const MaintenanceContext& context, SegmentRepairer& repairer) : context_(context), repairer_(repairer) {}

  // Never ends.
  Task<> run();

 private:
  // Examines a bounded number of segments after the last one examined. Returns whether it moved a replica.
  Task<bool> move_next_replica();
  bool is_on_donor_drive(const pb::Replica& replica) const;
  double count_accepted_zones(const TargetInfo& target, bool is_donor, double source_deficit) const;
  std::optional<uint32_t> choose_destination(const pb::Segment& segment, int replica_index) const;

  const MaintenanceContext& context_;
  SegmentRepairer& repairer_;
  SegmentId last_segment_id_ = 0;
};

}  // namespace zonestore
