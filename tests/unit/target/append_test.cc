#include <numeric>

#include "protocol/keys.h"
#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using AppendTest = TargetFixture;
using FencingTest = TargetFixture;
using ReportTest = TargetFixture;

void set_last_record_field(RecordList& records, uint32_t RecordFields::* field, uint32_t value) {
  const RecordList original = std::exchange(records, {});
  for (auto [fields, metadata] : original) {
    if (records.size() + 1 == original.size()) fields.*field = value;
    records.add_record(fields, metadata);
  }
}

TEST_F(AppendTest, FlushesRecordsBeforeTheReply) {
  const pb::Replica replica = create_replica(0);
  std::vector<uint32_t> record_numbers(60);
  std::iota(record_numbers.begin(), record_numbers.end(), 1);
  ASSERT_THAT(append_records(replica, record_numbers), is_successful());
  EXPECT_EQ(locate_zone(replica).summary.records.size(), 60);
  EXPECT_EQ(read_presences(replica, 62), "A" + std::string(60, 'P') + "A");
}

TEST_F(AppendTest, StoresConcurrentDuplicatesOnce) {
  const pb::Replica replica = create_replica(0);
  std::vector<Task<Result<void>>> appends;
  while (appends.size() < 5) appends.push_back(start_append(replica, {0}));
  EXPECT_THAT(runtime.run_task(when_all(std::move(appends))), testing::Each(is_successful()));
  EXPECT_THAT(append_records(replica, {0}), is_successful());
  EXPECT_LT(media[0][0].get_zone_table().get_written_bytes(locate_zone(replica).zone_id), 2 * kPayloadSize);
}

TEST_F(AppendTest, RejectsOtherContentForAStoredRecordNumber) {
  auto [request, payload] = make_append(create_replica(0, {0}), {1});
  set_last_record_field(request.records, &RecordFields::record_number, 0);
  EXPECT_THAT(call_target(0, kAppendRecords, request, payload), fails_with(ErrorCode::kInvalidArgument));
}

TEST_F(AppendTest, StoresNothingOfAMalformedRequest) {
  const pb::Replica replica = create_replica(0);
  auto [request, payload] = make_append(replica, {0, 1});
  EXPECT_THAT(call_target(0, kAppendRecords, request, payload.slice(0, 4000)), fails_with(ErrorCode::kInvalidArgument));
  set_last_record_field(request.records, &RecordFields::payload_crc32c, 1);
  EXPECT_THAT(call_target(0, kAppendRecords, request, payload), fails_with(ErrorCode::kCorruption));
  EXPECT_THAT(append_records(replica, {1, 1}), fails_with(ErrorCode::kInvalidArgument));
  EXPECT_EQ(read_presences(replica, 2), "AA");
  // The rejected requests have consumed no write index, which a scan would take for damage.
  ASSERT_THAT(append_records(replica, {0}), is_successful());
  ASSERT_THAT(append_records(replica, {1}), is_successful());
  start_target(0);
  EXPECT_FALSE(seal_replica(replica).value().damaged());
  EXPECT_EQ(read_presences(replica, 3), "PPA");
}

TEST_F(AppendTest, KeepsRoomForTheFooterInAFullReplica) {
  const pb::Replica replica = create_replica(0);
  uint32_t record_count = 0;
  while (append_records(replica, {record_count})) ++record_count;
  EXPECT_THAT(append_records(replica, {record_count}), fails_with(ErrorCode::kZoneFull));
  EXPECT_GT(record_count * kPayloadSize, geometry.zone_capacity_bytes * 9 / 10);
  ASSERT_THAT(seal_replica(replica), is_successful());
  runtime.run_for(1s);
  config.offset_cache_bytes = 0;
  start_target(0);
  EXPECT_EQ(read_presences(replica, record_count + 1), std::string(record_count, 'P') + "A");
}

TEST_F(AppendTest, FailedAppendSealsTheReplicaWithoutDamage) {
  const pb::Replica replica = create_replica(0, {0});
  media[0][0].get_faults().append_failure_probability = 1;
  EXPECT_THAT(append_records(replica, {1}), fails_with(ErrorCode::kIoError));
  media[0][0].get_faults().append_failure_probability = 0;
  EXPECT_THAT(append_records(replica, {2}), fails_with(ErrorCode::kFenced));
  runtime.run_for(1s);
  start_target(0);
  EXPECT_EQ(read_presences(replica, 3), "PAA");
}

TEST_F(AppendTest, FailedFlushFailsTheDrive) {
  const pb::Replica replica = create_replica(0, {0});
  media[0][0].get_faults().flush_failure_probability = 1;
  EXPECT_THAT(append_records(replica, {1}), fails_with(ErrorCode::kIoError));
  EXPECT_EQ(get_drive_report(0).state(), pb::DRIVE_STATE_FAILED);
  EXPECT_THAT(seal_replica(replica), fails_with(ErrorCode::kUnavailable));
  EXPECT_EQ(read_presences(replica, 2), "UU");
}

