#include "format/redundancy_scheme.h"

#include <algorithm>
#include <utility>

#include "protocol/backing_extents.h"
#include "protocol/committed_records.h"

namespace zonestore {

Result<void> check_coding(const pb::Coding& coding) {
  const uint64_t data_count = coding.data_count();
  if (coding.parity_count() >= kMinParityCount && coding.parity_count() <= data_count &&
      data_count + coding.parity_count() <= kMaxMemberCount && coding.row_count() > 0 &&
      data_count * coding.row_count() <= UINT32_MAX) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid coding with data_count={}, parity_count={} and row_count={}: it needs {} <= parity_count "
                    "<= data_count, at most {} members, and from 1 row to {} records",
                    data_count, coding.parity_count(), coding.row_count(), kMinParityCount, kMaxMemberCount,
                    UINT32_MAX);
}

void RedundancyScheme::CopyCounter::add_replica(uint32_t member_index) {
  if (is_coded_) {
    if (std::cmp_greater_equal(member_index, std::min(width_, kMaxMemberCount))) return;
    if ((member_mask_ & (1U << member_index)) != 0) return;
    member_mask_ |= 1U << member_index;
  }
  ++distinct_count_;
}

int RedundancyScheme::CopyCounter::get_copy_count() const { return std::max(0, distinct_count_ - data_count_ + 1); }

uint32_t RedundancyScheme::get_replica_record_limit() const {
  return is_coded() && segment_->record_limit() > 0 ? segment_->coding().row_count() : segment_->record_limit();
}

uint32_t RedundancyScheme::count_replica_records() const {
  return is_coded() ? get_replica_record_limit() : count_committed_records(*segment_);
}

std::optional<RecordSource> RedundancyScheme::find_source(const pb::Replica& replica, uint32_t record_number) const {
  if (!is_coded()) {
    const RecordCopy copy = locate_copy(segment_->backing_extents(), replica, record_number);
    return RecordSource{copy.replica, copy.record_number};
  }
  const pb::Coding& coding = segment_->coding();
  if (record_number >= uint64_t{coding.data_count()} * coding.row_count()) return std::nullopt;
  const bool is_parity = replica.member_index() >= coding.data_count();
  if (!is_parity && replica.member_index() != record_number / coding.row_count()) return std::nullopt;
  return RecordSource{&replica, record_number % coding.row_count(), is_parity};
}

boost::container::small_vector<RecordSource, kReplicaCount> RedundancyScheme::list_sources(
    uint32_t record_number) const {
  boost::container::small_vector<RecordSource, kReplicaCount> sources;
  for (const bool needs_decoding : {false, true}) {
    for (const pb::Replica& replica : segment_->replicas()) {
      const std::optional<RecordSource> source = find_source(replica, record_number);
      if (source && source->needs_decoding == needs_decoding) sources.push_back(*source);
    }
  }
  return sources;
}

TargetIds RedundancyScheme::list_target_ids(std::optional<int> omitted_index) const {
  TargetIds target_ids;
  for (int index = 0; index < segment_->replicas_size(); ++index) {
    if (index != omitted_index) target_ids.push_back(segment_->replicas(index).target_id());
  }
  std::ranges::sort(target_ids);
  return target_ids;
}

void copy_read_fields(const pb::Segment& segment, pb::Segment& destination) {
  destination.set_segment_id(segment.segment_id());
  *destination.mutable_replicas() = segment.replicas();
  if (segment.has_coding()) *destination.mutable_coding() = segment.coding();
}

}  // namespace zonestore
