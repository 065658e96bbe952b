#include <numeric>

#include "format/row_codec.h"
#include "support/coded_rows.h"
#include "support/coded_segment.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

using Fault = MemoryNetwork::Fault;
using testing::ElementsAre;

// A 3+2 segment whose member i is on target i % 3. Its data members are written, and its parity members are empty.
class CodedCopyTest : public TargetFixture {
 public:
  static constexpr uint32_t kDataCount = 3;
  static constexpr uint32_t kMemberCount = 5;
  static constexpr uint32_t kRowCount = 30;

  void SetUp() override {
    TargetFixture::SetUp();
    segment.set_segment_id(1);
    *segment.mutable_coding() = make_coding(kDataCount, kMemberCount - kDataCount, kRowCount);
    RowCodec codec(segment.segment_id(), segment.coding());
    for (uint32_t row_index = 0; row_index < kRowCount; ++row_index) {
      Row& row = rows.emplace_back();
      for (uint32_t index = 0; index < kDataCount; ++index)
        row.emplace_back(make_data_record(row_index, 10 + index, 2000 + (100 * index), (10 * row_index) + index));
      ASSERT_THAT(codec.complete_row(row_index, row, 0b11000), is_successful());
    }
    for (uint32_t index = 0; index < kMemberCount; ++index) {
      *segment.add_replicas() = allocate_member(index, index % kTargetCount, /*is_repair_copy=*/false);
      MemberDigest digest;
      for (uint32_t row_index = 0; row_index < kRowCount; ++row_index) {
        const MemberRecord& record = *rows[row_index][index];
        digest.add_record(
            compute_record_checksum(1, index, row_index, hash_record_content(record.fields, record.metadata.view())));
        if (index >= kDataCount) continue;
        AppendRecordsRequest append{.replica = segment.replicas(static_cast<int>(index))};
        append.records.add_record(record.fields, record.metadata.view());
        ASSERT_THAT(call_target(index, kAppendBulkRecords, append, record.payload), is_successful());
      }
      segment.add_member_digests(digest.value);
    }
  }

  pb::Replica allocate_member(uint32_t member_index, size_t target_index, bool is_repair_copy) {
    pb::ReplicaHeader header = make_header(pb::SEGMENT_KIND_SURVIVOR, is_repair_copy);
    header.set_segment_id(segment.segment_id());
    *header.mutable_coding() = segment.coding();
    header.set_member_index(member_index);
    pb::Replica member = allocate_replica(target_index, header).value();
    member.set_member_index(member_index);
    return member;
  }

  pb::CopyReplicaRequest make_parity_request() const {
    pb::CopyReplicaRequest request;
    request.mutable_sources()->Add(segment.replicas().begin(), segment.replicas().begin() + kDataCount);
    *request.mutable_destination() = segment.replicas(3);
    *request.add_additional_destinations() = segment.replicas(4);
    request.mutable_member_digests()->Add(segment.member_digests().begin(),
                                          segment.member_digests().begin() + kDataCount);
    request.set_freed_percent(0);
    return request;
  }

  // The destination is on target 0.
  pb::CopyReplicaRequest make_repair_request(uint32_t member_index) {
    pb::CopyReplicaRequest request;
    *request.mutable_sources() = segment.replicas();
    *request.mutable_destination() = allocate_member(member_index, 0, /*is_repair_copy=*/true);
    *request.mutable_member_digests() = segment.member_digests();
    return request;
  }

  // Returns P(resent), A(bsent) or U(nknown) for each record, and compares the present ones with `expected`.
  static std::string check_reply(WithPayload<ReadExtentsResponse> reply, const std::vector<MemberRecord>& expected) {
    std::string presences;
    for (const auto [fields, metadata] : reply.message.records) {
      const MemberRecord& record = expected.at(presences.size());
      presences += std::string_view("PAU").at(std::to_underlying(reply.message.presences[presences.size()]));
      if (presences.back() != 'P') continue;
      EXPECT_EQ(fields.content_tag, record.fields.content_tag);
      EXPECT_TRUE(metadata.empty() || metadata == record.metadata.view());
      EXPECT_TRUE(reply.payload.take_prefix(fields.payload_length).to_string() == record.payload.view());
    }
    return presences;
  }

  void expect_records(const pb::Replica& replica, const std::vector<MemberRecord>& expected) {
    const ReadExtentsRequest request{
        .includes_metadata = true,
        .extents = {{replica.replica_id(), replica.drive_id(), 0, static_cast<uint32_t>(expected.size())}}};
    EXPECT_EQ(
        check_reply(runtime.run_task(start_call(get_target_index(replica), kReadExtents, request)).value(), expected),
        std::string(expected.size(), 'P'));
  }

  void expect_complete_member(const pb::Replica& member) {
    std::vector<MemberRecord> expected;
    for (const Row& row : rows) expected.push_back(*row[member.member_index()]);
    expect_records(member, expected);
  }

  std::vector<MemberRecord> list_data_records(const std::vector<uint32_t>& record_numbers) const {
    std::vector<MemberRecord> records;
    for (const uint32_t number : record_numbers) records.push_back(*rows[number % kRowCount][number / kRowCount]);
    return records;
  }

