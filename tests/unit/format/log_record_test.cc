#include "format/log_record.h"

#include <gtest/gtest.h>

#include <random>

namespace zonestore {
namespace {

class LogRecordTest : public testing::Test {
 protected:
  // Covers 0 and every length of a varint.
  uint64_t draw_number() { return random_() % 8 == 0 ? 0 : random_() >> (random_() % 64); }
  bool draw_bool() { return random_() % 2 == 0; }
  std::string draw_bytes(size_t max_size) {
    return std::string(random_() % (max_size + 1), static_cast<char>(random_()));
  }

  void draw_object(pb::ObjectInfo& object) {
    object.set_version(draw_number());
    object.set_size(draw_number());
    object.set_modified_ms(static_cast<int64_t>(draw_number()));
    object.set_md5(draw_bytes(16));
    object.set_part_count(draw_number());
    object.set_is_appended(draw_bool());
    object.set_is_final(draw_bool());
    object.set_replaces_trip(draw_bool());
    object.set_shares_modified_second(draw_bool());
    object.set_append_stamp(draw_number());
    if (draw_bool()) return;
    object.mutable_checksum()->set_algorithm(static_cast<pb::ChecksumAlgorithm>(1 + (random_() % 5)));
    object.mutable_checksum()->set_value(draw_bytes(32));
    object.mutable_checksum()->set_is_composite(draw_bool());
  }

  pb::LogRecord draw_record() {
    pb::LogRecord record;
    record.set_epoch(draw_number());
    record.set_committed_lsn(draw_number());
    record.set_continues(draw_bool());
    record.set_key(draw_bytes(1032));
    if (draw_bool()) {
      *record.mutable_chunk()->mutable_id() = make_stream_id(draw_number(), draw_number());
      record.mutable_chunk()->set_offset(draw_number());
    }
    if (draw_bool()) draw_object(*record.mutable_update_object());
    for (uint64_t stream = random_() % 3; stream > 0; --stream) {
      pb::ChunkMoves& moves = *record.add_moves();
      moves.set_key(draw_bytes(200));
      *moves.mutable_id() = make_stream_id(draw_number(), stream);
      for (uint64_t count = 1 + (random_() % 40); count > 0; --count) {
        moves.add_offsets(draw_number());
        moves.add_record_numbers(draw_number());
        moves.add_lengths(draw_number());
      }
    }
    record.set_removed_append_stamp(draw_number());
    return record;
  }

 private:
  std::mt19937_64 random_{1};
};

TEST_F(LogRecordTest, EncodingParsesAsTheSameMessage) {
  for (int count = 0; count < 10'000; ++count) {
    const pb::LogRecord expected = draw_record();
    LogRecord record = LogRecord::extract_members(expected);
    record.get_or_create_message().set_removed_append_stamp(expected.removed_append_stamp());
    std::string metadata;
    encode_log_record(record, {expected.epoch(), expected.committed_lsn(), expected.continues()}, metadata);

    pb::LogRecord parsed;
    ASSERT_TRUE(parsed.ParseFromString(metadata));
    ASSERT_EQ(parsed.SerializeAsString(), expected.SerializeAsString());
    ASSERT_EQ(metadata.size(), expected.ByteSizeLong());
    ASSERT_EQ(record.key, expected.key());
  }
}

TEST_F(LogRecordTest, DecodesTheChunkOfAGeneratedEncoding) {
  for (int count = 0; count < 10'000; ++count) {
    const pb::LogRecord record = draw_record();
    std::optional<LiveChunk> expected;
    if (record.has_chunk()) expected = {record.key(), to_stream_id(record.chunk().id()), record.chunk().offset(), {}};
    const std::string metadata = record.SerializeAsString();
    ASSERT_EQ(decode_logged_chunk(metadata), expected);
    ASSERT_EQ(decode_logged_chunk(metadata.substr(0, metadata.size() - 1)), std::nullopt);
  }
}

}  // namespace
}  // namespace zonestore
