#pragma once

#include "maintenance/garbage_collector.h"
#include "maintenance/redundancy_monitor.h"

namespace zonestore {

// After a change of the coding policy, has GC rewrite a range's coded segments that the new one does not permit.
class SegmentRecoder {
 public:
  SegmentRecoder(const MaintenanceContext& context, RedundancyMonitor& monitor, GarbageCollector& collector)
      : context_(context), monitor_(monitor), collector_(collector) {}

  // Never ends.
  Task<> run();

 private:
  bool may_rewrite() const;

  const MaintenanceContext& context_;
  RedundancyMonitor& monitor_;
  GarbageCollector& collector_;
};

}  // namespace zonestore
