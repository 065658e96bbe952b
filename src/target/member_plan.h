#pragma once

#include <array>
#include <span>
#include <vector>

#include "target/row_decoder.h"

namespace zonestore {

// What a CopyReplica writes to members of a coded segment: every row. It serves the repair of a member, and the parity
// of a new segment.
class MemberPlan {
 public:
  // `header` is that of the request's destination. `request` must outlive the plan. Errors: kInvalidArgument.
  static Result<MemberPlan> create(const pb::ReplicaHeader& header, const pb::CopyReplicaRequest& request);

  size_t get_item_count() const { return segment_.coding().row_count(); }
  CodedRecord get_record(uint32_t row_index) const {
    return {&segment_, row_index, destination_indexes_.front(), decoded_members_};
  }
  // Adds a batch to the digests. `records` are the local destination's.
  void add_batch(std::span<const ZoneRecord> records, std::span<const RowRead> rows);
  // Returns the digests of the destinations, if every row has been written, and either they or the data members that
  // they were computed from match the request's. Errors: kCorruption.
  Result<std::vector<uint64_t>> verify_digests() const;

 private:
  void add_to_digest(uint32_t member_index, uint32_t row_index, const ZoneRecord& record);

  const pb::CopyReplicaRequest* request_ = nullptr;
  pb::Segment segment_;                        // With the request's sources.
  std::vector<uint32_t> destination_indexes_;  // The member indexes, that of the local destination first.
  MemberSet decoded_members_;
  std::array<MemberDigest, kMaxMemberCount> digests_;
};

}  // namespace zonestore
