#include "maintenance/shared_victim_quota.h"

#include <algorithm>
#include <utility>

namespace zonestore {

bool SharedVictimQuota::has_other_references(const pb::Segment& segment) const {
  if (!context_.range.is_primary(segment)) return true;
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(segment);
  return !peers || peers->is_referenced;
}

bool SharedVictimQuota::is_new_victim(const pb::Segment& segment) const {
  return context_.range.is_primary(segment) && has_other_references(segment) &&
         !totals_.started_ids.contains(segment.segment_id());
}

double SharedVictimQuota::count_new_victims(double spare_zone_count) const {
  const auto started_count = std::ranges::count_if(
      totals_.started_ids, [&](SegmentId segment_id) { return context_.find_segment(segment_id) != nullptr; });
  // One victim per range fills about one output in each, and one more makes up for the garbage. That is within the
  // ranges' kReservedSegmentsPerRange.
  return totals_.peer_count + 2 + spare_zone_count - static_cast<double>(started_count);
}

void SharedVictimQuota::start_victim(const pb::Segment& segment) {
  if (!is_new_victim(segment)) return;
  totals_.started_ids.insert(segment.segment_id());
  next_totals_.started_ids.insert(segment.segment_id());
}

void SharedVictimQuota::add_scanned_segment(const pb::Segment& segment) {
  if (!context_.is_shared(segment)) return;
  if (totals_.started_ids.contains(segment.segment_id())) next_totals_.started_ids.insert(segment.segment_id());
  const uint32_t peer_count = shared_.get_peer_usage(segment).value_or(PeerUsage()).range_count;
  next_totals_.peer_count = std::max(next_totals_.peer_count, peer_count);
}

// A started victim that is no longer worth collecting is forgotten, because it would never be freed.
void SharedVictimQuota::finish_scan() { totals_ = std::exchange(next_totals_, {}); }

}  // namespace zonestore
