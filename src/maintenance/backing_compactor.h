#pragma once

#include <map>
#include <set>
#include <vector>

#include "maintenance/redundancy_monitor.h"
#include "maintenance/replica_copier.h"

namespace zonestore {

// The ids of the segments that hold the backing replicas of each segment.
using BackingGraph = std::map<SegmentId, std::set<SegmentId>>;

// Returns the keys of `graph` in an order of repair that frees backing replicas as early as possible. One is free only
// once every segment that names it is repaired, and a target that returns has few other zones.
std::vector<SegmentId> order_by_freed_zones(const BackingGraph& graph);

// True if the data has three copies, and one target can write the deferred replica from its own backing replicas.
bool can_compact_backing_replicas(const ClusterView& view, const pb::Segment& segment, const ReplacementPlan& plan);

// Frees the backing replicas on a target that has returned, by writing the deferred replicas that name them.
class BackingCompactor {
 public:
  BackingCompactor(const MaintenanceContext& context, RedundancyMonitor& monitor, ReplicaCopier& copier,
                   GarbageCollector& collector)
      : context_(context), monitor_(monitor), copier_(copier), collector_(collector) {}

  // Never ends.
  Task<> run();

 private:
  // Returns null unless the segment's deferred replica can be written now.
  const pb::Segment* find_compactable_segment(SegmentId segment_id) const;
  Task<> compact_segment(SegmentId segment_id);

  const MaintenanceContext& context_;
  RedundancyMonitor& monitor_;
  ReplicaCopier& copier_;
  GarbageCollector& collector_;
};

}  // namespace zonestore