  // Asks the target of parity member 3.
  std::string reconstruct_records(const std::vector<uint32_t>& record_numbers) {
    pb::ReconstructRecordsRequest request;
    *request.mutable_segment() = segment;
    request.mutable_record_numbers()->Add(record_numbers.begin(), record_numbers.end());
    return check_reply(runtime.run_task(start_call(0, kReconstructRecords, request)).value(),
                       list_data_records(record_numbers));
  }

  bool is_sealed(const pb::Replica& replica) {
    return std::ranges::any_of(report_zones(get_target_index(replica)).entries(), [&](const auto& entry) {
      return entry.replica().replica_id() == replica.replica_id() && entry.sealed();
    });
  }

  pb::Segment segment;
  std::vector<Row> rows;
};

TEST_F(CodedCopyTest, OneTargetWritesAllParityMembersAndReturnsTheirDigests) {
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(call_target(0, kCopyReplica, make_parity_request()).value().member_digests(),
                ElementsAre(segment.member_digests(3), segment.member_digests(4)));
  }
  expect_complete_member(segment.replicas(3));
  expect_complete_member(segment.replicas(4));
}

TEST_F(CodedCopyTest, ParityFailsIfADataMemberIsNotAsPlanned) {
  pb::CopyReplicaRequest request = make_parity_request();
  request.set_member_digests(2, request.member_digests(2) + 1);
  EXPECT_THAT(call_target(0, kCopyReplica, request), fails_with(ErrorCode::kCorruption));
  EXPECT_FALSE(is_sealed(request.destination()));
}

TEST_F(CodedCopyTest, ParityFailsIfADataRecordIsCorrupt) {
  corrupt_payload(segment.replicas(2), 17);
  EXPECT_THAT(call_target(0, kCopyReplica, make_parity_request()), fails_with(ErrorCode::kUnavailable));
  EXPECT_TRUE(report_zones(2).entries(0).damaged());
}

TEST_F(CodedCopyTest, ParityFailsIfAnotherParityMemberIsNotWritten) {
  ASSERT_THAT(seal_replica(segment.replicas(4)), is_successful());
  EXPECT_THAT(call_target(0, kCopyReplica, make_parity_request()), fails_with(ErrorCode::kFenced));
}

TEST_F(CodedCopyTest, RejectsInvalidRequests) {
  const auto expect_rejected = [&](const std::function<void(pb::CopyReplicaRequest&)>& change) {
    pb::CopyReplicaRequest request = make_parity_request();
    change(request);
    EXPECT_THAT(call_target(0, kCopyReplica, request), fails_with(ErrorCode::kInvalidArgument));
  };
  expect_rejected([](auto& request) { request.clear_member_digests(); });
  expect_rejected([](auto& request) { request.mutable_sources(0)->set_member_index(kMemberCount); });
  expect_rejected([](auto& request) { request.mutable_additional_destinations(0)->set_member_index(3); });
  expect_rejected([](auto& request) { request.mutable_additional_destinations(0)->set_member_index(99); });

  pb::ReconstructRecordsRequest read;
  read.add_record_numbers(kDataCount * kRowCount);
  EXPECT_THAT(call_target(0, kReconstructRecords, read), fails_with(ErrorCode::kInvalidArgument));
  *read.mutable_segment() = segment;
  EXPECT_THAT(call_target(0, kReconstructRecords, read), fails_with(ErrorCode::kInvalidArgument));
  read.mutable_record_numbers()->Resize(kMaxReconstructedRecordCount + 1, 0);
  EXPECT_THAT(call_target(0, kReconstructRecords, read), fails_with(ErrorCode::kTooLarge));

  CopyRecordsRequest copy{.destination = allocate_replica(0, make_header(pb::SEGMENT_KIND_SURVIVOR)).value()};
  copy.records.push_back({copy.add_segment(segment), kDataCount * kRowCount});
  EXPECT_THAT(call_target(0, kCopyCodedRecords, copy), fails_with(ErrorCode::kInvalidArgument));
  copy.records[0] = {{.first_index = 1, .replica_count = CopyRecordsRequest::Source::kCoded}, 0};
  EXPECT_THAT(call_target(0, kCopyCodedRecords, copy), fails_with(ErrorCode::kInvalidArgument));
}

class CompleteSegmentTest : public CodedCopyTest {
 public:
  void SetUp() override {
    CodedCopyTest::SetUp();
    ASSERT_THAT(call_target(0, kCopyReplica, make_parity_request()), is_successful());
  }

  void reset_members(std::initializer_list<int> indexes) {
    for (const int index : indexes) ASSERT_THAT(reset_replica(segment.replicas(index)), is_successful());
  }
};

class MemberPairTest : public CompleteSegmentTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(MemberPairTest, RepairsBothLostMembers) {
  const auto [first, second] = GetParam();
  reset_members({first, second});
  for (const int index : {first, second}) {
    const pb::CopyReplicaRequest request = make_repair_request(index);
    ASSERT_THAT(call_target(0, kCopyReplica, request), is_successful());
    EXPECT_TRUE(is_sealed(request.destination()));
    expect_complete_member(request.destination());
  }
}

