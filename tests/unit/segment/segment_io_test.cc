#include <gmock/gmock.h>

#include "fake_target.h"
#include "segment/segment_writer.h"
#include "support/random_bytes.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

constexpr size_t kPayloadSize = 60'000;

class SegmentIoTest : public testing::Test, protected SegmentServicesFixture {
 protected:
  SegmentIoTest() {
    for (size_t index = 0; index < 6; ++index) {
      const TargetInfo& target = view.add_target(index, 100);
      targets.try_emplace(target.target_id, network.get_transport(target.address));
    }
    network.select_fault = [this](const std::string&, const std::string& address, uint16_t method_id) {
      destinations[method_id].push_back(address);
      return MemoryNetwork::Fault::kNone;
    };
  }

  void set_fault(uint32_t target_id, MemoryNetwork::Fault fault) {
    network.set_fault(view.find_target(target_id)->address, fault);
  }
  void pause_target(uint32_t target_id) { set_fault(target_id, MemoryNetwork::Fault::kDropRequest); }

  // Record i holds the random bytes of seed i. Returns the batch that reads the records back.
  Task<RecordBatch> write_records(size_t record_count) {
    std::vector<RecordData> records(record_count);
    for (size_t index = 0; index < record_count; ++index) {
      records[index].payload = Buffer::copy_from(make_random_bytes(kPayloadSize, index));
    }
    const auto locations = co_await writer.write_records(std::move(records));
    RecordBatch batch;
    for (const RecordLocation& location : locations.value()) {
      batch.records.push_back(
          {static_cast<uint32_t>(batch.segments.size()), location.record_number, location.length, 0});
      batch.segments.push_back(segments.at(location.segment_id));
      EXPECT_LT(location.record_number, batch.segments.back().record_limit());
    }
    co_return batch;
  }

  void expect_readable(const RecordBatch& batch) {
    const auto payloads = runtime.run_task(reader.read_records(batch));
    ASSERT_TRUE(payloads) << payloads.error().message;
    for (size_t index = 0; index < batch.records.size(); ++index) {
      EXPECT_TRUE(payloads->at(index).to_string() == make_random_bytes(kPayloadSize, index)) << index;
    }
  }

  void corrupt_first_record(const pb::Replica& replica) {
    targets.at(replica.target_id()).replicas.at(replica.replica_id()).records.at(0).payload =
        Buffer::copy_from(std::string(kPayloadSize, 'x'));
  }

  std::map<uint32_t, FakeTarget> targets;
  std::map<uint16_t, std::vector<std::string>> destinations;  // By method id.
  std::map<SegmentId, pb::Segment> segments;
  SegmentAllocator allocator{services, /*range_id=*/7, /*epoch=*/3, {}};
  SegmentWriter writer{services, allocator,
                       [this](const pb::Segment& segment) { segments[segment.segment_id()] = segment; }};
};

TEST_F(SegmentIoTest, AllocationBypassesSilentTarget) {
  pause_target(1);
  const TimePoint start_time = runtime.get_time();
  for (int count = 0; count < 4; ++count)
    ASSERT_TRUE(runtime.run_task(allocator.allocate_segment(pb::SEGMENT_KIND_LOG)));
  EXPECT_LT(runtime.get_time() - start_time, 40ms);
  EXPECT_TRUE(monitor.is_suspected(1));
  set_fault(1, MemoryNetwork::Fault::kNone);
  runtime.run_for(2s);
  EXPECT_FALSE(monitor.is_suspected(1));
}

TEST_F(SegmentIoTest, BackgroundAllocationKeepsALateTargetButNotASilentOne) {
  const auto is_placed_on_first_target = [&] {
    const PlacementHint hint{.preferred_targets = {1}, .is_background = true};
    return has_target(runtime.run_task(allocator.allocate_segment(pb::SEGMENT_KIND_SURVIVOR, hint)).value().segment, 1);
  };
  network.set_extra_delay(view.find_target(1)->address, 100ms);
  EXPECT_TRUE(is_placed_on_first_target());
  EXPECT_FALSE(monitor.is_suspected(1));
  pause_target(1);
  EXPECT_FALSE(is_placed_on_first_target());
}

TEST_F(SegmentIoTest, AllocationSucceedsIfEveryTargetIsSlow) {
  for (const auto& [target_id, target] : view.get_targets()) network.set_extra_delay(target.address, 400ms);
  EXPECT_TRUE(runtime.run_task(allocator.allocate_segment(pb::SEGMENT_KIND_LOG)));
}