TEST_F(FencingTest, SealWaitsForAppendsInFlightAndRejectsLaterOnes) {
  const pb::Replica replica = create_replica(0);
  media[0][0].get_faults().min_latency = 10ms;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { EXPECT_THAT(co_await start_append(replica, {0}), is_successful()); });
  runtime.run_for(1ms);
  EXPECT_THAT(list_records(replica), ElementsAre(0));
  EXPECT_THAT(append_records(replica, {1}), fails_with(ErrorCode::kFenced));
  EXPECT_THAT(append_records(replica, {0}), fails_with(ErrorCode::kFenced));
  EXPECT_THAT(append_records(replica, {}), fails_with(ErrorCode::kFenced));
}

TEST_F(FencingTest, ReadBarrierNeedsNoDriveCommand) {
  const pb::Replica replica = create_replica(0, {0});
  media[0][0].get_faults().is_paused = true;
  EXPECT_THAT(append_records(replica, {}), is_successful());
}

TEST_F(FencingTest, RestartSealsWrittenAndUnwrittenReplicas) {
  const std::array replicas{create_replica(0), create_replica(0, {0})};
  start_target(0);
  for (const pb::Replica& replica : replicas) {
    EXPECT_THAT(append_records(replica, {}), fails_with(ErrorCode::kFenced));
    const pb::ReadSummaryResponse summary = seal_replica(replica).value();
    EXPECT_TRUE(summary.restarted());
    EXPECT_FALSE(summary.damaged() || summary.torn_tail());
  }
  EXPECT_THAT(list_records(replicas[1]), ElementsAre(0));
}

TEST_F(FencingTest, DuplicateAllocationDoesNotUndoASealOrReset) {
  const pb::ReplicaHeader header = make_header();
  const pb::Replica replica = allocate_replica(0, header).value();
  EXPECT_EQ(allocate_replica(0, header).value().SerializeAsString(), replica.SerializeAsString());
  EXPECT_FALSE(seal_replica(replica).value().restarted());
  EXPECT_THAT(allocate_replica(0, header), fails_with(ErrorCode::kFenced));
  ASSERT_THAT(reset_replica(replica), is_successful());
  EXPECT_THAT(allocate_replica(0, header), fails_with(ErrorCode::kFenced));
  EXPECT_THAT(append_records(replica, {}), fails_with(ErrorCode::kFenced));
}

TEST_F(FencingTest, DuplicateAllocationAfterARestartDoesNotAdmitTheOldWriter) {
  const std::array headers{make_header(), make_header()};
  const std::array replicas{allocate_replica(0, headers[0]).value(), allocate_replica(0, headers[1]).value()};
  start_target(0);
  ASSERT_THAT(allocate_replica(0, headers[0]), is_successful());
  EXPECT_THAT(append_records(replicas[0], {0}), fails_with(ErrorCode::kFenced));
  EXPECT_TRUE(seal_replica(replicas[0]).value().restarted());
  ASSERT_THAT(seal_replica(replicas[1]), is_successful());
  EXPECT_THAT(allocate_replica(0, headers[1]), fails_with(ErrorCode::kFenced));
}

TEST_F(ReportTest, PagesSummariesAndZoneReports) {
  config.max_page_entry_count = 2;
  start_target(0);
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = create_replica(0, {5, 0, 3, 1});
  request.set_min_lsn(2);
  const auto first_page = call_target(0, kReadSummary, request).value();
  EXPECT_EQ(first_page.records(0).record_number(), 1);
  EXPECT_EQ(first_page.next_record_number(), 5);
  request.set_first_record_number(5);
  EXPECT_FALSE(call_target(0, kReadSummary, request).value().has_next_record_number());

  create_replica(0);
  create_replica(0);
  pb::ReportZonesRequest report_request;
  report_request.set_first_replica_id(report_zones(0).next_replica_id());
  EXPECT_EQ(call_target(0, kReportZones, report_request).value().entries_size(), 1);
}

TEST_F(ReportTest, RecoversIntervalsRootSequencesAndRecordLimits) {
  pb::ReplicaHeader header = make_header();
  *header.mutable_interval() = make_interval(std::string(1032, 'c'), std::string(1032, 'f'));
  auto [append, payload] = make_append(allocate_replica(0, header).value(), {4});
  append.root_sequence = 17;
  ASSERT_THAT(call_target(0, kAppendRecords, append, payload), is_successful());
  start_target(0);
  runtime.run_for(1s);

  pb::GetRootSequenceRequest request;
  *request.mutable_interval() = make_interval("e", "");
  EXPECT_EQ(call_target(0, kGetRootSequence, request).value().root_sequence(), 17);
  *request.mutable_interval() = make_interval("g", "");
  EXPECT_EQ(call_target(0, kGetRootSequence, request).value().root_sequence(), 0);
  EXPECT_EQ(report_zones(0).entries(0).record_limit(), 5);
  pb::ReportZonesRequest report_request;
  *report_request.mutable_interval() = make_interval("e", "");
  EXPECT_EQ(call_target(0, kReportZones, report_request).value().entries_size(), 0);
}

}  // namespace
}  // namespace zonestore
