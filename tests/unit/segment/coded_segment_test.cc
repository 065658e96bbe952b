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
