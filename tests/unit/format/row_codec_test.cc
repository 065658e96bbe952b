#include "format/row_codec.h"

#include <gmock/gmock.h>

#include <random>

#include "support/coded_rows.h"
#include "support/coded_segment.h"
#include "support/reference_code.h"

namespace zonestore {
namespace {

constexpr SegmentId kSegmentId = 0x1234;
constexpr uint32_t kRowIndex = 7;

MemberSet make_first_members(size_t count) { return {(uint64_t{1} << count) - 1}; }

Row keep_members(Row row, MemberSet members) {
  for (size_t index = 0; index < row.size(); ++index) {
    if (!members[index]) row[index].reset();
  }
  return row;
}

Buffer flip_bit(const Buffer& bytes, size_t offset) {
  std::string changed(bytes.view());
  changed.at(offset) ^= 1;
  return Buffer::copy_from(changed);
}

// A complete row, whose lengths are on both sides of those at which ISA-L changes its algorithm.
Row make_row(const pb::Coding& coding, uint32_t row_index = kRowIndex, SegmentId segment_id = kSegmentId) {
  constexpr std::array<size_t, 7> kPayloadSizes{200, 129, 64, 199, 70, 130, 95};
  Row row;
  for (uint32_t index = 0; index < coding.data_count(); ++index) {
    row.emplace_back(make_data_record(row_index, 5 * index, kPayloadSizes.at(index % kPayloadSizes.size()),
                                      (100 * row_index) + index));
  }
  const MemberSet all = make_first_members(coding.data_count() + coding.parity_count());
  EXPECT_TRUE(RowCodec(segment_id, coding).complete_row(row_index, row, all));
  return row;
}

// Each set of data_count members stands for all erasure patterns that leave it as the lowest members.
TEST(RowCodecTest, EveryCodeRestoresEveryMemberFromEverySetOfDataCountMembers) {
  size_t pattern_count = 0;
  for (uint32_t data_count = kMinParityCount; data_count + kMinParityCount <= kMaxMemberCount; ++data_count) {
    // A code with fewer parity members is a part of this one.
    const uint32_t parity_count = std::min(data_count, kMaxMemberCount - data_count);
    const pb::Coding coding = make_coding(data_count, parity_count, 100);
    const MemberSet all = make_first_members(data_count + parity_count);
    const Row expected = make_row(coding);
    RowCodec codec(kSegmentId, coding);
    for (uint64_t mask = 0; mask <= all.to_ulong(); ++mask) {
      if (MemberSet(mask).count() != data_count) continue;
      Row row = keep_members(expected, mask);
      ASSERT_TRUE(codec.complete_row(kRowIndex, row, all) && row == expected) << data_count << " " << MemberSet(mask);
      ++pattern_count;
    }
  }
  EXPECT_EQ(pattern_count, 43'890);
}

class RowCodecPatternTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};

TEST_P(RowCodecPatternTest, RestoresOneMemberAfterAnyErasuresUpToParityCount) {
  const auto [data_count, parity_count] = GetParam();
  const pb::Coding coding = make_coding(data_count, parity_count, 100);
  const Row expected = make_row(coding);
  RowCodec codec(kSegmentId, coding);
  for (uint64_t mask = 0; mask < (uint64_t{1} << expected.size()); ++mask) {
    for (size_t index = 0; index < expected.size(); ++index) {
      if (MemberSet(mask)[index]) continue;
      Row row = keep_members(expected, mask);
      const Result<void> completed = codec.complete_row(kRowIndex, row, MemberSet().set(index));
      ASSERT_EQ(completed.has_value(), MemberSet(mask).count() >= data_count) << MemberSet(mask);
      ASSERT_TRUE(row[index] == (completed ? expected[index] : std::nullopt)) << MemberSet(mask) << " " << index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Codes, RowCodecPatternTest,
                         testing::Values(std::pair(2, 2), std::pair(3, 3), std::pair(4, 2), std::pair(8, 2),
                                         std::pair(9, 3), std::pair(10, 4)));

TEST(RowCodecTest, ParityOfRandomLengthsMatchesTheScalarReference) {
  std::mt19937 random(1);
  for (uint32_t iteration = 0; iteration < 300; ++iteration) {
    const uint32_t data_count = 4 + (random() % 9);
    const pb::Coding coding = make_coding(data_count, 2 + (random() % 3), 1000);
    const size_t max_size = iteration % 30 == 0 ? kMaxRecordPayloadSize : size_t{1} << (iteration % 10);
    Row row;
    std::vector<std::string> payloads;
    for (uint32_t index = 0; index < data_count; ++index) {
      const auto& record =
          row.emplace_back(make_data_record(iteration, random() % 99, random() % (max_size + 1), random()));
      payloads.emplace_back(record->payload.view());
    }
    RowCodec codec(kSegmentId, coding);
    ASSERT_TRUE(codec.complete_row(iteration, row, make_first_members(data_count + coding.parity_count())));
    for (uint32_t index = data_count; index < row.size(); ++index)
      ASSERT_TRUE(row[index]->payload.view() == reference_code::encode_cell(payloads, index)) << iteration;
    Row degraded = keep_members(row, ~MemberSet(0b11));
    ASSERT_TRUE(codec.complete_row(iteration, degraded, 0b11) && degraded == row) << iteration;
  }
}

// These values are stored. The payload follows from the format: 1/2 = 0x8E and 1/3 = 0xF4 in GF(256).
TEST(RowCodecTest, StoredBytesDoNotChange) {
  const auto make_record = [](const std::string& payload) {
    return MemberRecord{{1, 2, kRowIndex, 1, static_cast<uint32_t>(payload.size()), compute_crc32c(payload)},
                        Buffer::copy_from("m"),
                        Buffer::copy_from(payload)};
  };
  Row row{make_record({1, 0}), make_record({0, 1, 3})};
  ASSERT_TRUE(RowCodec(kSegmentId, make_coding(2, 2, 100)).complete_row(kRowIndex, row, 0b1100));
  EXPECT_EQ(row[2]->payload.view(), "\x8E\xF4\x01");
  EXPECT_EQ(row[2]->fields,
            (RecordFields{0, 2, kRowIndex, kHeaderCellOverhead + 1, 3, compute_crc32c("\x8E\xF4\x01")}));
  EXPECT_EQ(compute_crc32c(row[2]->metadata.view()), 688893509U);
  EXPECT_EQ(compute_record_checksum(kSegmentId, 0, kRowIndex, hash_record_content(row[0]->fields, "m")),
            3088338200341025994U);
}

TEST(RowCodecTest, LargestRowHasParityThatFitsInARecord) {
  Row row{make_data_record(0, kMaxCodedMetadataSize, 1, 1), make_data_record(0, 0, kMaxRecordPayloadSize, 2)};
  ASSERT_TRUE(RowCodec(kSegmentId, make_coding(2, 2, 1)).complete_row(0, row, 0b1100));
  EXPECT_LE(row[3]->metadata.size() + row[3]->payload.size(), kMaxRecordContentSize);
}

// A 4+2 row that lacks member 1 and member 5.
class DegradedRowTest : public testing::Test {
 protected:
  void expect_rejected(Row row, MemberSet members = 0b10) {
    EXPECT_TRUE(has_error(codec.complete_row(kRowIndex, row, members), ErrorCode::kCorruption));
    EXPECT_FALSE(row[1] || row[5]);
  }

  const pb::Coding coding = make_coding(4, 2, 100);
  RowCodec codec{kSegmentId, coding};
  const Row complete = make_row(coding);
  Row degraded = keep_members(complete, 0b011101);
};

TEST_F(DegradedRowTest, SummariesYieldAHeader) {
  for (std::optional<MemberRecord>& record : degraded) {
    if (record) record->payload = {};
  }
  ASSERT_TRUE(codec.complete_row(kRowIndex, degraded, 0b10, RowCodec::Scope::kHeadersOnly));
  EXPECT_EQ(degraded[1]->fields, complete[1]->fields);
  EXPECT_EQ(degraded[1]->metadata.view(), complete[1]->metadata.view());
  EXPECT_TRUE(has_error(codec.complete_row(kRowIndex, degraded, 0b100000, RowCodec::Scope::kHeadersOnly),
                        ErrorCode::kInvalidArgument));
}

TEST_F(DegradedRowTest, RejectsEveryChangedByteThatTheRecordDependsOn) {
  const RecordFields& missing = complete[1]->fields;
  for (size_t offset = 0; offset < kHeaderCellOverhead + missing.metadata_length; ++offset) {
    Row row = degraded;
    row[4]->metadata = flip_bit(row[4]->metadata, offset);
    expect_rejected(row);
  }
  for (size_t offset = 0; offset < missing.payload_length; ++offset) {
    Row row = degraded;
    row[0]->payload = flip_bit(row[0]->payload, offset);
    expect_rejected(row);
    expect_rejected(row, 0b100000);
  }
}

TEST_F(DegradedRowTest, RejectsParityOfZeros) {
  MemberRecord& parity = *degraded[4];
  parity.metadata = Buffer::copy_from(std::string(parity.metadata.size(), 0));
  parity.payload = Buffer::copy_from(std::string(parity.payload.size(), 0));
  expect_rejected(degraded);
}

// Without the checksum, its cells would decode to a valid record of length 0.
TEST(RowCodecTest, RejectsARowOfZeros) {
  const Buffer zeros = Buffer::copy_from(std::string(kHeaderCellOverhead, 0));
  Row row(2);
  for (const uint64_t index : {2, 3})
    row.emplace_back(MemberRecord{{.content_tag = index, .metadata_length = kHeaderCellOverhead}, zeros, {}});
  EXPECT_TRUE(has_error(RowCodec(0, make_coding(2, 2, 1)).complete_row(0, row, 0b1), ErrorCode::kCorruption));
}

TEST_F(DegradedRowTest, RejectsRecordsOfAnotherMemberRowOrSegment) {
  Row row = degraded;
  std::swap(row[0], row[2]);
  expect_rejected(row);
  row = degraded;
  row[4] = complete[5];
  expect_rejected(row);
  row[4] = make_row(coding, kRowIndex + 1)[4];
  expect_rejected(row);
  row[4]->fields.record_number = kRowIndex;
  expect_rejected(row);
  row[4] = make_row(coding, kRowIndex, kSegmentId + 1)[4];
  expect_rejected(row);
}

TEST_F(DegradedRowTest, ComputesNoParityFromACorruptPayload) {
  Row row = keep_members(complete, 0b1111);
  row[0]->payload = flip_bit(row[0]->payload, 0);
  EXPECT_TRUE(has_error(codec.complete_row(kRowIndex, row, 0b110000), ErrorCode::kCorruption));
  EXPECT_FALSE(row[4] || row[5]);
}

TEST_F(DegradedRowTest, RejectsAMemberOutsideTheCode) {
  EXPECT_TRUE(has_error(codec.complete_row(kRowIndex, degraded, 0b1000000), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace zonestore
