#include "range/chunk_moves.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr size_t kMaxRecordMoveBytes = size_t{48} * 1024;
constexpr size_t kMaxEncodedMoveSize = 64;  // Without the key.

bool drops_chunk(const LogRecord& record, const LiveChunk& chunk) {
  return record.key == chunk.key &&
         std::ranges::any_of(record.get_message().drop_streams(), [&](const pb::StreamId& id) {
           return id.version() == chunk.id.version && (id.stream() == 0 || id.stream() == chunk.id.stream);
         });
}

}  // namespace

Result<std::optional<LiveChunk>> identify_live_chunk(ObjectIndex& index, SegmentId segment_id,
                                                     const pb::RecordHeader& record) {
  const RecordLocation location{segment_id, record.record_number(), record.payload_length()};
  if (!index.is_chunk_live(location)) return std::nullopt;
  std::optional<LiveChunk> chunk = decode_logged_chunk(record.metadata());
  if (!chunk) {
    return make_error(ErrorCode::kCorruption, "record_number={} of segment={:016x} is not a chunk",
                      record.record_number(), segment_id);
  }
  chunk->location = location;
  return chunk;
}

Result<std::vector<LogWrite>> plan_chunk_moves(ObjectIndex& index, std::span<const LogRecord* const> pending_drops,
                                               const pb::Segment& destination, uint32_t first_record_number,
                                               std::vector<LiveChunk> chunks) {
  std::vector<LogWrite> writes(1);
  size_t record_bytes = 0;
  for (size_t chunk_index = 0; chunk_index < chunks.size(); ++chunk_index) {
    LiveChunk& chunk = chunks[chunk_index];
    if (!index.is_chunk_live(chunk.location) || index.is_drop_pending(chunk.key, chunk.id) ||
        std::ranges::any_of(pending_drops, [&](const auto* record) { return drops_chunk(*record, chunk); })) {
      ZS_PROBE("gc.chunk_changed_during_copy");
      continue;
    }
    if (record_bytes >= kMaxRecordMoveBytes) {
      writes.emplace_back();
      record_bytes = 0;
    }
    std::vector<ChunkMove>& moves = writes.back().record.moves;
    if (moves.empty()) moves.reserve(std::min(chunks.size() - chunk_index, kMaxRecordMoveBytes / kMaxEncodedMoveSize));
    ChunkMove move{std::move(chunk), static_cast<uint32_t>(first_record_number + chunk_index)};
    if (moves.empty() || !is_same_stream(moves.back(), move)) record_bytes += move.chunk.key.size();
    moves.push_back(std::move(move));
    record_bytes += kMaxEncodedMoveSize;
  }
  for (LogWrite& write : writes) *write.record.get_or_create_message().add_put_segments() = destination;
  return writes;
}

}  // namespace zonestore
