#include <numeric>

#include "protocol/relayed_copy_methods.h"
#include "support/coded_segment.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

using Fault = MemoryNetwork::Fault;

// Target 0 is the destination of every copy.
class CopyTest : public TargetFixture {
 public:
  CopyRecordsRequest make_gc_request(const std::vector<pb::Replica>& sources,
                                     const std::vector<uint32_t>& record_numbers) {
    gc_destination = allocate_replica(0, make_header(pb::SEGMENT_KIND_SURVIVOR)).value();
    CopyRecordsRequest request{.destination = gc_destination};
    const CopyRecordsRequest::Source source = request.add_source(sources);
    for (const uint32_t record_number : record_numbers) request.records.push_back({source, record_number});
    return request;
  }

  pb::CopyReplicaRequest make_repair_request(const std::vector<pb::Replica>& sources, uint32_t record_limit) {
    pb::CopyReplicaRequest request;
    *request.mutable_destination() = allocate_replica(0, make_header(pb::SEGMENT_KIND_LOG, true)).value();
    request.mutable_sources()->Add(sources.begin(), sources.end());
    request.set_record_limit(record_limit);
    return request;
  }

  pb::RelayCopyRequest make_relayed_request(const CopyRecordsRequest& copy) {
    pb::RelayCopyRequest request;
    request.set_copy_records(std::string(copy.encode().view()));
    for (const size_t target_index : {1, 2})
      *request.add_additional_destinations() =
          allocate_replica(target_index, make_header(pb::SEGMENT_KIND_SURVIVOR)).value();
    return request;
  }

  void expect_repair_to_need_target_2(const pb::CopyReplicaRequest& request) {
    network.set_fault("target-2", Fault::kDropRequest);
    EXPECT_THAT(call_target(0, kCopyReplica, request), fails_with(ErrorCode::kUnavailable));
    network.set_fault("target-2", Fault::kNone);
    EXPECT_THAT(call_target(0, kCopyReplica, request), is_successful());
    EXPECT_EQ(read_presences(request.destination(), 4), "PPPA");
  }

  pb::Replica gc_destination;
};

TEST_F(CopyTest, RenumbersRecordsFromALocalSourceWithoutUsingTheNetwork) {
  std::vector<uint32_t> record_numbers(70);
  std::iota(record_numbers.rbegin(), record_numbers.rend(), 5);
  const auto request =
      make_gc_request({create_replica(1, record_numbers), create_replica(0, record_numbers)}, record_numbers);
  network.select_fault = [](const std::string&, const std::string&, uint16_t method_id) {
    EXPECT_NE(method_id, kReadExtents.id);
    return Fault::kNone;
  };
  ASSERT_THAT(call_target(0, kCopyRecords, request), is_successful());
  ASSERT_THAT(call_target(0, kCopyRecords, request), is_successful());
  network.select_fault = nullptr;
  EXPECT_EQ(read_presences(gc_destination, 71), std::string(70, 'P') + "A");
  EXPECT_EQ(seal_replica(gc_destination).value().records(0).metadata(), "74");
}

TEST_F(CopyTest, TakesDamagedRecordsFromOtherReplicasAndReportsThem) {
  const std::vector sources{create_replica(0, {0, 1}), create_replica(1, {0, 1}), create_replica(2, {0, 1})};
  corrupt_payload(sources[1], 0);
  corrupt_payload(sources[2], 1);
  corrupt_payload(sources[0], 0);
  corrupt_payload(sources[0], 1);
  const auto request = make_gc_request(sources, {0, 1});
  ASSERT_THAT(call_target(0, kCopyRecords, request), is_successful());
  EXPECT_EQ(read_presences(gc_destination, 2), "PP");
  EXPECT_TRUE(report_zones(1).entries(0).damaged() || report_zones(2).entries(0).damaged());
}

