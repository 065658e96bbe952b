#pragma once

#include "maintenance/redundancy_monitor.h"
#include "maintenance/replica_copier.h"

namespace zonestore {

// Moves a range's replicas from the drives that the controller names as donors to the targets that it names as short of
// replicas. A move frees a zone with one copy, where GC may need ten.
class ReplicaMover {
 public:
  ReplicaMover(const MaintenanceContext& context, const RedundancyMonitor& monitor, ReplicaCopier& copier,
               const GarbageCollector& collector)
      : context_(context), monitor_(monitor), copier_(copier), collector_(collector) {}

  // Never ends.
  Task<> run();

 private:
  // Examines a bounded number of segments after the last one examined. Errors: kNotFound, and those of the copy.
  Task<Result<void>> move_next_replica();

  const MaintenanceContext& context_;
  const RedundancyMonitor& monitor_;
  ReplicaCopier& copier_;
  const GarbageCollector& collector_;
  SegmentId last_segment_id_ = 0;
};

}  // namespace zonestore
