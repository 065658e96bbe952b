#include "support/coded_segment.h"

#include <gmock/gmock.h>

#include "base/crc.h"
#include "fake_target.h"
#include "segment/segment_allocator.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

// A 3+2 segment of two rows. A record's payload names its member and row, and all have one length and content tag.
class CodedSegmentTest : public testing::Test, protected SegmentServicesFixture {
 protected:
  static constexpr uint32_t kPayloadSize = 3;

  CodedSegmentTest() {
    for (size_t index = 0; index < 7; ++index) {
      const TargetInfo& target = view.add_target(index, 100);
      targets.try_emplace(target.target_id, network.get_transport(target.address));
    }
    for (const pb::Replica& member : segment.replicas()) store_member(member);
  }

  void store_member(const pb::Replica& member) {
    FakeTarget::Replica& stored = targets.at(member.target_id()).replicas[member.replica_id()];
    *stored.entry.mutable_replica() = member;
    stored.entry.mutable_replica()->clear_member_index();  // Only the zone header has it.
    stored.entry.mutable_header()->set_segment_id(segment.segment_id());
    stored.entry.mutable_header()->set_member_index(member.member_index());
    for (uint32_t row = 0; row < 2; ++row) {
      const std::string payload = fmt::format("{}:{}", member.member_index(), row);
      stored.records[row] = {
          {.record_number = row, .payload_length = kPayloadSize, .payload_crc32c = compute_crc32c(payload)},
          Buffer::copy_from(payload)};
    }
  }

  Result<std::string> read_record(uint32_t record_number, bool search_all_targets = false) {
    ZS_ASSIGN(const auto payloads,
              runtime.run_task(reader.read_records({.segments = {segment},
                                                    .records = {{0, record_number, kPayloadSize, std::nullopt}},
                                                    .search_all_targets = search_all_targets})));
    return payloads.front().to_string();
  }

  pb::Segment segment = make_coded_segment(3, 2, 2);
  std::map<uint32_t, FakeTarget> targets;
  SegmentAllocator allocator{services, /*range_id=*/7, /*epoch=*/3, {}};
};

TEST_F(CodedSegmentTest, ReaderTakesEachRecordFromItsOwnMember) {
  for (uint32_t record_number = 0; record_number < 6; ++record_number)
    EXPECT_EQ(read_record(record_number).value(), fmt::format("{}:{}", record_number / 2, record_number % 2));
}

TEST_F(CodedSegmentTest, ReaderNeverTakesTheRecordOfAnotherMember) {
  targets.at(1).replicas.clear();
  EXPECT_FALSE(read_record(0));
}

TEST_F(CodedSegmentTest, SearchTakesTheMemberIndexOfAnUnlistedReplicaFromItsHeader) {
  targets.at(1).replicas.clear();
  targets.at(3).replicas.clear();
  pb::Replica replacement = get_member(segment, 2);
  replacement.set_target_id(7);
  replacement.set_replica_id(7);
  store_member(replacement);
  EXPECT_EQ(read_record(5, /*search_all_targets=*/true).value(), "2:1");
  EXPECT_FALSE(read_record(1, /*search_all_targets=*/true));
}

// The parity members' targets answer a reconstruction if the request lists the replica `needed_replica_id`.
class ReconstructionTest : public CodedSegmentTest {
 protected:
  ReconstructionTest() {
    for (const uint32_t target_id : {4, 5}) {
      targets.at(target_id).dispatcher.register_handler(
          kReconstructRecords,
          [this](pb::ReconstructRecordsRequest request, BufferChain) -> Task<Result<WithPayload<ReadExtentsResponse>>> {
            co_return reconstruct_record(request);
          });
    }
  }

  WithPayload<ReadExtentsResponse> reconstruct_record(const pb::ReconstructRecordsRequest& request) {
    ++reconstruction_count;
    const bool is_decodable =
        std::ranges::count(request.segment().replicas(), needed_replica_id, &pb::Replica::replica_id) > 0;
    const std::string payload(is_decodable ? length : 0, 'd');
    WithPayload<ReadExtentsResponse> reply{.payload = Buffer::copy_from(payload)};
    reply.message.presences = {is_decodable ? Presence::kPresent : Presence::kUnknown};
    reply.message.records.add_record({.record_number = request.record_numbers(0) % 2,
                                      .payload_length = static_cast<uint32_t>(payload.size()),
                                      .payload_crc32c = compute_crc32c(payload)});
    return reply;
  }

