#pragma once

#include <map>
#include <optional>
#include <vector>

#include "maintenance/conversion_pool.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/triple_counts.h"
#include "maintenance/victim_table.h"

namespace zonestore {

// Victims may form a group if they have the same key. A victim that must be evacuated alone adds its segment id.
using CandidateMap = std::map<std::pair<OutputKey, std::optional<SegmentId>>, std::vector<Victim>>;

struct Candidates {
  CandidateMap victims;  // In descending order of score. Empty unless GC is needed.
  ConversionPool conversions;
};

// Returns the key of the groups that `victim` may join.
OutputKey choose_group_key(const VictimTable& table, const TripleCounts& triples, const pb::Segment& victim);

// Scans the segment table of one range: it releases dead segments, measures the garbage and lists GC's candidates.
class VictimScanner {
 public:
  VictimScanner(const MaintenanceContext& context, const SharedSegments& shared, SegmentReleaser& releaser,
                VictimTable& table, TripleCounts& triples)
      : context_(context), shared_(shared), releaser_(releaser), table_(table), triples_(triples) {}

  Task<Candidates> find_candidates();

  // True if no range refers to the segment. Requires: this range is its primary.
  bool is_dead(const pb::Segment& segment) const;
  // These two describe the last scan.
  const pb::GcSummary& get_summary() const { return summary_; }
  double get_garbage_bytes() const { return garbage_bytes_; }

 private:
  struct ScanResult;

  void release_leased_segments(ScanResult& scan);
  void evaluate_segment(const pb::Segment& segment, ScanResult& scan);
  void add_conversion(const pb::Segment& segment, ScanResult& scan) const;
  void add_candidate(const pb::Segment& segment, double utilization, CandidateMap& candidates) const;

  const MaintenanceContext& context_;
  const SharedSegments& shared_;
  SegmentReleaser& releaser_;
  VictimTable& table_;
  TripleCounts& triples_;
  pb::GcSummary summary_;
  double garbage_bytes_ = 0;
  bool is_garbage_mostly_retained_ = false;  // Readers hold more than GC could otherwise reclaim.
  uint64_t evicted_tail_garbage_ = 0;        // The dead records in the log's tail when it was last evicted.
  TimePoint next_eviction_time_;
};

}  // namespace zonestore
