#pragma once

#include <list>
#include <map>
#include <set>

#include "protocol/range.pb.h"
#include "range/segment_table.h"
#include "runtime/runtime.h"

namespace zonestore {

// A reader fetches up to this much at once, before it returns the first byte.
inline constexpr uint64_t kSingleBatchBytes = uint64_t{256} << 10;
// Most reads end before this, and do not tell the owner. So only a renewal shows that a lease has a running reader.
inline constexpr Duration kFirstReadLeaseRenewalDelay = 200ms;
inline constexpr Duration kReadLeaseRenewalInterval = 2s;
inline constexpr Duration kReadLeaseDuration = 10s;

// Whether one batch reads all of `page`, and that reaches `end_offset`. Such a read needs no lease.
bool is_single_batch(const pb::ChunkPage& page, uint64_t end_offset);
// Whether `response` lists chunks of a live object, and more than one batch reads them.
bool needs_read_lease(const pb::ReadOperation& read, const pb::RangeResponse& response);

// The segments whose locations running readers have, by object version. It is a hint that delays the release of dead
// segments, and exists only in memory. Without it, a read of a deleted version fails, but never returns other bytes.
class ReadLeases {
 public:
  // Adds the segments of `read` and `response` to their version's lease. Any `read` that names a version renews that
  // version's lease, even if it has failed and `response` is empty.
  void record_read(const pb::ReadOperation& read, const pb::RangeResponse& response, TimePoint now);
  // A new owner counts every segment as leased until the previous owner's readers have had time to renew.
  void start_grace_period(TimePoint now) { grace_end_time_ = now + kReadLeaseDuration; }
  // The version has ended without RetainedChunks, so its readers cannot follow the moves of GC. Has no effect on a
  // lease that no reader has renewed.
  void end_version(uint64_t version);
  bool is_leased(SegmentId segment_id, TimePoint now);
  bool has_reader_of_ended_version(SegmentId segment_id, TimePoint now);

 private:
  struct Lease {
    uint64_t version = 0;
    TimePoint expiry_time;
    bool is_renewed = false;
    bool has_ended_version = false;
    std::set<SegmentId> segment_ids;
  };

  void remove_expired_leases(TimePoint now);

  TimePoint grace_end_time_;
  std::list<Lease> leases_;  // By ascending expiry_time.
  std::map<uint64_t, std::list<Lease>::iterator> leases_by_version_;
  std::map<SegmentId, size_t> lease_counts_;
  std::map<SegmentId, size_t> ended_lease_counts_;  // Of the leases with has_ended_version.
};

}  // namespace zonestore
