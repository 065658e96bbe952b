#pragma once

#include <deque>
#include <set>

#include "maintenance/evacuator.h"
#include "maintenance/group_builder.h"
#include "maintenance/victim_scanner.h"

namespace zonestore {

// Frees the zones of one range. Dead segments are released as they are found. Others are evacuated in groups, at a
// share of Headroom::victims_per_second that equals the range's share of the cluster's garbage.
class GarbageCollector {
 public:
  // `evacuation_ended` is notified after each evacuation, successful or not.
  GarbageCollector(const MaintenanceContext& context, SharedSegments& shared, SegmentReleaser& releaser,
                   Condition& evacuation_ended);

  // Never ends.
  Task<> run();

  // Moves this range's records out of a segment that its primary range has chosen as a victim, or cannot repair.
  void request_evacuation(SegmentId segment_id);
  bool is_evacuating(SegmentId segment_id) const {
    return table_.get_active_ids().contains(segment_id) || std::ranges::count(requested_ids_, segment_id) > 0;
  }
  // Moves the live records of `segment` to new segments on the targets of `key`, even if that takes more zones.
  Task<> rewrite_segment(pb::Segment segment, OutputKey key);
  // Gives three new copies to the live records whose backing replica is in segment `backing_id`, to free its zone.
  Task<> evacuate_backing_replica(SegmentId backing_id);

  // True if no range refers to the segment. Requires: this range is its primary.
  bool is_dead(const pb::Segment& segment) const { return scanner_.is_dead(segment); }
  const pb::GcSummary& get_summary() const { return scanner_.get_summary(); }

 private:
  // Returns the time until the next group is due.
  Duration start_evacuations();
  void start_conversions();
  bool has_evacuation_slot() const;
  void start_evacuation(VictimGroup group);
  Task<> collect_segments(VictimGroup group);

  const MaintenanceContext& context_;
  SegmentReleaser& releaser_;
  Condition& evacuation_ended_;
  VictimTable table_;
  TripleCounts triples_{context_};
  VictimScanner scanner_;
  GroupBuilder builder_{context_, table_, triples_};
  Evacuator evacuator_;

  std::deque<SegmentId> requested_ids_;
  std::multiset<OutputKey> running_keys_;  // One per evacuation, other than the conversions.
  size_t conversion_count_ = 0;
  double victim_debt_ = 0;  // The next group starts when it has fallen to 0.
  TimePoint debt_time_;
  Condition work_available_;
  TaskScope scope_;
};

}  // namespace zonestore