TEST_F(SegmentIoTest, AllocationsUseASaturatedTargetAfterAFewFalseSuspicions) {
  for (size_t index = 6; index < 24; ++index) {
    const TargetInfo& target = view.add_target(index, 100);
    targets.try_emplace(target.target_id, network.get_transport(target.address));
  }
  network.set_extra_delay(view.find_target(1)->address, 60ms);
  int success_count = 0;
  for (int count = 0; count < 50; ++count) {
    const auto allocated = runtime.run_task(allocator.allocate_standby({.preferred_targets = {1}}));
    success_count += has_target(allocated.value().segment, 1) ? 1 : 0;
    for (int other_count = 0; other_count < 10; ++other_count)
      ASSERT_TRUE(runtime.run_task(allocator.allocate_standby({.avoided_targets = {1}})));
    runtime.run_for(200ms);
  }
  EXPECT_GT(success_count, 30);
  runtime.run_for(60s);
  EXPECT_LT(monitor.get_hedge_delay(), 30ms);
}

TEST_F(SegmentIoTest, ReadsAreNotHedgedIfEveryTargetIsSlow) {
  const RecordBatch batch = runtime.run_task(write_records(1));
  for (const auto& [target_id, target] : view.get_targets()) network.set_extra_delay(target.address, 200ms);
  for (int count = 0; count < 32; ++count) expect_readable(batch);
  destinations.clear();
  expect_readable(batch);
  EXPECT_EQ(destinations[kReadExtents.id].size(), 1);
}

TEST_F(SegmentIoTest, SegmentIsPinnedUntilLastPinIsDestroyed) {
  AllocatedSegment allocated = runtime.run_task(allocator.allocate_segment(pb::SEGMENT_KIND_LOG)).value();
  const SegmentId segment_id = allocated.segment.segment_id();
  SegmentPin second_pin = allocator.pin_segment(segment_id);
  allocated.pin.reset();
  EXPECT_TRUE(allocator.is_pinned(segment_id));
  second_pin.reset();
  EXPECT_FALSE(allocator.is_pinned(segment_id));
}

TEST_F(SegmentIoTest, SupervisedCallEndsEarlyOnSilentTarget) {
  pause_target(1);
  const TimePoint start_time = runtime.get_time();
  pb::Replica replica;
  replica.set_target_id(1);
  EXPECT_TRUE(
      has_error(runtime.run_task(monitor.call_responsive_target(replica, kReportZones, {}, 60s)), ErrorCode::kTimeout));
  EXPECT_LT(runtime.get_time() - start_time, 1s);
}

TEST_F(SegmentIoTest, ConcurrentWritesRollOverAndSealFullSegments) {
  std::vector<Task<RecordBatch>> writes;
  writes.push_back(write_records(50));
  writes.push_back(write_records(30));
  for (const RecordBatch& batch : runtime.run_task(when_all(std::move(writes)))) expect_readable(batch);
  EXPECT_EQ(segments.size(), 5);
  EXPECT_EQ(destinations[kSealSegment.id].size(), 4 * kReplicaCount);
  EXPECT_EQ(std::ranges::count_if(segments, [&](const auto& entry) { return allocator.is_pinned(entry.first); }), 1);
}

TEST_F(SegmentIoTest, WriterLeavesSegmentOfPausedTarget) {
  const pb::Segment first = runtime.run_task(write_records(1)).segments[0];
  pause_target(first.replicas(1).target_id());
  const RecordBatch batch = runtime.run_task(write_records(3));
  EXPECT_NE(batch.segments[0].segment_id(), first.segment_id());
  for (const pb::Replica& replica : batch.segments[0].replicas()) {
    EXPECT_EQ(targets.at(replica.target_id()).replicas.at(replica.replica_id()).records.size(), 3);
  }
}

TEST_F(SegmentIoTest, UrgentWriterLeavesTwoPausedTargetsAfterOneProbe) {
  const pb::Segment first = runtime.run_task(write_records(1)).segments[0];
  for (const int index : {0, 1}) pause_target(first.replicas(index).target_id());
  writer.set_urgent(true);
  const TimePoint start_time = runtime.get_time();
  EXPECT_NE(runtime.run_task(write_records(1)).segments[0].segment_id(), first.segment_id());
  EXPECT_LT(runtime.get_time() - start_time, 40ms);
}

TEST_F(SegmentIoTest, RetiredSegmentIsUnpinnedAndUnused) {
  const SegmentId segment_id = runtime.run_task(write_records(1)).segments[0].segment_id();
  writer.retire_segment(segment_id);
  EXPECT_FALSE(allocator.is_pinned(segment_id));
  EXPECT_NE(runtime.run_task(write_records(1)).segments[0].segment_id(), segment_id);
}

TEST_F(SegmentIoTest, ReadsAreBatchedAndSpreadOverReplicas) {
  const RecordBatch batch = runtime.run_task(write_records(10));
  for (int count = 0; count < 30; ++count) expect_readable(batch);
  const auto& addresses = destinations[kReadExtents.id];
  EXPECT_EQ(addresses.size(), 30);
  EXPECT_EQ(std::set(addresses.begin(), addresses.end()).size(), kReplicaCount);
}

