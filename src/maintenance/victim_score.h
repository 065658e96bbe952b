#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "index/object_index.h"
#include "maintenance/maintenance_config.h"
#include "protocol/controller.pb.h"

namespace zonestore {

// What GC has measured about a segment that it wrote or whose summary it read.
struct SegmentLayout {
  double record_overhead_bytes = 0;    // The mean footprint of a live record, less its payload.
  std::optional<uint64_t> full_bytes;  // The sum of all footprints, if GC wrote records until one did not fit.
  double key_fraction = 0;             // The distinct keys of the live records, relative to their footprints.
};

// Returns the mean footprint of the live records, assuming typical metadata. Requires: usage.record_count > 0.
uint64_t estimate_record_footprint(const pb::Segment& segment, SegmentUsage usage);

// Returns the fraction of a new segment that the live records would fill.
double estimate_utilization(const pb::Segment& segment, SegmentUsage usage, const std::optional<SegmentLayout>& layout);

// A higher score is a better victim. The scale is logarithmic.
inline constexpr double kScorePerDoubling = 8;
inline constexpr double kMaxVictimScore = 399;
// How far the score of an acceptable victim falls while the pressure rises by 1.
inline constexpr double kScorePerPressure = 2.5 * kScorePerDoubling;
double compute_victim_score(VictimPolicy policy, double utilization, int64_t age_ms);

// Returns the pressure, below 1, above which a victim is collected. It is lower the more the victim's score exceeds
// that of the best victims of the cluster's other ranges, so the ranges with the most garbage do the most GC.
double get_required_pressure(const pb::GcSummary& cluster, double score);

struct Victim {
  SegmentId segment_id = 0;
  double score = 0;
  double utilization = 0;
  uint32_t record_count = 0;
};

// Returns how many of the first `victims` one evacuation takes. Their survivors may fill `max_zone_count` zones,
// beginning with `free_fraction` of an open one. Requires: after the first victim, scores descend.
size_t choose_group_size(std::span<const Victim> victims, double max_zone_count, double free_fraction);

}  // namespace zonestore
