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

Result<std::optional<LiveChunk>> identify_live_chunk(CommittedState& state, SegmentId segment_id,
                                                     const pb::RecordHeader& record) {
  const RecordLocation location{segment_id, record.record_number(), record.payload_length()};
  if (!state.get_index().is_chunk_live(location) && !state.get_retained_chunks().contains(location))
    return std::nullopt;
  std::optional<LiveChunk> chunk = decode_logged_chunk(record.metadata());
  if (!chunk) {
    return make_error(ErrorCode::kCorruption, "record_number={} of segment={:016x} is not a chunk",
                      record.record_number(), segment_id);
  }
  chunk->location = location;
  return chunk;
}

Result<std::vector<LogWrite>> plan_chunk_moves(ObjectIndex& index, std::span<const LogRecord* const> pending_drops,
                                               const pb::Segment& destination, std::vector<ChunkMove> moves) {
  std::vector<LogWrite> writes(1);
  size_t record_bytes = 0;
  for (size_t move_index = 0; move_index < moves.size(); ++move_index) {
    ChunkMove& move = moves[move_index];
    const LiveChunk& chunk = move.chunk;
    if (!index.is_chunk_live(chunk.location) || index.is_drop_pending(chunk.key, chunk.id) ||
        std::ranges::any_of(pending_drops, [&](const auto* record) { return drops_chunk(*record, chunk); })) {
      ZS_PROBE("gc.chunk_changed_during_copy");
      continue;
    }
    if (record_bytes >= kMaxRecordMoveBytes) {
      writes.emplace_back();
      record_bytes = 0;
    }
    std::vector<ChunkMove>& logged = writes.back().record.moves;
    if (logged.empty()) logged.reserve(std::min(moves.size() - move_index, kMaxRecordMoveBytes / kMaxEncodedMoveSize));
    if (logged.empty() || !is_same_stream(logged.back(), move)) record_bytes += chunk.key.size();
    logged.push_back(std::move(move));
    record_bytes += kMaxEncodedMoveSize;
  }
  for (LogWrite& write : writes) *write.record.get_or_create_message().add_put_segments() = destination;
  return writes;
}

Result<LogWrite> plan_staged_copies(CommittedState& state, const pb::Segment& destination, uint64_t bucket_generation,
                                    const std::vector<ChunkMove>& moves) {
  const LiveChunk& first = moves.front().chunk;
  if (state.is_bucket_closed(get_bucket_id(first.key), bucket_generation))
    return make_error(ErrorCode::kBucketClosed, "generation={} of the bucket is closed", bucket_generation);
  ZS_ASSIGN(const std::optional<pb::UploadInfo> upload, state.get_index().find_upload(first.key, first.id));
  if (!upload || upload->kind() != pb::UPLOAD_KIND_BODY) {
    ZS_PROBE("copy.staged_body_missing");
    return make_error(ErrorCode::kObjectChanged, "the staged body was removed or committed during the copy");
  }
  LogWrite write;
  write.record.moves = moves;
  *write.record.get_or_create_message().add_put_segments() = destination;
  return write;
}

}  // namespace zonestore
