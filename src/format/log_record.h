#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/record_limits.h"
#include "protocol/key_mark.h"
#include "protocol/log.pb.h"
#include "protocol/object_fields.h"

namespace zonestore {

struct ChunkId {
  StreamId id;
  uint64_t offset = 0;
};

struct LiveChunk {
  std::string key;
  StreamId id;
  uint64_t offset = 0;
  RecordLocation location;

  auto operator<=>(const LiveChunk&) const = default;
};

struct ChunkMove {
  LiveChunk chunk;  // Its location saves a search of the index, and is not stored.
  uint32_t new_record_number = 0;
};

// The effects of a log record, from its planning to its commit. It is stored as a pb::LogRecord. The effects that occur
// once per chunk are plain members, so that they cost no message tree.
struct LogRecord {
  // Returns the members that `stored` has, without `message`. The key refers to `stored`.
  static LogRecord extract_members(const pb::LogRecord& stored);

  const pb::LogRecord& get_message() const { return message ? *message : pb::LogRecord::default_instance(); }
  pb::LogRecord& get_or_create_message();
  // Whether it creates, changes or deletes the object of `key`. `stored` has its other effects.
  bool changes_object(const pb::LogRecord& stored) const {
    return updated_object || stored.has_put_object() || stored.has_set_attributes() || stored.has_remove_object();
  }

  std::string_view key;
  std::optional<ChunkId> chunk;
  std::optional<ObjectFields> updated_object;
  EncodedMark mark;
  std::vector<ChunkMove> moves;
  std::unique_ptr<pb::LogRecord> message;  // All other effects.
  size_t metadata_size = 0;                // Of the stored record. Encoding and extraction set it.
};

// The fields of pb::LogRecord that the log itself sets.
struct LogRecordContext {
  uint64_t epoch = 0;
  uint64_t committed_lsn = 0;
  bool continues = false;
};

// Replaces `metadata` by a serialized pb::LogRecord, and makes `record.key` refer to the copy in it.
void encode_log_record(LogRecord& record, const LogRecordContext& context, std::string& metadata);

// Returns the chunk, without its location, unless `metadata` is malformed or names none.
std::optional<LiveChunk> decode_logged_chunk(std::string_view metadata);

// Whether one pb::ChunkMoves can hold both.
inline bool is_same_stream(const ChunkMove& left, const ChunkMove& right) {
  return left.chunk.id == right.chunk.id && left.chunk.key == right.chunk.key;
}

}  // namespace zonestore
