#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "maintenance/garbage_collector.h"
#include "maintenance/maintenance_context.h"
#include "maintenance/replacement_plan.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/zone_reconciler.h"

namespace zonestore {

// The repair capacity that the ranges of one gateway thread share.
struct RepairBudget {
  static constexpr uint64_t kUrgentSlotCount = 4;

  Semaphore urgent_slots{kUrgentSlotCount};  // For segments with at most one intact copy.
  // Each has the configured rate. A range uses the first SegmentRepairer::count_paced_slots() of them.
  struct PacedSlot {
    Semaphore semaphore{1};
  };
  std::array<PacedSlot, 8> paced_slots;
  Semaphore move_slot{1};  // For moves of healthy replicas.
};

// The result of a scan of a range's segment table.
struct SegmentStatistics {
  uint64_t topology_version = 0;
  pb::RangeReport report;                 // Only the fields about segments.
  std::map<uint32_t, double> live_zones;  // By target id.
};

// Replaces the lost, defective and draining replicas of the segments whose primary a range is, fewest copies first.
class SegmentRepairer {
 public:
  struct Replacement {
    int replica_index = 0;
    uint32_t target_id = 0;
    pb::ZoneClass zone_class = pb::ZONE_CLASS_DATA;
  };

  SegmentRepairer(const MaintenanceContext& context, RepairBudget& budget, const SharedSegments& shared,
                  ZoneReconciler& reconciler, GarbageCollector& collector, SegmentReleaser& releaser)
      : context_(context),
        budget_(budget),
        shared_(shared),
        reconciler_(reconciler),
        collector_(collector),
        releaser_(releaser) {}

  // Never ends.
  Task<> run();

  const SegmentStatistics& get_statistics() const { return statistics_; }

  // True if this range is the segment's primary, its three replicas are healthy, and nothing else works on it.
  bool is_movable(const pb::Segment& segment) const;
  // Replaces a healthy replica, at a fraction of the repair rate. Returns whether it did.
  Task<bool> move_replica(SegmentId segment_id, Replacement replacement);

 private:
  // Ordered by the count of intact copies, and then by a rank.
  using RepairQueue = std::set<std::tuple<int, uint32_t, SegmentId>>;

  // A failed repair waits without a slot, so that it delays no other segment.
  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
  };

  ReplacementPlan plan_segment_repair(const pb::Segment& segment) const;
  Task<> scan_segment_table();
  void count_verified_copies(const pb::Segment& segment, const ReplacementPlan& plan, pb::RangeReport& report);
  void count_live_data(const pb::Segment& segment, SegmentStatistics& statistics) const;
  size_t count_paced_slots() const;
  Task<> process_queue(bool is_urgent, size_t slot_index);
  ReplicaCondition get_condition(const pb::Segment& segment, const pb::Replica& replica) const;
  bool can_compact_origins(const pb::Segment& segment, const ReplacementPlan& plan) const;
  std::optional<Replacement> choose_replacement(const pb::Segment& segment, const ReplacementPlan& plan);
  Task<Result<void>> replace_replica(pb::Segment segment, Replacement replacement);

  const MaintenanceContext& context_;
  RepairBudget& budget_;
  const SharedSegments& shared_;
  ZoneReconciler& reconciler_;
  GarbageCollector& collector_;
  SegmentReleaser& releaser_;
  SegmentStatistics statistics_;
  RepairQueue urgent_queue_;
  RepairQueue paced_queue_;
  std::set<SegmentId> active_ids_;
  std::map<SegmentId, Backoff> backoffs_;
  uint32_t repair_count_ = 0;                        // Since the last scan.
  std::optional<TimePoint> placement_failure_time_;  // Of the first failure since the last success.
  Condition queues_filled_;
};

}  // namespace zonestore
