#include "protocol/target_messages.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

// Decodes the encoding of `message`, after checking that every truncation and an extension of it are rejected.
template <typename Message>
Message decode_copy(const Message& message) {
  const Buffer bytes = message.encode();
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_TRUE(has_error(Message().decode(bytes.slice(0, size)), ErrorCode::kCorruption)) << "size=" << size;
  EXPECT_FALSE(Message().decode(Buffer::copy_from(std::string(bytes.view()) + 'x')));
  Message decoded;
  EXPECT_TRUE(decoded.decode(bytes));
  EXPECT_EQ(decoded.encode().view(), bytes.view());
  return decoded;
}

TEST(TargetMessagesTest, AppendKeepsItsRecordsAndRejectsMetadataBeyondTheList) {
  AppendRecordsRequest request{.root_sequence = 9};
  request.records.add_record({.lsn = 5}, "first");
  request.records.add_record({.lsn = 6});
  const AppendRecordsRequest decoded = decode_copy(request);
  EXPECT_EQ(decoded.root_sequence, 9);
  std::string text;
  for (const auto [fields, metadata] : decoded.records) text += fmt::format("{}:{} ", fields.lsn, metadata);
  EXPECT_EQ(text, "5:first 6: ");

  Buffer bytes = request.encode();
  bytes.mutable_data()[bytes.size() - sizeof(RecordFields) + offsetof(RecordFields, metadata_length)] = 1;
  EXPECT_TRUE(has_error(AppendRecordsRequest().decode(bytes), ErrorCode::kCorruption));
}

TEST(TargetMessagesTest, SpaceResponseKeepsEveryField) {
  SpaceResponse response;
  response.space.set_free_zone_count(1);
  response.space.set_total_zone_count(2);
  response.space.set_write_latency_ms(3);
  response.space.add_slow_drive_ids(4);
  response.space.set_slow_free_zone_count(5);
  response.space.set_full_drive_mask(6);
  EXPECT_EQ(decode_copy(response).space.SerializeAsString(), response.space.SerializeAsString());
  response.unix_time_ms = 7;
  SpaceResponse decoded;
  ASSERT_TRUE(decoded.decode(response.encode()));
  EXPECT_EQ(decoded.unix_time_ms, 7);
}

TEST(TargetMessagesTest, ReadMergesOnlyConsecutiveRecords) {
  ReadExtentsRequest request{.includes_metadata = true};
  for (const uint32_t record_number : {3, 4, 6}) request.add_record({}, record_number);
  const ReadExtentsRequest decoded = decode_copy(request);
  ASSERT_EQ(decoded.extents.size(), 2);
  EXPECT_EQ(decoded.extents[0].record_count, 2);
  EXPECT_TRUE(decoded.includes_metadata && !decoded.is_background);
}

TEST(TargetMessagesTest, ReadResponseNeedsOneRecordPerPresence) {
  ReadExtentsResponse response{.presences = {Presence::kAbsent}};
  EXPECT_FALSE(ReadExtentsResponse().decode(response.encode()));
  response.records.add_record({});
  EXPECT_EQ(decode_copy(response).presences, response.presences);
}

TEST(TargetMessagesTest, CopyRejectsOverflowingRecordNumbers) {
  CopyRecordsRequest request;
  request.records.push_back({request.add_source(std::vector<pb::Replica>(3)), 7});
  EXPECT_EQ(decode_copy(request).records.at(0).source.replica_count, 3);
  request.first_record_number = UINT32_MAX;
  EXPECT_TRUE(has_error(CopyRecordsRequest().decode(request.encode()), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace zonestore
