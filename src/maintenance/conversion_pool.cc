#include "maintenance/conversion_pool.h"

#include "format/redundancy_scheme.h"
#include "maintenance/row_plan.h"

namespace zonestore {

void ConversionPool::add_segment(const pb::Segment& segment, SegmentUsage usage, double live_fraction,
                                 CodingPolicy policy) {
  if (RedundancyScheme(segment).is_coded() || segment.kind() == pb::SEGMENT_KIND_CHECKPOINT || usage.record_count == 0)
    return;
  if (live_fraction / static_cast<double>(usage.record_count) * kMaxCodedRecordCount < policy.parity_count) return;
  entries_[{segment.data_time_ms(), segment.segment_id()}] = {live_fraction, usage.record_count};
}

std::vector<SegmentId> ConversionPool::take_group(CodingPolicy policy,
                                                  absl::FunctionRef<bool(SegmentId)> is_available) {
  std::vector<SegmentId> segment_ids;
  Entry total;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const SegmentId segment_id = entry->first.second;
    if (!is_available(segment_id)) {
      entry = entries_.erase(entry);
      continue;
    }
    segment_ids.push_back(segment_id);
    total.live_fraction += entry->second.live_fraction;
    total.record_count += (entry++)->second.record_count;
    if (total.live_fraction < policy.data_count && total.record_count < kMaxCodedRecordCount) continue;
    entries_.erase(entries_.begin(), entry);
    return segment_ids;
  }
  return {};
}

}  // namespace zonestore