TEST_F(CopyTest, RelaysOnlyIntactRecordsToTheOtherDestinations) {
  std::vector<uint32_t> record_numbers(70);
  std::iota(record_numbers.rbegin(), record_numbers.rend(), 5);
  const std::vector sources{create_replica(0, record_numbers), create_replica(1, record_numbers)};
  corrupt_payload(sources[0], 20);
  const pb::RelayCopyRequest request = make_relayed_request(make_gc_request(sources, record_numbers));
  ASSERT_THAT(call_target(0, kRelayCopy, request), is_successful());
  for (const pb::Replica& replica :
       {gc_destination, request.additional_destinations(0), request.additional_destinations(1)}) {
    EXPECT_EQ(read_presences(replica, 71), std::string(70, 'P') + "A");
    EXPECT_EQ(seal_replica(replica).value().records(54).metadata(), "20");
  }
}

TEST_F(CopyTest, RelayedCopyFailsUnlessEveryDestinationHasTheRecords) {
  pb::RelayCopyRequest request = make_relayed_request(make_gc_request({create_replica(0, {0, 1})}, {0, 1}));
  ASSERT_THAT(seal_replica(request.additional_destinations(1)), is_successful());
  EXPECT_THAT(call_target(0, kRelayCopy, request), fails_with(ErrorCode::kFenced));
  *request.add_additional_destinations() = gc_destination;
  EXPECT_THAT(call_target(0, kRelayCopy, request), fails_with(ErrorCode::kInvalidArgument));
}

