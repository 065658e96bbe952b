#include "range/chunk_moves.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr size_t kMaxRecordMoveBytes = size_t{48} * 1024;
constexpr size_t kMaxEncodedMoveSize = 64;  // Without the key.

bool drops_chunk(const pb::LogRecord& record, const LiveChunk& chunk) {
  return record.key() == chunk.key && std::ranges::any_of(record.drop_streams(), [&](const pb::StreamId& id) {
           return id.version() == chunk.id.version && (id.stream() == 0 || id.stream() == chunk.id.stream);
         });
}

}  // namespace

Result<std::optional<LiveChunk>> identify_live_chunk(ObjectIndex& index, SegmentId segment_id,
                                                     const pb::RecordHeader& record) {
  const RecordLocation location{segment_id, record.record_number(), record.payload_length()};
  if (!index.is_chunk_live(location)) return std::nullopt;
  pb::LogRecord metadata;
  if (!metadata.ParseFromString(record.metadata()) || !metadata.has_chunk()) {
    return make_error(ErrorCode::kCorruption, "record_number={} of segment={:016x} is not a chunk",
                      record.record_number(), segment_id);
  }
  return LiveChunk{.key = std::move(*metadata.mutable_key()),
                   .id = to_stream_id(metadata.chunk().id()),
                   .offset = metadata.chunk().offset(),
                   .location = location};
}

Result<std::vector<LogWrite>> plan_chunk_moves(ObjectIndex& index, std::span<const pb::LogRecord* const> pending_drops,
                                               const pb::Segment& destination, uint32_t first_record_number,
                                               std::span<const LiveChunk> chunks) {
  std::vector<LogWrite> writes(1);
  size_t record_bytes = 0;
  pb::ChunkMoves* moves = nullptr;
  for (size_t chunk_index = 0; chunk_index < chunks.size(); ++chunk_index) {
    const LiveChunk& chunk = chunks[chunk_index];
    if (!index.is_chunk_live(chunk.location) ||
        std::ranges::any_of(pending_drops, [&](const auto* record) { return drops_chunk(*record, chunk); })) {
      ZS_PROBE("gc.chunk_changed_during_copy");
      continue;
    }
    if (record_bytes >= kMaxRecordMoveBytes) {
      writes.emplace_back();
      record_bytes = 0;
      moves = nullptr;
    }
    if (moves == nullptr || to_stream_id(moves->id()) != chunk.id || moves->key() != chunk.key) {
      moves = writes.back().record.add_moves();
      moves->set_key(chunk.key);
      *moves->mutable_id() = make_stream_id(chunk.id.version, chunk.id.stream);
      record_bytes += chunk.key.size();
    }
    moves->add_offsets(chunk.offset);
    moves->add_record_numbers(first_record_number + chunk_index);
    moves->add_lengths(chunk.location.length);
    record_bytes += kMaxEncodedMoveSize;
  }
  for (LogWrite& write : writes) *write.record.add_put_segments() = destination;
  return writes;
}

}  // namespace zonestore
