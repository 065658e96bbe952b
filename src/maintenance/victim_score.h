#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "index/object_index.h"
#include "maintenance/maintenance_config.h"

namespace zonestore {

// What GC has measured about a segment that it wrote or whose summary it read.
struct SegmentLayout {
  double record_overhead_bytes = 0;    // The mean footprint of a live record, less its payload.
  std::optional<uint64_t> full_bytes;  // The sum of all footprints, if GC wrote records until one did not fit.
  double key_fraction = 0;             // The distinct keys of the live records, relative to their footprints.
};

// Returns the capacity that the live records use in each replica, if their metadata is like that of all chunks in the
// segment.
// Requires: usage.record_count > 0.
uint64_t estimate_live_footprint(const pb::Segment& segment, SegmentUsage usage);

// Returns the fraction of a new segment that the live records would fill, at most 1. It has the same scheme, and zones
// of `output_zone_capacity`, or the capacity of `segment` if that is 0.
double estimate_utilization(const pb::Segment& segment, SegmentUsage usage, const std::optional<SegmentLayout>& layout,
                            uint64_t output_zone_capacity = 0);

// A higher score is a better victim. The scale is logarithmic.
inline constexpr double kScorePerDoubling = 8;
inline constexpr double kMaxVictimScore = 399;
double compute_victim_score(VictimPolicy policy, double utilization, int64_t age_ms);

struct Victim {
  SegmentId segment_id = 0;
  double score = 0;
  double utilization = 0;  // Of this range's records.
  uint32_t record_count = 0;
  double output_ratio = 1;  // The outputs that it would fill at a utilization of 1.
};

// Bounds the memory of an evacuation, and allows eight zones of 1 GiB with chunks of 64 KiB.
inline constexpr uint64_t kMaxGroupRecordCount = 140'000;

struct GroupPlan {
  size_t victim_count = 0;
  size_t output_count = 0;
  double utilization = 0;  // The sum over the victims.
  double score = 0;        // Their mean.
};

// Plans the evacuation of the longest prefix of `victims` that fills whole outputs and has similar scores.
// Requires: `victims` is not empty, and its scores descend.
GroupPlan plan_group(std::span<const Victim> victims, size_t max_victim_count, double max_output_count,
                     uint64_t max_record_count = kMaxGroupRecordCount);

}  // namespace zonestore
