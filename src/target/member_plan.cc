#include "target/member_plan.h"

#include <algorithm>

namespace zonestore {

Result<MemberPlan> MemberPlan::create(const pb::ReplicaHeader& header, const pb::CopyReplicaRequest& request) {
  MemberPlan plan;
  plan.request_ = &request;
  plan.segment_.set_segment_id(header.segment_id());
  *plan.segment_.mutable_coding() = header.coding();
  *plan.segment_.mutable_replicas() = request.sources();
  ZS_TRY(check_members(plan.segment_));
  const RedundancyScheme scheme(plan.segment_);
  const bool has_all_digests = request.member_digests_size() == scheme.get_replica_count();
  if (!has_all_digests && request.member_digests_size() != scheme.get_data_count()) {
    return make_error(ErrorCode::kInvalidArgument, "digest_count={} is neither data_count={} nor member_count={}",
                      request.member_digests_size(), scheme.get_data_count(), scheme.get_replica_count());
  }

  plan.destination_indexes_ = {header.member_index()};
  for (const pb::Replica& member : request.additional_destinations())
    plan.destination_indexes_.push_back(member.member_index());
  for (const uint32_t index : plan.destination_indexes_) {
    if (std::cmp_greater_equal(index, scheme.get_replica_count()) || plan.decoded_members_[index])
      return make_error(ErrorCode::kInvalidArgument, "destination member_index={} is repeated or too high", index);
    plan.decoded_members_.set(index);
  }
  // New parity has no digest yet. It is right if the data that it is computed from is.
  for (int index = 0; !has_all_digests && index < scheme.get_data_count(); ++index) plan.decoded_members_.set(index);
  return plan;
}

void MemberPlan::add_batch(std::span<const ZoneRecord> records, std::span<const RowRead> rows) {
  for (const ZoneRecord& record : records)
    add_to_digest(destination_indexes_.front(), record.fields.record_number, record);
  for (const RowRead& read : rows) {
    for (uint32_t index = 0; index < read.row.size(); ++index) {
      if (decoded_members_[index] && index != destination_indexes_.front())
        add_to_digest(index, read.row_index, read.get_record(index).get_zone_record());
    }
  }
}

void MemberPlan::add_to_digest(uint32_t member_index, uint32_t row_index, const ZoneRecord& record) {
  digests_.at(member_index)
      .add_record(compute_record_checksum(segment_.segment_id(), member_index, row_index,
                                          hash_record_content(record.fields, record.metadata)));
}

Result<std::vector<uint64_t>> MemberPlan::verify_digests() const {
  for (int index = 0; index < kMaxMemberCount; ++index) {
    const MemberDigest& digest = digests_.at(index);
    const bool matches = index >= request_->member_digests_size() || digest.value == request_->member_digests(index);
    if (!decoded_members_[index] || (matches && digest.record_count == get_item_count())) continue;
    return make_error(ErrorCode::kCorruption,
                      "member_index={} of segment_id={:016x} with record_count={} does not match its digest", index,
                      segment_.segment_id(), digest.record_count);
  }
  std::vector<uint64_t> digests;
  for (const uint32_t index : destination_indexes_) digests.push_back(digests_.at(index).value);
  return digests;
}

}  // namespace zonestore
