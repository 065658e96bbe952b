#pragma once

#include <algorithm>
#include <cstdlib>

#include "protocol/segment.pb.h"

namespace zonestore {

inline pb::Coding make_coding(uint32_t data_count, uint32_t parity_count, uint32_t row_count) {
  pb::Coding coding;
  coding.set_data_count(data_count);
  coding.set_parity_count(parity_count);
  coding.set_row_count(row_count);
  return coding;
}

// Returns a complete segment with id 1. Member i has i + 1 as its target id, drive id and replica id. The members are
// listed in descending order, so that code fails if it takes a position in the list for a member index.
inline pb::Segment make_coded_segment(uint32_t data_count, uint32_t parity_count, uint32_t row_count) {
  pb::Segment segment;
  segment.set_segment_id(1);
  segment.set_kind(pb::SEGMENT_KIND_SURVIVOR);
  *segment.mutable_coding() = make_coding(data_count, parity_count, row_count);
  segment.set_record_limit(data_count * row_count);
  for (uint32_t id = data_count + parity_count; id > 0; --id) {
    pb::Replica& member = *segment.add_replicas();
    member.set_replica_id(id);
    member.set_target_id(id);
    member.set_drive_id(id);
    member.set_member_index(id - 1);
  }
  return segment;
}

inline pb::Replica& get_member(pb::Segment& segment, uint32_t member_index) {
  const auto member = std::ranges::find(*segment.mutable_replicas(), member_index, &pb::Replica::member_index);
  if (member == segment.mutable_replicas()->end()) std::abort();
  return *member;
}

}  // namespace zonestore
