#pragma once

#include <cstdint>
#include <optional>

#include "index/object_index.h"
#include "maintenance/maintenance_config.h"
#include "protocol/controller.pb.h"

namespace zonestore {

// What GC has measured about a segment that it wrote or whose summary it read.
struct SegmentLayout {
  double record_overhead_bytes = 0;    // The mean footprint of a live record, less its payload.
  std::optional<uint64_t> full_bytes;  // The sum of all footprints, if GC wrote records until one did not fit.
};

// Returns the mean footprint of the live records, assuming typical metadata. Requires: usage.record_count > 0.
uint64_t estimate_record_footprint(const pb::Segment& segment, SegmentUsage usage);

// Returns the fraction of a new segment that the live records would fill.
double estimate_utilization(const pb::Segment& segment, SegmentUsage usage, const std::optional<SegmentLayout>& layout);

// A higher score is a better victim. The scale is logarithmic, and the integer part is the class in pb::GcSummary.
inline constexpr double kScorePerDoubling = 8;
double compute_victim_score(VictimPolicy policy, double utilization, int64_t age_ms);

void add_reclaimable_bytes(pb::GcSummary& summary, double score, uint64_t byte_count);
// Returns the space that victims with a higher score would free.
double count_better_bytes(const pb::GcSummary& summary, double score);

// The cluster-wide threshold. At `pressure` in [0, 1], a victim is collected only if all better victims together would
// free less than the returned fraction of the capacity.
double get_threshold_fraction(double pressure);

}  // namespace zonestore
