#include "maintenance/conversion_pool.h"

#include "maintenance/row_plan.h"

namespace zonestore {

void ConversionPool::add_segment(const Entry& entry, CodingPolicy policy) {
  if (entry.record_count == 0 ||
      entry.zone_count / static_cast<double>(entry.record_count) * kMaxCodedRecordCount < policy.parity_count) {
    return;
  }
  classes_[entry.age_class][{entry.data_time_ms, entry.segment_id}] = entry;
}

std::vector<SegmentId> ConversionPool::find_group(CodingPolicy policy, SizeFunction get_zone_count) {
  std::vector<SegmentId> oldest_ids;
  int64_t oldest_time_ms = INT64_MAX;
  for (auto& [age_class, entries] : classes_) {
    std::vector<SegmentId> segment_ids = find_oldest_segments(entries, policy, get_zone_count);
    if (segment_ids.empty() || entries.begin()->second.data_time_ms > oldest_time_ms) continue;
    oldest_ids = std::move(segment_ids);
    oldest_time_ms = entries.begin()->second.data_time_ms;
  }
  return oldest_ids;
}

std::vector<SegmentId> ConversionPool::find_oldest_segments(Entries& entries, CodingPolicy policy,
                                                            SizeFunction get_zone_count) {
  std::vector<SegmentId> segment_ids;
  Entry total;
  for (auto position = entries.begin(); position != entries.end();) {
    Entry& entry = position->second;
    entry.zone_count = get_zone_count(entry.segment_id);
    if (entry.zone_count == 0) {
      position = entries.erase(position);
      continue;
    }
    segment_ids.push_back(entry.segment_id);
    total.zone_count += entry.zone_count;
    total.record_count += entry.record_count;
    if (total.zone_count >= policy.data_count || total.record_count >= kMaxCodedRecordCount) return segment_ids;
    ++position;
  }
  return {};
}

uint64_t ConversionPool::count_freed_zones(CodingPolicy policy) const {
  uint64_t output_count = 0;
  for (const auto& [age_class, entries] : classes_) {
    double zone_count = 0;
    for (const auto& [position, entry] : entries) zone_count += entry.zone_count;
    output_count += static_cast<uint64_t>(zone_count / policy.data_count);
  }
  return output_count * ((kReplicaCount * policy.data_count) - policy.get_member_count());
}

}  // namespace zonestore
