#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/container/small_vector.hpp>
#include <concepts>
#include <optional>

#include "base/result.h"
#include "format/record_limits.h"
#include "protocol/coding_policy.h"
#include "protocol/segment.pb.h"

namespace zonestore {

// The limit for data_count + parity_count.
inline constexpr int kMaxMemberCount = 16;
// With fewer, a coded segment would survive fewer failures than three replicas do.
inline constexpr int kMinParityCount = kReplicaCount - 1;

// Requires 2 <= parity_count <= data_count, at most kMaxMemberCount members, and 1 or more rows whose record numbers
// fit in 32 bits. Errors: kInvalidArgument.
Result<void> check_coding(const pb::Coding& coding);

inline double get_zones_per_data_zone(CodingPolicy policy) {
  return policy.is_off() ? kReplicaCount : static_cast<double>(policy.get_member_count()) / policy.data_count;
}

// Where a replica has a record, or can get it.
struct RecordSource {
  const pb::Replica* replica = nullptr;
  uint32_t record_number = 0;   // In that replica. For a member of a coded segment, it is the row.
  bool needs_decoding = false;  // The replica is a parity member, whose target must reconstruct the record.
};

using TargetIds = absl::InlinedVector<uint32_t, kMaxMemberCount>;

// What the replicas of a segment are worth. A replicated segment has three equal ones. Those of a coded segment, its
// members, all differ, and any data_count of them yield every record.
//
// The unit for both is the copy: a segment with n copies is still readable after the loss of n - 1 replicas. So a
// threshold such as "the last copy" means the same for every segment. Outside the log, code must not count replicas
// itself, or assume that a replica has the segment's record numbers.
class RedundancyScheme {
 public:
  // Counts the copies in a set of replicas.
  class CopyCounter {
   public:
    explicit CopyCounter(const RedundancyScheme& scheme)
        : is_coded_(scheme.is_coded()), data_count_(scheme.get_data_count()), width_(scheme.get_replica_count()) {}

    // A member counts once, even if a repair has left two replicas of it.
    void add_replica(uint32_t member_index);
    // Never negative.
    int get_copy_count() const;

   private:
    bool is_coded_;
    int data_count_;
    int width_;
    int distinct_count_ = 0;
    uint32_t member_mask_ = 0;
  };

  // Three replicas.
  RedundancyScheme() = default;
  // `segment` must outlive the scheme, and the sources that it returns.
  explicit RedundancyScheme(const pb::Segment& segment) : segment_(&segment) {}

  bool is_coded() const { return segment_->coding().data_count() > 0; }
  // The replicas that one copy needs. It is also the segment's capacity for records, in units of capacity_bytes.
  int get_data_count() const { return is_coded() ? static_cast<int>(segment_->coding().data_count()) : 1; }
  int get_full_copy_count() const {
    return is_coded() ? static_cast<int>(segment_->coding().parity_count()) + 1 : kReplicaCount;
  }
  // Of a complete segment. Each takes one zone, in its own failure domain.
  int get_replica_count() const { return get_data_count() + get_full_copy_count() - 1; }
  CodingPolicy get_code() const { return {segment_->coding().data_count(), segment_->coding().parity_count()}; }

  // A replica that ends below this record number is short. It is 0 if no record has committed.
  uint32_t get_replica_record_limit() const;
  // How many of the records below that limit a complete replica has. See count_committed_records().
  uint32_t count_replica_records() const;

  // Counts the copies in those listed replicas for which `is_intact` holds.
  template <std::predicate<const pb::Replica&> Predicate>
  int count_copies(Predicate is_intact) const {
    CopyCounter counter(*this);
    for (const pb::Replica& replica : segment_->replicas()) {
      if (is_intact(replica)) counter.add_replica(replica.member_index());
    }
    return counter.get_copy_count();
  }

  // Returns how the listed `replica` supplies a record of the segment. A deferred replica is replaced by its backing
  // replica. Returns nothing for a data member other than the record's own.
  std::optional<RecordSource> find_source(const pb::Replica& replica, uint32_t record_number) const;
  // One source for each copy, those that need no decoding first.
  boost::container::small_vector<RecordSource, kReplicaCount> list_sources(uint32_t record_number) const;

  // In ascending order. A replacement for the replica at `omitted_index` must avoid the failure domains of the result.
  TargetIds list_target_ids(std::optional<int> omitted_index = std::nullopt) const;

 private:
  const pb::Segment* segment_ = &pb::Segment::default_instance();
};

// Copies what a reader needs to find the records of `segment`, other than its backing extents.
void copy_read_fields(const pb::Segment& segment, pb::Segment& destination);

}  // namespace zonestore
