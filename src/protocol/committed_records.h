#pragma once

#include <cstdint>

#include "protocol/segment.pb.h"

// Maintains Segment.record_limit and Segment.skipped_bounds.
namespace zonestore {

// Records that the numbers from `first_record_number` to below `record_limit` have committed.
void add_committed_records(pb::Segment& segment, uint32_t first_record_number, uint32_t record_limit);
// False only for a record that has certainly not committed.
bool may_be_committed(const pb::Segment& segment, uint32_t record_number);
// Counts the records for which may_be_committed() holds.
uint32_t count_committed_records(const pb::Segment& segment);

}  // namespace zonestore
