#pragma once

#include <map>
#include <optional>
#include <vector>

#include "recovery/witness_rule.h"
#include "segment/segment_services.h"

namespace zonestore {

// For summaries that recovery does not need, but that may spare it a rewrite.
inline constexpr Duration kMaxOptionalSummaryWait = 3s;

// Fences the earlier owners of a range and collects the summaries of its log, for one recovery.
class LogSealer {
 public:
  explicit LogSealer(SegmentServices& services) : services_(services) {}

  // Seals every log segment of `root`, and returns the summaries once get_witness_strength() accepts each segment. The
  // wait has no timeout. A repeated call waits longer for optional summaries, which the previous result may have
  // lacked, unless their targets are down.
  Task<std::vector<SealedSegment>> seal_segments(pb::RangeRoot root);

  // Returns one replica for each drive for which a running seal_segments() waits beyond the usual time.
  std::vector<pb::Replica> list_awaited_replicas() const;

 private:
  bool expects_further_summary() const;
  Task<> seal_replica(SealedSegment* segment, int replica_index, uint64_t min_lsn);
  Task<> follow_cluster_map();
  void update_absences(SealedSegment& segment) const;

  SegmentServices& services_;
  std::optional<TimePoint> first_attempt_time_;
  TimePoint optional_deadline_;
  std::vector<SealedSegment> segments_;
  std::map<uint64_t, Absence> reported_absences_;  // By drive id: the last answer of its target.
  Condition evidence_changed_;
};

}  // namespace zonestore
