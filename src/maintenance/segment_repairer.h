#pragma once

#include <map>
#include <optional>
#include <set>

#include "maintenance/redundancy_monitor.h"
#include "maintenance/replica_copier.h"

namespace zonestore {

// Decides when and where a range's lost, defective and draining replicas are replaced: fewest copies first.
class SegmentRepairer {
 public:
  SegmentRepairer(const MaintenanceContext& context, RedundancyMonitor& monitor, ReplicaCopier& copier,
                  GarbageCollector& collector)
      : context_(context), monitor_(monitor), copier_(copier), collector_(collector) {}

  // Never ends.
  Task<> run();

 private:
  using QueueEntry = std::pair<int, SegmentId>;  // With the count of intact copies.
  // A failed repair leaves the queue for this long, so that it delays no other segment.
  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
  };

  void enqueue_segment(SegmentId segment_id);
  double get_backlog_share() const;
  bool can_start_repair() const;
  Task<> start_repairs();
  std::optional<Replacement> choose_replacement(const pb::Segment& segment, const ReplacementPlan& plan);
  Task<> repair_segment(QueueEntry entry);
  Task<> rewrite_segment(SegmentId segment_id, Replacement replacement);

  const MaintenanceContext& context_;
  RedundancyMonitor& monitor_;
  ReplicaCopier& copier_;
  GarbageCollector& collector_;
  std::set<QueueEntry> queue_;
  std::map<SegmentId, Backoff> backoffs_;
  size_t running_count_ = 0;
  TimePoint next_start_time_;  // Under MaintenanceConfig::repair_bytes_per_second.
  Condition work_available_;
};

}  // namespace zonestore
