#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "maintenance/evacuation_pacer.h"
#include "maintenance/maintenance_context.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/shared_segments.h"
#include "maintenance/survivor_writer.h"
#include "maintenance/triple_counts.h"
#include "maintenance/victim_score.h"

namespace zonestore {

// Frees the zones of one range. Dead segments are released as they are found. Other segments are evacuated only while
// their targets are short of zones, and only if few victims anywhere in the cluster are better.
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
    return active_ids_.contains(segment_id) || std::ranges::count(requested_ids_, segment_id) > 0;
  }
  // Gives three new copies to the live records whose backing replica is in segment `backing_id`, so that its zone
  // becomes free.
  Task<> evacuate_backing_replica(SegmentId backing_id);
  // Stops writing to the segment if it is an open survivor segment.
  void close_segment(SegmentId segment_id) { writer_.close_output(segment_id); }

  // True if no range refers to the segment. Requires: this range is its primary.
  bool is_dead(const pb::Segment& segment) const;
  const pb::GcSummary& get_summary() const { return summary_; }

 private:
  struct Candidate {
    SegmentId segment_id = 0;
    double score = 0;
    double utilization = 0;
    double priority = 0;  // The score, raised by the pressure on its targets at the time of the scan.
    OutputKey key;
    bool is_groupable = false;  // It may be evacuated together with other victims that have its key.
  };
  // The victims of one evacuation.
  struct Group {
    std::vector<SegmentId> segment_ids;
    TargetTriple target_ids{};  // Of the survivors.
    double zone_count = 0;
    bool is_requested = false;  // Its survivors are copied even if that frees no space.
  };
  struct ScanResult;

  void record_closed_segment(SegmentId segment_id, const SegmentLayout& layout);
  Task<> refresh_candidates();
  void evaluate_segment(const pb::Segment& segment, ScanResult& scan);
  double get_utilization(const pb::Segment& segment, const PeerUsage& peers) const;
  size_t get_segment_budget() const;
  void start_evacuations();
  bool is_groupable(const pb::Segment& segment) const;
  bool is_available(SegmentId segment_id) const;
  std::optional<Candidate> choose_victim();
  Group choose_group(const Candidate& leader);
  Group take_requested_group();
  Task<> collect_segments(Group group);
  Task<Result<void>> evacuate_victims(std::vector<pb::Segment> victims, const Group& group);
  Task<Result<void>> evacuate_chunks(std::vector<pb::Segment> victims, const Group& group);
  Task<Result<void>> remove_backing_extents(pb::Segment segment, SegmentId backing_id);
  void measure_layout(const pb::Segment& victim, std::span<const Survivor> survivors);

  const MaintenanceContext& context_;
  SharedSegments& shared_;
  SegmentReleaser& releaser_;
  Condition& evacuation_ended_;
  TripleCounts triples_{context_};
  std::map<SegmentId, SegmentLayout> layouts_;
  SurvivorWriter writer_;
  EvacuationPacer pacer_;

  pb::GcSummary summary_;
  std::vector<Candidate> candidates_;  // The best ones.
  std::map<OutputKey, std::vector<Candidate>> group_candidates_;
  std::deque<SegmentId> requested_ids_;
  std::set<SegmentId> active_ids_;
  size_t evacuation_count_ = 0;
  double pending_zone_count_ = 0;               // What the running evacuations fill before they free their victims.
  std::set<SegmentId> failed_ids_;              // Evacuated alone, so that an unreadable victim does not block others.
  std::map<SegmentId, TimePoint> retry_times_;  // Victims that are not chosen again before a time.
  uint64_t evicted_tail_garbage_ = 0;           // The dead records in the log's tail when it was last evicted.
  TimePoint next_eviction_time_;
  TimePoint next_relocation_time_;  // Scans skip checkpoint segments until then.
  Condition work_available_;
  TaskScope scope_;
};

}  // namespace zonestore
