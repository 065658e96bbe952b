#include "format/redundancy_scheme.h"

#include <gmock/gmock.h>

#include <bit>

#include "protocol/committed_records.h"
#include "support/coded_segment.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

pb::Segment make_replicated_segment() {
  pb::Segment segment = make_coded_segment(1, 2, 10);
  segment.clear_coding();
  for (pb::Replica& replica : *segment.mutable_replicas()) replica.clear_member_index();
  return segment;
}

// The replica id, the record number there, and whether it needs decoding.
std::vector<std::tuple<uint64_t, uint32_t, bool>> describe_sources(const pb::Segment& segment, uint32_t record_number) {
  std::vector<std::tuple<uint64_t, uint32_t, bool>> sources;
  for (const RecordSource& source : RedundancyScheme(segment).list_sources(record_number))
    sources.emplace_back(source.replica->replica_id(), source.record_number, source.needs_decoding);
  return sources;
}

TEST(RedundancySchemeTest, DescribesThreeReplicas) {
  const pb::Segment segment = make_replicated_segment();
  const RedundancyScheme scheme(segment);
  EXPECT_EQ(scheme.get_replica_count(), 3);
  EXPECT_EQ(scheme.get_full_copy_count(), 3);
  EXPECT_EQ(get_zones_per_data_zone(scheme.get_code()), 3);
  EXPECT_EQ(scheme.get_replica_record_limit(), 10);
  EXPECT_EQ(scheme.count_copies([](const pb::Replica& replica) { return replica.replica_id() != 2; }), 2);
  EXPECT_THAT(describe_sources(segment, 7),
              ElementsAre(std::tuple(3, 7, false), std::tuple(2, 7, false), std::tuple(1, 7, false)));
}

TEST(RedundancySchemeTest, DescribesACodedSegment) {
  const pb::Segment segment = make_coded_segment(9, 3, 100);
  const RedundancyScheme scheme(segment);
  EXPECT_EQ(scheme.get_replica_count(), 12);
  EXPECT_EQ(scheme.get_full_copy_count(), 4);
  EXPECT_DOUBLE_EQ(get_zones_per_data_zone(scheme.get_code()), 12.0 / 9);
  EXPECT_EQ(scheme.get_replica_record_limit(), 100);
  EXPECT_EQ(scheme.count_replica_records(), 100);
}

TEST(RedundancySchemeTest, CountsOnlyTheCommittedRecordsOfAReplica) {
  pb::Segment segment = make_replicated_segment();
  add_committed_records(segment, 12, 13);
  EXPECT_EQ(RedundancyScheme(segment).get_replica_record_limit(), 13);
  EXPECT_EQ(RedundancyScheme(segment).count_replica_records(), 11);
}

TEST(RedundancySchemeTest, EverySubsetOfMembersHasAsManyCopiesAsLossesMakeItUnreadable) {
  const pb::Segment segment = make_coded_segment(9, 3, 100);
  for (uint32_t mask = 0; mask < (1U << 12); ++mask) {
    const auto is_intact = [&](const pb::Replica& member) { return (mask >> member.member_index() & 1) != 0; };
    ASSERT_EQ(RedundancyScheme(segment).count_copies(is_intact), std::max(0, std::popcount(mask) - 8)) << mask;
  }
}

TEST(RedundancySchemeTest, TwoReplicasOfOneMemberCountOnce) {
  pb::Segment segment = make_coded_segment(2, 2, 100);
  get_member(segment, 1).set_member_index(0);
  EXPECT_EQ(RedundancyScheme(segment).count_copies([](const pb::Replica& member) { return member.replica_id() <= 2; }),
            0);
}

TEST(RedundancySchemeTest, MemberIndexOutsideTheCodeCountsForNothing) {
  pb::Segment segment = make_coded_segment(2, 2, 100);
  get_member(segment, 0).set_member_index(4);
  get_member(segment, 1).set_member_index(UINT32_MAX);
  EXPECT_EQ(RedundancyScheme(segment).count_copies([](const pb::Replica&) { return true; }), 1);
}

TEST(RedundancySchemeTest, RecordComesFromItsOwnDataMemberOrFromAParityMember) {
  const pb::Segment segment = make_coded_segment(3, 2, 100);
  EXPECT_THAT(describe_sources(segment, 7),
              ElementsAre(std::tuple(1, 7, false), std::tuple(5, 7, true), std::tuple(4, 7, true)));
  EXPECT_THAT(describe_sources(segment, 299),
              ElementsAre(std::tuple(3, 99, false), std::tuple(5, 99, true), std::tuple(4, 99, true)));
  EXPECT_THAT(describe_sources(segment, 300), IsEmpty());
}

TEST(RedundancySchemeTest, ReplacementAvoidsAllOtherMembers) {
  const pb::Segment segment = make_coded_segment(4, 2, 1);
  EXPECT_THAT(RedundancyScheme(segment).list_target_ids(/*omitted_index=*/1), ElementsAre(1, 2, 3, 4, 6));
}

TEST(RedundancySchemeTest, ReadFieldsLocateTheSameSources) {
  for (const pb::Segment& segment : {make_coded_segment(3, 2, 5), make_replicated_segment()}) {
    pb::Segment copy;
    copy_read_fields(segment, copy);
    EXPECT_EQ(copy.has_coding(), segment.has_coding());
    EXPECT_EQ(describe_sources(copy, 7), describe_sources(segment, 7));
  }
}

TEST(RedundancySchemeTest, ChecksTheLimitsOfACoding) {
  EXPECT_TRUE(check_coding(make_coding(2, 2, 1)));
  EXPECT_TRUE(check_coding(make_coding(13, 3, UINT32_MAX / 13)));
  for (const pb::Coding& coding :
       {make_coding(0, 0, 0), make_coding(4, 1, 1), make_coding(2, 3, 1), make_coding(14, 3, 1), make_coding(4, 2, 0),
        make_coding(13, 3, (UINT32_MAX / 13) + 1), make_coding(UINT32_MAX, 2, 1)}) {
    EXPECT_TRUE(has_error(check_coding(coding), ErrorCode::kInvalidArgument)) << coding.data_count();
  }
}

}  // namespace
}  // namespace zonestore