TEST_F(SegmentIoTest, ReadsAvoidASlowReplicaUntilItRecovers) {
  const RecordBatch batch = runtime.run_task(write_records(1));
  const std::string address = view.find_target(batch.segments[0].replicas(0).target_id())->address;
  const auto count_reads = [&] {
    destinations.clear();
    for (int count = 0; count < 300; ++count) {
      expect_readable(batch);
      runtime.run_for(100ms);
    }
    return std::ranges::count(destinations[kReadExtents.id], address);
  };
  for (const auto& [target_id, target] : view.get_targets()) network.set_extra_delay(target.address, 2ms);
  network.set_extra_delay(address, 20ms);  // Below the hedge delay.
  EXPECT_LT(count_reads(), 15);
  network.set_extra_delay(address, 2ms);
  count_reads();
  EXPECT_GT(count_reads(), 70);
}

TEST_F(SegmentIoTest, ReadsAreNotHedgedAmongEquallySlowReplicas) {
  const RecordBatch slow_batch = runtime.run_task(write_records(1));
  writer.retire_segment(slow_batch.segments[0].segment_id());
  const RecordBatch fast_batch = runtime.run_task(write_records(1));
  for (const auto& [target_id, target] : view.get_targets())
    network.set_extra_delay(target.address, has_target(slow_batch.segments[0], target_id) ? 100ms : 2ms);
  const auto count_requests = [&] {
    destinations.clear();
    for (int count = 0; count < 20; ++count) {
      expect_readable(slow_batch);
      for (int fast_count = 0; fast_count < 19; ++fast_count) expect_readable(fast_batch);
    }
    return destinations[kReadExtents.id].size();
  };
  count_requests();
  EXPECT_LT(count_requests(), 405);  // For 400 reads.
}

TEST_F(SegmentIoTest, OneHedgeOfAReadAvoidsTwoPausedTargets) {
  const RecordBatch batch = runtime.run_task(write_records(10));
  pause_target(batch.segments[0].replicas(0).target_id());
  pause_target(batch.segments[0].replicas(1).target_id());
  const TimePoint start_time = runtime.get_time();
  for (int count = 0; count < 20; ++count) expect_readable(batch);
  EXPECT_LT(runtime.get_time() - start_time, 70ms);
  EXPECT_GT(runtime.get_time() - start_time, 60ms);
}

TEST_F(SegmentIoTest, ReadFallsBackFromCorruptReplicasAndReportsThem) {
  const RecordBatch batch = runtime.run_task(write_records(2));
  corrupt_first_record(batch.segments[0].replicas(0));
  corrupt_first_record(batch.segments[0].replicas(1));
  for (int count = 0; count < 10; ++count) expect_readable(batch);
  const auto& addresses = destinations[kVerifyRecord.id];
  EXPECT_EQ(std::set(addresses.begin(), addresses.end()).size(), 2);
  corrupt_first_record(batch.segments[0].replicas(2));
  EXPECT_TRUE(has_error(runtime.run_task(reader.read_records(batch)), ErrorCode::kCorruption));
}

TEST_F(SegmentIoTest, CorruptLeftoverOfAMovedSegmentIsNotReportedAsCorruption) {
  const RecordBatch batch = runtime.run_task(write_records(1));
  corrupt_first_record(batch.segments[0].replicas(0));
  for (const int index : {1, 2}) targets.at(batch.segments[0].replicas(index).target_id()).replicas.clear();
  EXPECT_TRUE(has_error(runtime.run_task(reader.read_records(batch)), ErrorCode::kNotFound));
}

TEST_F(SegmentIoTest, MovedSegmentFailsFastOnDrivesThatCannotProveItsAbsence) {
  RecordBatch batch = runtime.run_task(write_records(1));
  batch.fails_fast_if_absent = true;
  for (auto& [target_id, target] : targets) {
    target.replicas.clear();
    target.missing_presence = Presence::kUnknown;
  }
  pause_target(batch.segments[0].replicas(0).target_id());
  const TimePoint start_time = runtime.get_time();
  EXPECT_FALSE(runtime.run_task(reader.read_records(batch)));
  EXPECT_LT(runtime.get_time() - start_time, 1s);
}

TEST_F(SegmentIoTest, ReadRejectsWrongTagOrLength) {
  RecordBatch batch = runtime.run_task(write_records(1));
  batch.records[0].content_tag = 99;
  EXPECT_TRUE(has_error(runtime.run_task(reader.read_records(batch)), ErrorCode::kCorruption));
  batch.records[0] = {.length = kPayloadSize - 1};
  EXPECT_TRUE(has_error(runtime.run_task(reader.read_records(batch)), ErrorCode::kCorruption));
}

TEST_F(SegmentIoTest, SearchFindsReplicasThatOutdatedListOmits) {
  RecordBatch batch = runtime.run_task(write_records(1));
  for (pb::Replica& replica : *batch.segments[0].mutable_replicas()) replica.set_replica_id(1);
  EXPECT_TRUE(has_error(runtime.run_task(reader.read_records(batch)), ErrorCode::kNotFound));
  batch.search_all_targets = true;
  expect_readable(batch);
  batch.segments[0].set_segment_id(1);
  EXPECT_TRUE(has_error(runtime.run_task(reader.read_records(batch)), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace zonestore
