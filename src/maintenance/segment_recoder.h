#pragma once

#include <map>

#include "maintenance/garbage_collector.h"

namespace zonestore {

class RedundancyMonitor;

// True for a coded segment that has more members or fewer parity members than a known policy. Also true if so many of
// its members will not return that it cannot be decoded: each chunk in the remaining ones then has a single copy.
bool needs_recoding(const ClusterView& view, const pb::Segment& segment);

// Has GC move the readable chunks out of such segments of one range.
class SegmentRecoder {
 public:
  SegmentRecoder(const MaintenanceContext& context, RedundancyMonitor& monitor, GarbageCollector& collector)
      : context_(context), monitor_(monitor), collector_(collector) {}

  // Never ends.
  Task<> run();

 private:
  bool may_rewrite() const;
  Task<> rewrite_segment(SegmentId segment_id);

  const MaintenanceContext& context_;
  RedundancyMonitor& monitor_;
  GarbageCollector& collector_;
  std::map<SegmentId, TimePoint> retry_times_;  // Of the segments whose last rewrite moved no chunk.
};

}  // namespace zonestore