TEST_F(CopyTest, RepairRefusesTheUnionOfMembersOfACodedSegment) {
  pb::CopyReplicaRequest request = make_repair_request({create_replica(1, {0, 1}), create_replica(2, {0, 1})}, 2);
  request.mutable_sources(1)->set_member_index(1);
  EXPECT_THAT(call_target(0, kCopyReplica, request), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_EQ(read_presences(request.destination(), 2), "AA");

  pb::ReplicaHeader header = make_header(pb::SEGMENT_KIND_SURVIVOR, /*is_repair_copy=*/true);
  *header.mutable_coding() = make_coding(2, 2, 2);
  *request.mutable_destination() = allocate_replica(0, header).value();
  request.mutable_sources(1)->clear_member_index();
  EXPECT_FALSE(call_target(0, kCopyReplica, request));
  EXPECT_EQ(read_presences(request.destination(), 2), "AA");
}

class InlineCopyTest : public CopyTest {
 public:
  InlineCopyTest() { uses_memory_drives = true; }
};

TEST_F(InlineCopyTest, AppendsCopiesAndReadsRecords) {
  std::vector<uint32_t> record_numbers(70);
  std::iota(record_numbers.begin(), record_numbers.end(), 0);
  const pb::Replica source = create_replica(0, {0, 1});
  const BufferChain other_payload = make_append(source, {3}).payload;
  EXPECT_THAT(call_target(0, kAppendRecords, make_append(source, {2}).message, other_payload),
              fails_with(ErrorCode::kCorruption));
  EXPECT_EQ(read_presences(source, 3), "PPA");
  ASSERT_THAT(append_records(source, record_numbers), is_successful());
  ASSERT_THAT(call_target(0, kCopyRecords, make_gc_request({source}, record_numbers)), is_successful());
  ASSERT_THAT(reset_replica(source), is_successful());
  EXPECT_EQ(read_presences(gc_destination, 71), std::string(70, 'P') + "A");
  EXPECT_EQ(list_records(gc_destination), record_numbers);
}

TEST_F(CopyTest, FailsForAMissingRecordOrAnInvalidSourceIndex) {
  auto request = make_gc_request({create_replica(1, {0})}, {0, 1});
  EXPECT_THAT(call_target(0, kCopyRecords, request), fails_with(ErrorCode::kUnavailable));
  request.records[1].source.first_index = 1;
  EXPECT_THAT(call_target(0, kCopyRecords, request), fails_with(ErrorCode::kInvalidArgument));
}

TEST_F(CopyTest, RepairCopiesTheUnionAndSealsEveryReplica) {
  const auto request = make_repair_request({create_replica(1, {0, 1, 4}), create_replica(2, {0, 1, 2})}, 2);
  EXPECT_THAT(append_records(request.destination(), {}), fails_with(ErrorCode::kFenced));
  ASSERT_THAT(call_target(0, kCopyReplica, request), is_successful());
  ASSERT_THAT(call_target(0, kCopyReplica, request), is_successful());
  EXPECT_TRUE(report_zones(0).entries(0).sealed());
  EXPECT_THAT(append_records(request.sources(0), {}), fails_with(ErrorCode::kFenced));
  EXPECT_THAT(list_records(request.destination()), testing::ElementsAre(0, 1, 2, 4));
}

TEST_F(CopyTest, RepairFromACompleteSourceDoesNotWaitForAnUnreachableOne) {
  const auto request = make_repair_request({create_replica(1, {0, 1}), create_replica(2, {0, 1})}, 2);
  network.set_fault("target-1", Fault::kDropRequest);
  const TimePoint start_time = runtime.get_time();
  EXPECT_THAT(call_target(0, kCopyReplica, request), is_successful());
  EXPECT_LT(runtime.get_time() - start_time, 1s);
}

TEST_F(CopyTest, AdmitsMoreCopiesAtAHigherPriority) {
  const std::vector sources{create_replica(1, {0})};
  media[1][0].get_faults().is_paused = true;
  TaskScope copies;
  std::vector<ErrorCode> errors;
  const auto start_copy = [&](pb::CopyPriority priority) {
    pb::CopyReplicaRequest request = make_repair_request(sources, 1);
    request.set_priority(priority);
    copies.spawn([&, request]() -> Task<> {
      if (const auto reply = co_await start_call(0, kCopyReplica, request); !reply)
        errors.push_back(reply.error().code);
    });
    runtime.run_for(10ms);
    return std::exchange(errors, {});
  };
  for (const auto priority : {pb::COPY_PRIORITY_MOVE, pb::COPY_PRIORITY_REPAIR}) {
    EXPECT_THAT(start_copy(priority), testing::IsEmpty());
    EXPECT_THAT(start_copy(priority), testing::ElementsAre(ErrorCode::kOverloaded));
  }
  EXPECT_THAT(start_copy(pb::COPY_PRIORITY_LAST_COPY), testing::IsEmpty());
  media[1][0].get_faults().is_paused = false;
  runtime.run_for(2s);
  EXPECT_THAT(start_copy(pb::COPY_PRIORITY_MOVE), testing::IsEmpty());
  runtime.run_task(copies.join_tasks());
}

TEST_F(CopyTest, RepairRejectsAShortSoleSource) {
  expect_repair_to_need_target_2(make_repair_request({create_replica(1, {0, 1}), create_replica(2, {0, 1, 2})}, 3));
}

TEST_F(CopyTest, RepairRejectsADamagedSoleSource) {
  const std::vector sources{create_replica(1, {0, 1, 2}), create_replica(2, {0, 1, 2})};
  corrupt_payload(sources[0], 1);
  start_target(1);
  expect_repair_to_need_target_2(make_repair_request(sources, 3));
}

TEST_F(CopyTest, RepairRejectsASoleSourceWhoseTornTailMayHideARecord) {
  const std::vector sources{create_replica(1, {0, 2, 1}), create_replica(2, {0, 1, 2})};
  corrupt_payload(sources[0], 1);
  start_target(1);
  ASSERT_FALSE(seal_replica(sources[0]).value().damaged());
  expect_repair_to_need_target_2(make_repair_request(sources, 3));
}

TEST_F(CopyTest, RepairRejectsARestartedSoleSourceWithAGap) {
  const std::vector sources{create_replica(1, {0, 2}), create_replica(2, {0, 1, 2})};
  start_target(1);
  expect_repair_to_need_target_2(make_repair_request(sources, 3));
}

// Both drives may have been rolled back, and the third target may only be booting late.
TEST_F(CopyTest, RepairRejectsTwoRestartedSourcesWithTheSameGap) {
  const std::vector sources{create_replica(0, {0, 2}), create_replica(1, {0, 2}), create_replica(2, {0, 1, 2})};
  start_target(0);
  start_target(1);
  expect_repair_to_need_target_2(make_repair_request(sources, 3));
}

TEST_F(CopyTest, RepairAwaitsTheThirdSourceAlsoAfterItsRestartGracePeriod) {
  const std::vector sources{create_replica(0, {0, 2}), create_replica(1, {0, 2}), create_replica(2, {0, 1, 2})};
  start_target(0);
  start_target(1);
  targets[2].reset();
  runtime.run_for(2min);
  EXPECT_THAT(call_target(0, kCopyReplica, make_repair_request(sources, 3)), fails_with(ErrorCode::kUnavailable));
}

TEST_F(CopyTest, RepairExcusesOneReplacedDriveButNotTwo) {
  const std::vector sources{create_replica(0, {0, 2}), create_replica(1, {0, 2}), create_replica(2, {0, 2})};
  const auto replace_drive = [&](size_t index) {
    targets[index].reset();
    media[index][0].wipe_content();
    start_target(index);
  };
  start_target(0);
  start_target(1);
  replace_drive(2);
  EXPECT_THAT(call_target(0, kCopyReplica, make_repair_request(sources, 3)), is_successful());
  replace_drive(1);
  EXPECT_THAT(call_target(0, kCopyReplica, make_repair_request(sources, 3)), fails_with(ErrorCode::kUnavailable));
}

TEST_F(CopyTest, RepairDoesNotOmitARecordBecauseTwoRestartedSourcesLackIt) {
  const std::vector sources{create_replica(0, {0, 2}), create_replica(1, {0, 2}), create_replica(2, {0, 1, 2})};
  start_target(0);
  start_target(1);
  const auto request = make_repair_request(sources, 3);
  network.select_fault = [](const std::string&, const std::string& destination, uint16_t method_id) {
    return destination == "target-2" && method_id == kReadExtents.id ? Fault::kDropRequest : Fault::kNone;
  };
  EXPECT_THAT(call_target(0, kCopyReplica, request), fails_with(ErrorCode::kUnavailable));
}

TEST_F(CopyTest, ReportsAGapFoundAtRestartWithoutAScrub) {
  create_replica(0, {0, 2});
  EXPECT_FALSE(report_zones(0).entries(0).damaged());
  // The first restart scans the zone, and the second finds its footer.
  for (int count = 0; count < 2; ++count) {
    start_target(0);
    runtime.run_for(200ms);
    EXPECT_TRUE(report_zones(0).entries(0).damaged());
  }
}

TEST_F(CopyTest, RepairFailsRatherThanOmitAnUnreadableRecord) {
  const auto request = make_repair_request({create_replica(1, {0, 1, 2}), create_replica(2, {0, 1, 2})}, 3);
  corrupt_payload(request.sources(0), 1);
  expect_repair_to_need_target_2(request);
}

TEST_F(CopyTest, RepairOmitsAnUnreadableUncommittedRecord) {
  const auto request = make_repair_request({create_replica(1, {0, 1}), create_replica(2, {0})}, 1);
  corrupt_payload(request.sources(0), 1);
  EXPECT_THAT(call_target(0, kCopyReplica, request), is_successful());
  EXPECT_EQ(read_presences(request.destination(), 2), "PA");
}

class PackedRoundTest : public CopyTest {
 protected:
  PackedRoundTest() { geometry.block_size = 4096; }
};

TEST_F(PackedRoundTest, RoundsOfAnyLengthFitInTheZoneAndInItsRepairCopy) {
  for (const size_t round_length : {1, 3, 8, 20, 100}) {
    const pb::Replica replica = create_replica(1);
    uint64_t free_bytes = get_replica_capacity(geometry.zone_capacity_bytes, geometry.block_size);
    uint32_t record_count = 0;
    while (true) {
      PackedRunFootprint footprint(geometry.block_size);
      std::vector<uint32_t> record_numbers;
      while (record_numbers.size() < round_length &&
             footprint.try_add_record(std::to_string(record_count).size(), kPayloadSize, free_bytes)) {
        record_numbers.push_back(record_count++);
      }
      if (record_numbers.empty()) break;
      free_bytes -= footprint.get_bytes();
      ASSERT_THAT(append_records(replica, record_numbers), is_successful()) << round_length;
    }
    if (round_length >= kMinPackedRunLength)
      EXPECT_GT(record_count, geometry.zone_capacity_bytes / geometry.block_size);
    const pb::CopyReplicaRequest request = make_repair_request({replica}, record_count);
    ASSERT_THAT(call_target(0, kCopyReplica, request), is_successful()) << round_length;
    EXPECT_EQ(read_presences(request.destination(), record_count), std::string(record_count, 'P'));
  }
}

}  // namespace
}  // namespace zonestore
