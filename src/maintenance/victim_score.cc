#include "maintenance/victim_score.h"

#include <algorithm>
#include <cmath>

namespace zonestore {
namespace {

constexpr size_t kTypicalMetadataSize = 128;
constexpr double kMinUtilization = 1.0 / 256;
// For a victim with the cluster's mean score, and for any victim.
constexpr double kTypicalPressure = 0.35;
constexpr double kMaxRequiredPressure = 0.9;
// A victim joins a group if its score is at most this far below that of the group's leader: a factor of three.
constexpr double kGroupScoreRange = 1.6 * kScorePerDoubling;
// A group prefers to end near the end of a survivor segment: leaving one empty costs as much as this many victims gain.
constexpr double kOpenSpacePenalty = 6;
constexpr double kUtilizationError = 0.04;
// Bounds the memory of an evacuation, and allows eight zones of 1 GiB with chunks of 64 KiB.
constexpr uint64_t kMaxGroupRecordCount = 140'000;

}  // namespace

uint64_t estimate_record_footprint(const pb::Segment& segment, SegmentUsage usage) {
  const uint64_t payload_size = usage.payload_bytes / usage.record_count;
  // Index blocks stay padded when they are relocated.
  if (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT) return get_record_footprint(0, payload_size, segment.block_size());
  return get_packed_footprint(kTypicalMetadataSize, payload_size, segment.block_size());
}

double estimate_utilization(const pb::Segment& segment, SegmentUsage usage,
                            const std::optional<SegmentLayout>& layout) {
  if (usage.record_count == 0) return 0;
  const auto record_count = static_cast<double>(usage.record_count);
  const double footprint =
      layout ? (static_cast<double>(usage.payload_bytes) / record_count) + layout->record_overhead_bytes
             : static_cast<double>(estimate_record_footprint(segment, usage));
  const double max_record_count = layout && layout->full_bytes
                                      ? static_cast<double>(*layout->full_bytes) / footprint
                                      : std::floor(static_cast<double>(segment.capacity_bytes()) / footprint);
  return record_count / std::max(record_count, max_record_count);
}

double compute_victim_score(VictimPolicy policy, double utilization, int64_t age_ms) {
  const double cost = std::clamp(utilization, kMinUtilization, 1 - kMinUtilization);
  const double age = policy == VictimPolicy::kGreedy ? 1 : std::max(1.0, static_cast<double>(age_ms));
  return std::clamp(kScorePerDoubling * std::log2((1 - cost) / cost * std::sqrt(age) / kMinUtilization), 0.0,
                    kMaxVictimScore);
}

double get_required_pressure(const pb::GcSummary& cluster, double score) {
  if (cluster.segment_count() == 0) return kTypicalPressure;
  const double mean_score = cluster.weighted_score() / static_cast<double>(cluster.segment_count());
  return std::min(kTypicalPressure + ((mean_score - score) / kScorePerPressure), kMaxRequiredPressure);
}

size_t choose_group_size(std::span<const Victim> victims, double max_zone_count, double free_fraction) {
  double zone_count = 0;
  uint64_t record_count = 0;
  std::pair<double, size_t> best{-kOpenSpacePenalty, 1};  // A rating, and its victim count.
  for (size_t count = 1; count <= victims.size(); ++count) {
    const Victim& victim = victims[count - 1];
    zone_count += victim.utilization;
    record_count += victim.record_count;
    if (count > 1 && (victim.score < victims.front().score - kGroupScoreRange || zone_count > max_zone_count ||
                      record_count > kMaxGroupRecordCount)) {
      break;
    }
    const double end_position = zone_count + kUtilizationError - free_fraction;
    const double rating = static_cast<double>(count) - (kOpenSpacePenalty * (std::ceil(end_position) - end_position));
    best = std::max(best, {rating, count});
  }
  return best.second;
}

}  // namespace zonestore