INSTANTIATE_TEST_SUITE_P(Pairs, MemberPairTest, testing::Combine(testing::Range(0, 5), testing::Range(0, 5)));

TEST_F(CompleteSegmentTest, MoveReadsOnlyTheOldMember) {
  network.select_fault = [](const std::string&, const std::string& destination, uint16_t method_id) {
    EXPECT_TRUE(method_id != kReadExtents.id || destination == "target-2") << destination;
    return Fault::kNone;
  };
  const pb::CopyReplicaRequest request = make_repair_request(2);
  ASSERT_THAT(call_target(0, kCopyReplica, request), is_successful());
  network.select_fault = nullptr;
  expect_complete_member(request.destination());
}

TEST_F(CompleteSegmentTest, RepairUsesTheIntactRowsOfMembersThatAreAllDamaged) {
  for (int index = 0; index < 5; ++index) {
    corrupt_payload(segment.replicas(index), index);
    corrupt_payload(segment.replicas(index), (index + 1) % 5);
  }
  const pb::CopyReplicaRequest request = make_repair_request(1);
  ASSERT_THAT(call_target(0, kCopyReplica, request), is_successful());
  expect_complete_member(request.destination());
}

TEST_F(CompleteSegmentTest, RepairFailsRatherThanOmitAnUndecodableRow) {
  reset_members({0, 1});
  corrupt_payload(segment.replicas(4), 20);
  const pb::CopyReplicaRequest request = make_repair_request(1);
  EXPECT_EQ(call_target(0, kCopyReplica, request).error().detail, kRecordMissingDetail);
  EXPECT_FALSE(is_sealed(request.destination()));
}

TEST_F(CompleteSegmentTest, RepairRejectsSourcesWithExchangedMemberIndexes) {
  segment.mutable_replicas(0)->set_member_index(1);
  segment.mutable_replicas(1)->set_member_index(0);
  // The first is copied, with valid CRCs. The others are computed.
  for (const int index : {0, 2, 4}) {
    if (index > 0) reset_members({index});
    const pb::CopyReplicaRequest request = make_repair_request(index);
    EXPECT_FALSE(call_target(0, kCopyReplica, request)) << index;
    EXPECT_FALSE(is_sealed(request.destination()));
  }
}

TEST_F(CompleteSegmentTest, RepairChargesEverySource) {
  reset_members({0});
  std::set<std::string> charged_targets;
  network.select_fault = [&](const std::string&, const std::string& destination, uint16_t method_id) {
    if (method_id == kChargeCopyBatch.id) charged_targets.insert(destination);
    return Fault::kNone;
  };
  ASSERT_THAT(call_target(0, kCopyReplica, make_repair_request(0)), is_successful());
  network.select_fault = nullptr;
  EXPECT_EQ(charged_targets.size(), 3);
}

TEST_F(CompleteSegmentTest, GcCopiesRecordsOfPresentAndOfLostMembers) {
  reset_members({1, 3});
  const std::vector<uint32_t> record_numbers{89, 0, 30, 31, 5, 59, 60};
  const pb::Replica destination = allocate_replica(0, make_header(pb::SEGMENT_KIND_SURVIVOR)).value();
  CopyRecordsRequest request{.destination = destination};
  const CopyRecordsRequest::Source source = request.add_segment(segment);
  for (const uint32_t number : record_numbers) request.records.push_back({source, number});
  ASSERT_THAT(call_target(0, kCopyCodedRecords, request), is_successful());
  expect_records(destination, list_data_records(record_numbers));
}

TEST_F(CompleteSegmentTest, ReconstructsRecordsOfTwoLostMembers) {
  reset_members({0, 2});
  EXPECT_EQ(reconstruct_records({0, 29, 60, 31, 89}), "PPPPP");
}

TEST_F(CompleteSegmentTest, ReconstructionBypassesASilentMember) {
  reset_members({0});
  network.set_fault("target-2", Fault::kDropRequest);
  const TimePoint start_time = runtime.get_time();
  EXPECT_EQ(reconstruct_records({7}), "P");
  EXPECT_LT(runtime.get_time() - start_time, 100ms);
}

TEST_F(CompleteSegmentTest, OnlyTheFirstReconstructionWaitsForASilentMember) {
  reset_members({0});
  network.set_fault("target-2", Fault::kDropRequest);
  EXPECT_EQ(reconstruct_records({7}), "P");
  const TimePoint start_time = runtime.get_time();
  EXPECT_EQ(reconstruct_records({8}), "P");
  EXPECT_LT(runtime.get_time() - start_time, 20ms);
}

TEST_F(CompleteSegmentTest, UndecodableRecordIsUnknownUnlessTheOwnMemberIsAbsent) {
  reset_members({1, 2});
  corrupt_payload(segment.replicas(4), 1);
  EXPECT_EQ(reconstruct_records({30, 31, 32}), "PUP");
  reset_members({0, 3});
  EXPECT_EQ(reconstruct_records({30}), "A");
}

}  // namespace
}  // namespace zonestore
