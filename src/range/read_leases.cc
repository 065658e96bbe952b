#include "range/read_leases.h"

#include <numeric>
#include <utility>

#include "range/object_queries.h"

namespace zonestore {

bool is_single_batch(const pb::ChunkPage& page, uint64_t end_offset) {
  const uint64_t page_bytes = std::accumulate(page.lengths().begin(), page.lengths().end(), uint64_t{0});
  return page_bytes <= kSingleBatchBytes && page.first_offset() + page_bytes >= end_offset;
}

bool needs_read_lease(const pb::ReadOperation& read, const pb::RangeResponse& response) {
  return response.has_object() && !response.chunks().lengths().empty() &&
         !is_single_batch(response.chunks(), clamp_read_range(read, response.object().size()).second);
}

void ReadLeases::record_read(const pb::ReadOperation& read, const pb::RangeResponse& response, TimePoint now) {
  remove_expired_leases(now);
  const bool needs_lease = needs_read_lease(read, response);
  const uint64_t version = needs_lease ? response.object().version() : read.version();
  auto entry = leases_by_version_.find(version);
  if (entry == leases_by_version_.end()) {
    if (!needs_lease && read.leased_segment_ids().empty()) return;
    entry = leases_by_version_.emplace(version, leases_.insert(leases_.end(), Lease{.version = version})).first;
  }
  leases_.splice(leases_.end(), leases_, entry->second);
  Lease& lease = leases_.back();
  lease.expiry_time = now + kReadLeaseDuration;
  const auto add_segment = [&](SegmentId segment_id) {
    if (!lease.segment_ids.insert(segment_id).second) return;
    ++lease_counts_[segment_id];
    if (lease.has_ended_version) ++ended_lease_counts_[segment_id];
  };
  lease.is_renewed |= !read.leased_segment_ids().empty() || !response.has_object();
  // It may have ended at an earlier owner.
  if (!response.has_object() && !response.has_chunks()) end_version(version);
  for (const SegmentId segment_id : read.leased_segment_ids()) add_segment(segment_id);
  for (const pb::Segment& segment : response.chunks().segments()) add_segment(segment.segment_id());
}

void ReadLeases::end_version(uint64_t version) {
  const auto entry = leases_by_version_.find(version);
  if (entry == leases_by_version_.end() || !entry->second->is_renewed) return;
  if (std::exchange(entry->second->has_ended_version, true)) return;
  for (const SegmentId segment_id : entry->second->segment_ids) ++ended_lease_counts_[segment_id];
}

bool ReadLeases::is_leased(SegmentId segment_id, TimePoint now) {
  remove_expired_leases(now);
  return now < grace_end_time_ || lease_counts_.contains(segment_id);
}

bool ReadLeases::has_reader_of_ended_version(SegmentId segment_id, TimePoint now) {
  remove_expired_leases(now);
  return ended_lease_counts_.contains(segment_id);
}

void ReadLeases::remove_expired_leases(TimePoint now) {
  for (; !leases_.empty() && leases_.front().expiry_time <= now; leases_.pop_front()) {
    for (const SegmentId segment_id : leases_.front().segment_ids) {
      if (--lease_counts_[segment_id] == 0) lease_counts_.erase(segment_id);
      if (leases_.front().has_ended_version && --ended_lease_counts_[segment_id] == 0)
        ended_lease_counts_.erase(segment_id);
    }
    leases_by_version_.erase(leases_.front().version);
  }
}

}  // namespace zonestore
