#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "maintenance/coded_writer.h"
#include "maintenance/conversion_pool.h"
#include "maintenance/maintenance_context.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/shared_segments.h"
#include "maintenance/survivor_writer.h"
#include "maintenance/triple_counts.h"
#include "maintenance/victim_score.h"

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
    return active_ids_.contains(segment_id) || std::ranges::count(requested_ids_, segment_id) > 0;
  }
  // Moves the live records of `segment` to new segments on the targets of `key`, even if that takes more zones.
  Task<> rewrite_segment(pb::Segment segment, OutputKey key);
  // Gives three new copies to the live records whose backing replica is in segment `backing_id`, to free its zone.
  Task<> evacuate_backing_replica(SegmentId backing_id);

  // True if no range refers to the segment. Requires: this range is its primary.
  bool is_dead(const pb::Segment& segment) const;
  const pb::GcSummary& get_summary() const { return summary_; }

 private:
  // The victims of one evacuation.
  struct Group {
    std::vector<pb::Segment> victims;
    OutputKey key;
    size_t output_count = 0;
    double utilization = 0;
    size_t requested_count = 0;  // The first victims, whose survivors are copied even if that frees no space.
    bool is_conversion = false;  // It has no key, and is only worth copying into a coded segment.
  };
  // Victims may form a group if they have the same key. A victim that must be evacuated alone adds its segment id.
  using CandidateMap = std::map<std::pair<OutputKey, std::optional<SegmentId>>, std::vector<Victim>>;
  struct ScanResult;

  Task<> refresh_candidates();
  void evaluate_segment(const pb::Segment& segment, ScanResult& scan);
  double get_live_fraction(const pb::Segment& segment, const PeerUsage& peers) const;
  double get_utilization(const pb::Segment& segment, const PeerUsage& peers) const;
  // Returns the time until the next group is due.
  Duration start_evacuations();
  bool has_evacuation_slot() const;
  void start_evacuation(Group group);
  bool is_groupable(const pb::Segment& segment) const;
  bool is_available(SegmentId segment_id) const;
  void add_victim(Group& group, const pb::Segment& segment);
  void fill_last_output(Group& group);
  std::pair<CandidateMap::iterator, GroupPlan> find_best_group();
  Group take_group(CandidateMap::iterator entry, const GroupPlan& plan);
  Group take_requested_group();
  Group take_conversion_group();
  std::optional<CodingPolicy> get_coding_policy() const;
  Group make_rewrite_group(pb::Segment segment, const OutputKey& key);
  Task<> collect_segments(Group group);
  Task<Result<void>> evacuate_victims(const Group& group);
  Task<Result<void>> evacuate_chunks(const Group& group);
  size_t count_replicated_outputs(const Group& group) const;
  Task<Result<void>> write_coded_segment(CodingPolicy policy, std::vector<ListedVictim> victims);
  Task<Result<void>> remove_backing_extents(pb::Segment segment, SegmentId backing_id);
  void measure_layout(const pb::Segment& victim, std::span<const Survivor> survivors);

  const MaintenanceContext& context_;
  SharedSegments& shared_;
  SegmentReleaser& releaser_;
  Condition& evacuation_ended_;
  TripleCounts triples_{context_};
  std::map<SegmentId, SegmentLayout> layouts_;

  pb::GcSummary summary_;
  double garbage_bytes_ = 0;
  CandidateMap candidates_;  // In descending order of score.
  ConversionPool conversions_;
  TimePoint next_coding_time_;  // GC writes replicas until then.
  bool can_code_ = false;       // At the start of the last scan.
  std::deque<SegmentId> requested_ids_;
  std::set<SegmentId> active_ids_;
  std::multiset<OutputKey> running_keys_;  // One per evacuation.
  double victim_debt_ = 0;                 // The next group starts when it has fallen to 0.
  TimePoint debt_time_;
  std::set<SegmentId> failed_ids_;     // Evacuated alone, so that an unreadable or uncodable one blocks no other.
  std::set<SegmentId> oversized_ids_;  // Their survivors did not fit in a borrowed output.
  std::map<SegmentId, TimePoint> retry_times_;  // Victims that are not chosen again before a time.
  uint64_t evicted_tail_garbage_ = 0;           // The dead records in the log's tail when it was last evicted.
  TimePoint next_eviction_time_;
  TimePoint next_relocation_time_;  // Scans skip checkpoint segments until then.
  Condition work_available_;
  TaskScope scope_;
};

}  // namespace zonestore
