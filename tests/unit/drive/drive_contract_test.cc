#include "unit/drive/drive_contract_test.h"

namespace zonestore {
namespace {

TEST_P(DriveContractTest, ReadsConcurrentAppendsAtTheirAssignedOffsets) {
  std::vector<std::string> contents;
  std::vector<Task<Result<uint64_t>>> appends;
  for (size_t index = 1; index <= 16; ++index) {
    contents.push_back(make_random_bytes(index * geometry.block_size, index));
    BufferChain chain = Buffer::copy_from(contents.back().substr(0, 77));
    chain.append(Buffer::copy_from(contents.back().substr(77)));
    appends.push_back(drive->append_to_zone(3, chain));
  }
  const auto offsets = loop.run_task(when_all(std::move(appends)));
  for (size_t index = 0; index < contents.size(); ++index) {
    EXPECT_EQ(read_bytes(3, offsets[index].value(), contents[index].size()), contents[index]);
  }
  EXPECT_EQ(drive->get_zone_info(3).write_pointer, 136 * geometry.block_size);
}

TEST_P(DriveContractTest, StoresItsOwnBuffersWhetherOrNotTheExpectedOffsetHolds) {
  std::string expected;
  for (size_t index = 0; expected.size() < geometry.zone_capacity_bytes; ++index) {
    const size_t size =
        std::min((1 + (index * 37 % (kGuaranteedAppendSize / geometry.block_size))) * geometry.block_size,
                 geometry.zone_capacity_bytes - expected.size());
    std::ranges::fill_n(drive->allocate_append_buffer(0, expected.size(), size).mutable_data(), 512, 'x');
    Buffer data = drive->allocate_append_buffer(0, expected.size() + (index % 3 == 1 ? geometry.block_size : 0), size);
    make_random_bytes(size, index).copy(data.mutable_data(), size);
    expected += data.view();
    ASSERT_EQ(loop.run_task(drive->append_to_zone(0, std::move(data))).value(), expected.size() - size);
  }
  EXPECT_TRUE(read_bytes(0, 0, expected.size()) == expected);
}

TEST_P(DriveContractTest, RejectsInvalidCommands) {
  EXPECT_TRUE(has_error(append_bytes(0, ""), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(append_bytes(0, "unaligned"), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(append_bytes(0, std::string(kGuaranteedAppendSize + 4096, 'x')), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(append_bytes(geometry.zone_count, page), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(read_buffer(0, 1, 4096), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(read_buffer(0, geometry.zone_capacity_bytes - 4096, 8192), ErrorCode::kInvalidArgument));
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kEmpty);
}

TEST_P(DriveContractTest, RefusesAnAppendThatCrossesTheCapacityWhole) {
  const std::string largest(kGuaranteedAppendSize, 'x');
  for (int index = 0; index < 7; ++index) ASSERT_TRUE(append_bytes(0, largest));
  ASSERT_TRUE(append_bytes(0, page));
  EXPECT_TRUE(has_error(append_bytes(0, largest), ErrorCode::kZoneFull));
  ASSERT_TRUE(append_bytes(0, largest.substr(page.size())));
  EXPECT_EQ(drive->get_zone_info(0).state, ZoneState::kFull);
}

TEST_P(DriveContractTest, FreesActiveSlotsOnlyByFinishOrReset) {
  for (ZoneId zone_id = 0; zone_id < 14; ++zone_id) ASSERT_TRUE(append_bytes(zone_id, page));
  EXPECT_TRUE(has_error(append_bytes(14, page), ErrorCode::kTooManyActiveZones));
  ASSERT_TRUE(finish_zone(0));
  ASSERT_TRUE(reset_zone(1));
  EXPECT_TRUE(append_bytes(14, page));
  EXPECT_TRUE(append_bytes(15, page));
  EXPECT_TRUE(has_error(append_bytes(16, page), ErrorCode::kTooManyActiveZones));
}

TEST_P(DriveContractTest, HidesTheWritePointerOfAFinishedZone) {
  ASSERT_TRUE(append_bytes(0, page));
  ASSERT_TRUE(finish_zone(0));
  EXPECT_EQ(drive->get_zone_info(0).write_pointer, geometry.zone_capacity_bytes);
  EXPECT_TRUE(has_error(append_bytes(0, page), ErrorCode::kZoneFull));
  EXPECT_TRUE(read_bytes(0, 0, geometry.zone_capacity_bytes).starts_with(page));
}

TEST_P(DriveContractTest, KeepsReadResultsUnchangedAcrossResets) {
  std::vector<Buffer> results;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    ASSERT_EQ(append_bytes(0, make_random_bytes(4096, seed)).value(), 0);
    results.push_back(read_buffer(0, 0, 4096).value());
    ASSERT_TRUE(reset_zone(0));
    EXPECT_NE(read_bytes(0, 0, 4096), results.back().view());
  }
  for (uint64_t seed = 0; seed < 4; ++seed) EXPECT_EQ(results[seed].view(), make_random_bytes(4096, seed));
}

TEST_P(DriveContractTest, MayBeDestroyedWithCancelledCommandsInFlight) {
  TaskScope scope;
  int started_count = 0;
  for (int index = 0; index < 200; ++index) {
    scope.spawn([&]() -> Task<> {
      ++started_count;
      std::ignore = co_await drive->append_to_zone(0, Buffer::copy_from(page));
    });
  }
  run_ready_tasks();
  scope.cancel_tasks();
  drive.reset();
  EXPECT_EQ(started_count, 200);
  EXPECT_FALSE(has_ready_tasks());
}

TEST(DriveGeometryTest, NamesTheInvalidField) {
  EXPECT_THAT(validate_geometry({.zone_count = 2}).error().message, testing::HasSubstr("zone_count=2"));
  EXPECT_THAT(validate_geometry({.zone_capacity_bytes = 4096}).error().message, testing::HasSubstr("bytes=4096"));
  EXPECT_THAT(validate_geometry({.block_size = 100}).error().message, testing::HasSubstr("block_size=100"));
}

}  // namespace
}  // namespace zonestore
