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
  // For the first entry of the queue. Returns nothing if there is none, or if it must wait for a running repair.
  std::optional<TimePoint> get_next_start_time() const;
  // The time that a copy of `segment` takes at this range's share of MaintenanceConfig::repair_bytes_per_second.
  Duration compute_paced_duration(const pb::Segment& segment) const;
  Task<> start_repairs();
  std::optional<Replacement> choose_replacement(const pb::Segment& segment, const ReplacementPlan& plan);
  Task<> repair_segment(QueueEntry entry);
  // Requires: choose_replacement() has found no destination.
  bool needs_narrower_scheme(const pb::Segment& segment, const ReplacementPlan& plan);
  Task<> rewrite_segment(SegmentId segment_id, Replacement replacement);

  const MaintenanceContext& context_;
  RedundancyMonitor& monitor_;
  ReplicaCopier& copier_;
  GarbageCollector& collector_;
  std::set<QueueEntry> queue_;
  std::map<SegmentId, Backoff> backoffs_;
  std::map<SegmentId, TimePoint> blocked_times_;  // Since when a coded segment has had no destination with space.
  size_t running_count_ = 0;
  TimePoint next_start_time_;  // Of a repair that is not urgent. See compute_paced_duration().
  Condition work_available_;
};

}  // namespace zonestore
