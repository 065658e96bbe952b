#include "maintenance/victim_score.h"

#include <algorithm>
#include <cmath>

namespace zonestore {
namespace {

constexpr size_t kTypicalMetadataSize = 128;
constexpr double kMaxScore = 399;
constexpr double kMinUtilization = 1.0 / 256;
// The threshold at a pressure of one half.
constexpr double kMidpointFraction = 0.005;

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
                    kMaxScore);
}

void add_reclaimable_bytes(pb::GcSummary& summary, double score, uint64_t byte_count) {
  auto& classes = *summary.mutable_reclaimable_bytes();
  const int class_index = static_cast<int>(score);
  if (class_index >= classes.size()) classes.Resize(class_index + 1, 0);
  classes[class_index] += byte_count;
}

double count_better_bytes(const pb::GcSummary& summary, double score) {
  double byte_count = 0;
  for (int class_index = static_cast<int>(score); class_index < summary.reclaimable_bytes_size(); ++class_index) {
    byte_count += static_cast<double>(summary.reclaimable_bytes(class_index)) * std::min(1.0, class_index + 1 - score);
  }
  return byte_count;
}

double get_threshold_fraction(double pressure) { return kMidpointFraction * pressure / std::max(1 - pressure, 1e-3); }

}  // namespace zonestore
