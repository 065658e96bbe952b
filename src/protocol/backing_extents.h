#pragma once

#include <cstdint>

#include "protocol/segment.pb.h"

namespace zonestore {

using BackingExtents = google::protobuf::RepeatedPtrField<pb::BackingExtent>;

// A deferred replica has no zone. Its target_id only names the failure domain of the segment's backing replicas.
inline bool is_deferred(const pb::Replica& replica) { return replica.drive_id() == 0; }

// One copy of a record.
struct RecordCopy {
  const pb::Replica* replica = nullptr;
  uint32_t record_number = 0;
};

// Returns null if no element of `extents` covers the record.
const pb::BackingExtent* find_backing_extent(const BackingExtents& extents, uint32_t record_number);

// Returns the copy that stands for the record in `replica`: that of its backing replica if `replica` is deferred.
RecordCopy locate_copy(const BackingExtents& extents, const pb::Replica& replica, uint32_t record_number);

// False for a coded segment: no one member has a copy of every record.
inline bool can_back_survivors(const pb::Segment& victim) { return !victim.has_coding(); }

// Backs the next record of `destination` with the copy of `record_number` in `replica`, which `victim` lists.
void append_backing_record(pb::Segment& destination, const pb::Segment& victim, const pb::Replica& replica,
                           uint32_t record_number);

}  // namespace zonestore
