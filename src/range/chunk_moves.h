#pragma once

#include <span>
#include <vector>

#include "range/range.h"
#include "range/range_log.h"

namespace zonestore {

// Returns the chunk in `record` if the index locates it there, or if it is retained.
Result<std::optional<LiveChunk>> identify_live_chunk(CommittedState& state, SegmentId segment_id,
                                                     const pb::RecordHeader& record);

// Returns at least one record. Together they make each of `moves` to `destination` whose chunk is still at its
// location, and will not be removed by one of `pending_drops`.
Result<std::vector<LogWrite>> plan_chunk_moves(ObjectIndex& index, std::span<const LogRecord* const> pending_drops,
                                               const pb::Segment& destination, std::vector<ChunkMove> moves);

// Returns the record that adds `moves` to their staged body, from `destination`. It is a lookup in the sense of
// CommittedState::read_index(). Requires: the caller holds the key's lock. Errors: kBucketClosed, kObjectChanged.
Result<LogWrite> plan_staged_copies(CommittedState& state, const pb::Segment& destination, uint64_t bucket_generation,
                                    const std::vector<ChunkMove>& moves);

}  // namespace zonestore
