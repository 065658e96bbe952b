#pragma once

#include <span>
#include <vector>

#include "range/range.h"
#include "range/range_log.h"

namespace zonestore {

// Returns the chunk in `record` if the index locates it there.
Result<std::optional<LiveChunk>> identify_live_chunk(ObjectIndex& index, SegmentId segment_id,
                                                     const pb::RecordHeader& record);

// Returns at least one record. Together they move each of `chunks` that is still at its location, and that none of
// `pending_drops` will remove, to its copy in `destination`.
Result<std::vector<LogWrite>> plan_chunk_moves(ObjectIndex& index, std::span<const LogRecord* const> pending_drops,
                                               const pb::Segment& destination, uint32_t first_record_number,
                                               std::vector<LiveChunk> chunks);

}  // namespace zonestore