  uint64_t needed_replica_id = 2;
  uint32_t length = kPayloadSize;
  int reconstruction_count = 0;
};

TEST_F(ReconstructionTest, ReplacesOnlyADataMemberThatFails) {
  EXPECT_EQ(read_record(1).value(), "0:1");
  EXPECT_EQ(reconstruction_count, 0);
  network.set_fault("target-1", MemoryNetwork::Fault::kDropRequest);
  const TimePoint start_time = runtime.get_time();
  EXPECT_EQ(read_record(1).value(), "ddd");
  EXPECT_LT(runtime.get_time() - start_time, 70ms);
}

TEST_F(ReconstructionTest, IsRepeatedWithTheMembersThatASearchFinds) {
  targets.at(1).replicas.clear();
  pb::Replica replacement = get_member(segment, 1);
  replacement.set_target_id(7);
  replacement.set_replica_id(needed_replica_id = 7);
  store_member(replacement);
  EXPECT_FALSE(read_record(0));
  EXPECT_EQ(read_record(0, /*search_all_targets=*/true).value(), "ddd");
}

// Target 1 answers other requests at once, but takes 500 ms for each read.
TEST_F(ReconstructionTest, HedgesOneInTenReadsOfASlowMember) {
  length = kMaxRecordPayloadSize;
  const Buffer payload = Buffer::copy_from(std::string(length, 'd'));
  targets.at(1).replicas.at(1).records[0] = {
      {.payload_length = length, .payload_crc32c = compute_crc32c(payload.view())}, payload};
  targets.at(1).dispatcher.register_handler(
      kReadExtents, [this](ReadExtentsRequest request, BufferChain) -> Task<Result<WithPayload<ReadExtentsResponse>>> {
        co_await runtime.sleep_for(500ms);
        co_return targets.at(1).read_extents({std::move(request)});
      });
  TaskScope scope;
  scope.spawn([this]() -> Task<> {
    while (true) {
      std::ignore = co_await monitor.call_target(1, kReportZones, {}, 1s);
      co_await runtime.sleep_for(10ms);
    }
  });
  const auto count_reconstructions = [&](int read_count) {
    reconstruction_count = 0;
    for (; read_count > 0; --read_count) {
      EXPECT_TRUE(
          runtime.run_task(reader.read_records({.segments = {segment}, .records = {{0, 0, length, std::nullopt}}})));
      // Reads of a fast member keep the mean latency, and so the hedge delay, low.
      for (int count = 0; count < 100; ++count) EXPECT_TRUE(read_record(2));
    }
    return reconstruction_count;
  };
  count_reconstructions(200);  // This spends the initial budget.
  EXPECT_NEAR(count_reconstructions(100), 10, 2);
}

TEST_F(CodedSegmentTest, AllocatesEachMemberInItsOwnFailureDomainOrNone) {
  view.edit_target(7).failure_domain = view.find_target(6)->failure_domain;
  for (int count = 0; count < 20; ++count) {
    const pb::Segment allocated =
        runtime.run_task(allocator.allocate_segment(pb::SEGMENT_KIND_SURVIVOR, {.coding = make_coding(4, 2, 9)}))
            .value()
            .segment;
    std::map<std::string_view, uint32_t> members_by_domain;
    for (const pb::Replica& member : allocated.replicas()) {
      members_by_domain[get_failure_domain(view, member.target_id())] = member.member_index();
      EXPECT_EQ(targets.at(member.target_id()).replicas.at(member.replica_id()).entry.header().member_index(),
                member.member_index());
    }
    EXPECT_EQ(members_by_domain.size(), 6);
    EXPECT_EQ(count_healthy_replicas(view, allocated), 3);
  }
  EXPECT_TRUE(has_error(
      runtime.run_task(allocator.allocate_segment(pb::SEGMENT_KIND_SURVIVOR, {.coding = make_coding(4, 3, 9)})),
      ErrorCode::kNoSpace));
}

TEST_F(CodedSegmentTest, RepairReplicaIsTheMemberThatItReplaces) {
  const pb::Replica replica =
      runtime.run_task(allocator.allocate_repair_replica(segment, /*replica_index=*/1, 7, pb::ZONE_CLASS_DATA)).value();
  EXPECT_EQ(replica.member_index(), 3);
  const pb::ReplicaHeader& header = targets.at(7).replicas.at(replica.replica_id()).entry.header();
  EXPECT_EQ(header.member_index(), 3);
  EXPECT_EQ(header.coding().SerializeAsString(), segment.coding().SerializeAsString());
}

}  // namespace
}  // namespace zonestore
