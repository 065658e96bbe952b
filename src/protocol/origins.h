#pragma once

#include <cstdint>

#include "protocol/segment.pb.h"

namespace zonestore {

using Origins = google::protobuf::RepeatedPtrField<pb::Origin>;

// A deferred replica has no zone. Its target_id only names the failure domain of the segment's origins.
inline bool is_deferred(const pb::Replica& replica) { return replica.drive_id() == 0; }

// One copy of a record.
struct RecordCopy {
  const pb::Replica* replica = nullptr;
  uint32_t record_number = 0;
};

// Returns null if no element of `origins` covers the record.
const pb::Origin* find_origin(const Origins& origins, uint32_t record_number);

// Returns the copy that stands for the record in `replica`: that of its origin if `replica` is deferred.
RecordCopy locate_copy(const Origins& origins, const pb::Replica& replica, uint32_t record_number);

// Makes the copy of `record_number` in `replica`, which `victim` lists, the origin of the next record of `destination`.
void append_origin(pb::Segment& destination, const pb::Segment& victim, const pb::Replica& replica,
                   uint32_t record_number);

}  // namespace zonestore
