#include "format/log_record.h"

#include <algorithm>
#include <span>

#include "protocol/wire_format.h"

namespace zonestore {
namespace {

// Both count every field that the functions below may write, without keys.
constexpr size_t kMaxMemberBytes =
    (27 * kMaxWireFieldSize) + sizeof(Md5Digest) + sizeof(ChecksumValue) + sizeof(EncodedMark);
constexpr size_t kMaxMoveBytes = 11 * kMaxWireFieldSize;

void add_stream_id(WireWriter& writer, int field_number, StreamId id) {
  writer.add_nested(field_number, [&] {
    writer.add_varint(pb::StreamId::kVersionFieldNumber, id.version);
    writer.add_varint(pb::StreamId::kStreamFieldNumber, id.stream);
  });
}

void add_object_fields(WireWriter& writer, const ObjectFields& object) {
  writer.add_varint(pb::ObjectInfo::kVersionFieldNumber, object.version);
  writer.add_varint(pb::ObjectInfo::kSizeFieldNumber, object.size);
  writer.add_varint(pb::ObjectInfo::kModifiedMsFieldNumber, object.modified_ms);
  writer.add_bytes(pb::ObjectInfo::kMd5FieldNumber, object.md5.view());
  writer.add_varint(pb::ObjectInfo::kPartCountFieldNumber, object.part_count);
  writer.add_bool(pb::ObjectInfo::kIsAppendedFieldNumber, object.is_appended);
  writer.add_bool(pb::ObjectInfo::kIsFinalFieldNumber, object.is_final);
  if (object.checksum.has_algorithm()) {
    writer.add_nested(pb::ObjectInfo::kChecksumFieldNumber, [&] {
      writer.add_varint(pb::Checksum::kAlgorithmFieldNumber, object.checksum.algorithm_number);
      writer.add_bytes(pb::Checksum::kValueFieldNumber, object.checksum.value.view());
      writer.add_bool(pb::Checksum::kIsCompositeFieldNumber, object.checksum.is_composite);
    });
  }
  writer.add_bool(pb::ObjectInfo::kReplacesTripFieldNumber, object.replaces_trip);
  writer.add_fixed64(pb::ObjectInfo::kAppendStampFieldNumber, object.append_stamp);
  writer.add_bool(pb::ObjectInfo::kSharesModifiedSecondFieldNumber, object.shares_modified_second);
  writer.add_varint(pb::ObjectInfo::kSmallAppendCountFieldNumber, object.small_append_count);
}

void add_stream_moves(WireWriter& writer, std::span<const ChunkMove> moves) {
  writer.add_bytes(pb::ChunkMoves::kKeyFieldNumber, moves.front().chunk.key);
  add_stream_id(writer, pb::ChunkMoves::kIdFieldNumber, moves.front().chunk.id);
  writer.add_nested(pb::ChunkMoves::kOffsetsFieldNumber, [&] {
    for (const ChunkMove& move : moves) writer.write_varint(move.chunk.offset);
  });
  writer.add_nested(pb::ChunkMoves::kRecordNumbersFieldNumber, [&] {
    for (const ChunkMove& move : moves) writer.write_varint(move.new_record_number);
  });
  writer.add_nested(pb::ChunkMoves::kLengthsFieldNumber, [&] {
    for (const ChunkMove& move : moves) writer.write_varint(move.chunk.location.length);
  });
}

void add_effects(WireWriter& writer, const LogRecord& record) {
  if (record.chunk) {
    writer.add_nested(pb::LogRecord::kChunkFieldNumber, [&] {
      add_stream_id(writer, pb::ChunkId::kIdFieldNumber, record.chunk->id);
      writer.add_varint(pb::ChunkId::kOffsetFieldNumber, record.chunk->offset);
    });
  }
  if (record.updated_object)
    writer.add_nested(pb::LogRecord::kUpdateObjectFieldNumber,
                      [&] { add_object_fields(writer, *record.updated_object); });
  writer.add_bytes(pb::LogRecord::kMarkFieldNumber, record.mark.view());
  for (auto first = record.moves.begin(); first != record.moves.end();) {
    const auto end = std::find_if(first + 1, record.moves.end(),
                                  [&](const ChunkMove& move) { return !is_same_stream(*first, move); });
    writer.add_nested(pb::LogRecord::kMovesFieldNumber, [&] { add_stream_moves(writer, {first, end}); });
    first = end;
  }
}

bool decode_chunk_id(std::string_view message, LiveChunk& chunk) {
  return visit_wire_fields(message, [&](const WireField& field) {
    if (field.number == pb::ChunkId::kOffsetFieldNumber) chunk.offset = field.varint;
    return field.number != pb::ChunkId::kIdFieldNumber || visit_wire_fields(field.bytes, [&](const WireField& part) {
             if (part.number == pb::StreamId::kVersionFieldNumber) chunk.id.version = part.varint;
             if (part.number == pb::StreamId::kStreamFieldNumber) chunk.id.stream = part.varint;
             return true;
           });
  });
}

}  // namespace

LogRecord LogRecord::extract_members(const pb::LogRecord& stored) {
  LogRecord record{.key = stored.key(), .mark = EncodedMark(stored.mark()), .metadata_size = stored.ByteSizeLong()};
  if (stored.has_chunk()) record.chunk = {to_stream_id(stored.chunk().id()), stored.chunk().offset()};
  if (stored.has_update_object()) record.updated_object = stored.update_object();
  for (const pb::ChunkMoves& moves : stored.moves()) {
    for (int index = 0; index < moves.offsets_size(); ++index) {
      record.moves.push_back(
          {.chunk = {moves.key(), to_stream_id(moves.id()), moves.offsets(index), {.length = moves.lengths(index)}},
           .new_record_number = moves.record_numbers(index)});
    }
  }
  return record;
}

pb::LogRecord& LogRecord::get_or_create_message() {
  if (!message) message = std::make_unique<pb::LogRecord>();
  return *message;
}

void encode_log_record(LogRecord& record, const LogRecordContext& context, std::string& metadata) {
  // Concatenated messages parse as their union.
  const std::string message_bytes = record.message ? record.message->SerializeAsString() : std::string();
  size_t max_size = kMaxMemberBytes + record.key.size() + message_bytes.size();
  for (const ChunkMove& move : record.moves) max_size += kMaxMoveBytes + move.chunk.key.size();
  metadata.resize_and_overwrite(max_size, [&](char* data, size_t /*capacity*/) {
    WireWriter writer(data);
    writer.add_varint(pb::LogRecord::kCommittedLsnFieldNumber, context.committed_lsn);
    writer.add_bool(pb::LogRecord::kContinuesFieldNumber, context.continues);
    writer.add_bytes(pb::LogRecord::kKeyFieldNumber, record.key);
    record.key = {writer.get_position() - record.key.size(), record.key.size()};
    add_effects(writer, record);
    writer.write_bytes(message_bytes);
    writer.add_varint(pb::LogRecord::kEpochFieldNumber, context.epoch);
    return static_cast<size_t>(writer.get_position() - data);
  });
  record.metadata_size = metadata.size();
}

std::optional<LiveChunk> decode_logged_chunk(std::string_view metadata) {
  LiveChunk chunk;
  bool has_chunk = false;
  const bool is_valid = visit_wire_fields(metadata, [&](const WireField& field) {
    if (field.number == pb::LogRecord::kKeyFieldNumber) chunk.key = field.bytes;
    if (field.number != pb::LogRecord::kChunkFieldNumber) return true;
    has_chunk = true;
    return decode_chunk_id(field.bytes, chunk);
  });
  if (!is_valid || !has_chunk) return std::nullopt;
  return chunk;
}

}  // namespace zonestore
