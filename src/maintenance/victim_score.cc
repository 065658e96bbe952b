#include "maintenance/victim_score.h"

#include <algorithm>
#include <cmath>

#include "format/redundancy_scheme.h"
#include "format/zone_footer.h"

namespace zonestore {
namespace {

constexpr size_t kTypicalMetadataSize = 128;
constexpr double kMinUtilization = 1.0 / 256;
// A victim joins a group if its score is at most this far below the second best: a factor of 16. The best is often
// the remainder of an earlier group.
constexpr double kGroupScoreRange = 4 * kScorePerDoubling;
constexpr double kUtilizationError = 0.03;  // Records die between a scan and the copy.

uint64_t estimate_record_footprint(const pb::Segment& segment, SegmentUsage usage, size_t metadata_size) {
  const uint64_t payload_size = usage.payload_bytes / usage.record_count;
  // Index blocks stay padded when they are relocated.
  if (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT) return get_record_footprint(0, payload_size, segment.block_size());
  return get_packed_footprint(metadata_size, payload_size, segment.block_size());
}

}  // namespace

uint64_t estimate_live_footprint(const pb::Segment& segment, SegmentUsage usage) {
  const size_t metadata_size =
      std::max<size_t>(kTypicalMetadataSize, segment.chunk_metadata_bytes() / std::max(segment.chunk_count(), 1U));
  const uint64_t footprint = usage.record_count * estimate_record_footprint(segment, usage, metadata_size);
  return std::min(footprint / RedundancyScheme(segment).get_data_count(), segment.capacity_bytes());
}

double estimate_utilization(const pb::Segment& segment, SegmentUsage usage, const std::optional<SegmentLayout>& layout,
                            uint64_t output_zone_capacity) {
  if (usage.record_count == 0) return 0;
  const auto record_count = static_cast<double>(usage.record_count);
  // The segment's mean metadata would hide garbage if the large records are the dead ones. GC measures its victims.
  const double footprint =
      layout ? (static_cast<double>(usage.payload_bytes) / record_count) + layout->record_overhead_bytes
             : static_cast<double>(estimate_record_footprint(segment, usage, kTypicalMetadataSize));
  const uint64_t capacity_bytes = output_zone_capacity == 0
                                      ? segment.capacity_bytes()
                                      : get_replica_capacity(output_zone_capacity, segment.block_size());
  const uint64_t full_bytes = layout && layout->full_bytes ? *layout->full_bytes : segment.full_bytes();
  const double max_record_count =
      full_bytes > 0 && capacity_bytes == segment.capacity_bytes()
          ? static_cast<double>(full_bytes) / footprint
          : std::floor(static_cast<double>(capacity_bytes) / footprint) * RedundancyScheme(segment).get_data_count();
  return record_count / std::max(record_count, max_record_count);
}

double compute_victim_score(VictimPolicy policy, double utilization, int64_t age_ms) {
  const double cost = std::clamp(utilization, kMinUtilization, 1 - kMinUtilization);
  const double age = policy == VictimPolicy::kGreedy ? 1 : std::max(1.0, static_cast<double>(age_ms));
  return std::clamp(kScorePerDoubling * std::log2((1 - cost) / cost * std::sqrt(age) / kMinUtilization), 0.0,
                    kMaxVictimScore);
}

GroupPlan plan_group(std::span<const Victim> victims, size_t max_victim_count, double max_output_count,
                     uint64_t max_record_count) {
  GroupPlan plan;
  GroupPlan prefix;
  uint64_t record_count = 0;
  double filled_count = 0;
  for (const Victim& victim : victims.first(std::min(victims.size(), max_victim_count))) {
    record_count += victim.record_count;
    const bool fills_output = prefix.output_count > 0;
    if (prefix.victim_count >= 2 && record_count > max_record_count) break;
    if (fills_output && (victim.score < victims[1].score - kGroupScoreRange ||
                         static_cast<double>(plan.output_count + 1) > max_output_count)) {
      break;
    }
    prefix.score += (victim.score - prefix.score) / static_cast<double>(++prefix.victim_count);
    prefix.utilization += victim.utilization;
    filled_count += victim.utilization * victim.output_ratio;
    prefix.output_count = static_cast<size_t>(filled_count * (1 - kUtilizationError));
    if (!fills_output || prefix.output_count > plan.output_count) plan = prefix;
  }
  if (plan.utilization > 0) plan.output_count = std::max<size_t>(plan.output_count, 1);
  return plan;
}

}  // namespace zonestore
