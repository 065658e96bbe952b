#include "protocol/backing_extents.h"

#include <gmock/gmock.h>

#include <random>

#include "maintenance/backing_compactor.h"
#include "maintenance/output_key.h"
#include "support/coded_segment.h"

namespace zonestore {
namespace {

// Its only replica has the id of the segment.
pb::Segment make_segment(SegmentId segment_id, bool is_deferred) {
  pb::Segment segment;
  segment.set_segment_id(segment_id);
  pb::Replica& replica = *segment.add_replicas();
  replica.set_replica_id(segment_id);
  replica.set_drive_id(is_deferred ? 0 : 1);
  return segment;
}

void move_records(pb::Segment& destination, const pb::Segment& victim, const std::vector<uint32_t>& record_numbers) {
  for (const uint32_t record_number : record_numbers)
    append_backing_record(destination, victim, victim.replicas(0), record_number);
}

// Returns a replica id and a record number.
std::pair<uint64_t, uint32_t> locate_record(const pb::Segment& segment, uint32_t record_number) {
  const RecordCopy copy = locate_copy(segment.backing_extents(), segment.replicas(0), record_number);
  return {copy.replica->replica_id(), copy.record_number};
}

TEST(BackingExtentsTest, LocatesRecordsInAnyOrderAndAcrossGaps) {
  const std::vector<uint32_t> record_numbers{5, 6, 68, 69, 200, 90'000, 3, 4};
  pb::Segment destination = make_segment(2, /*is_deferred=*/true);
  move_records(destination, make_segment(1, /*is_deferred=*/false), record_numbers);
  for (uint32_t index = 0; index < record_numbers.size(); ++index)
    EXPECT_THAT(locate_record(destination, index), testing::Pair(1, record_numbers[index]));
  EXPECT_THAT(locate_record(destination, 8), testing::Pair(2, 8));
}

TEST(BackingExtentsTest, LargeVictimNeedsAboutOneBitPerRecord) {
  std::vector<uint32_t> record_numbers;
  for (uint32_t number = 0; number < 16384; ++number) {
    if (number % 7 != 0) record_numbers.push_back(number);
  }
  pb::Segment destination = make_segment(2, /*is_deferred=*/true);
  move_records(destination, make_segment(1, /*is_deferred=*/false), record_numbers);
  EXPECT_LT(destination.ByteSizeLong(), 2300);
  for (uint32_t index = 0; index < record_numbers.size(); ++index)
    ASSERT_THAT(locate_record(destination, index), testing::Pair(1, record_numbers[index]));
}

// The size depends on the share of each backing replica that is live, and not on the number of moves.
TEST(BackingExtentsTest, LargeSegmentStaysDeferrableWhileAFifthOfItsBackingRecordsAreLive) {
  constexpr uint32_t kRecordCount = 16384;
  std::mt19937 random(1);
  std::vector<pb::Segment> segments;
  SegmentId next_id = 1;
  while (segments.size() < 32)
    segments.emplace_back(make_segment(next_id++, /*is_deferred=*/false)).set_record_limit(kRecordCount);
  for (int round = 1; round <= 15; ++round) {  // Each drops a tenth of the records.
    size_t max_size = 0;
    for (const pb::Segment& victim : std::exchange(segments, {})) {
      for (uint32_t number = 0; number < victim.record_limit(); ++number) {
        if (random() % 10 == 0) continue;
        if (segments.empty() || segments.back().record_limit() == kRecordCount)
          segments.push_back(make_segment(next_id++, /*is_deferred=*/true));
        append_backing_record(segments.back(), victim, victim.replicas(0), number);
        segments.back().set_record_limit(segments.back().record_limit() + 1);
      }
    }
    for (const pb::Segment& segment : segments) max_size = std::max(max_size, segment.ByteSizeLong());
    EXPECT_LE(max_size + (kRecordCount / CHAR_BIT), kMaxBackingExtentBytes / 3) << "round=" << round;
  }
}

TEST(BackingExtentsTest, SecondMoveKeepsTheFirstBackingExtent) {
  pb::Segment first = make_segment(3, /*is_deferred=*/true);
  move_records(first, make_segment(1, /*is_deferred=*/false), {10, 12});
  move_records(first, make_segment(2, /*is_deferred=*/false), {20, 22});
  pb::Segment second = make_segment(4, /*is_deferred=*/true);
  move_records(second, first, {1, 3});
  EXPECT_THAT(locate_record(second, 0), testing::Pair(1, 12));
  EXPECT_THAT(locate_record(second, 1), testing::Pair(2, 22));
  EXPECT_EQ(find_backing_extent(second.backing_extents(), 1)->source_segment_id(), 2);
}

TEST(BackingExtentsTest, RepairOrderFollowsChainOfSharedBackingReplicas) {
  const BackingGraph graph{{1, {11, 12}}, {2, {13, 14}}, {3, {12, 13}}, {4, {10, 11}}};
  EXPECT_THAT(order_by_freed_zones(graph), testing::ElementsAre(4, 1, 3, 2));
}

TEST(BackingExtentsDeathTest, MemberOfACodedSegmentBacksNoRecord) {
  const pb::Segment victim = make_coded_segment(4, 2, 10);
  pb::Segment destination;
  EXPECT_DEATH(append_backing_record(destination, victim, victim.replicas(0), 0), "can_back_survivors");
}

}  // namespace
}  // namespace zonestore
