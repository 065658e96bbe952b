#include "protocol/backing_extents.h"

#include <gmock/gmock.h>

#include "maintenance/backing_compactor.h"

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

}  // namespace
}  // namespace zonestore
