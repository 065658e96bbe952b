#include "recovery/copy_verifier.h"

#include <gtest/gtest.h>

#include "protocol/committed_records.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

// One segment of five records. Of its replicas, only the first is on a drive that serves.
class CopyVerifierTest : public testing::Test, public SegmentServicesFixture {
 protected:
  CopyVerifierTest() {
    view.add_target(/*domain_index=*/0, /*zone_count=*/100);
    dispatcher.register_handler(
        kReportZones,
        [this](const pb::ReportZonesRequest&) -> Task<Result<pb::ReportZonesResponse>> { co_return report; });
    dispatcher.register_handler(
        kReadSummary,
        [this](const pb::ReadSummaryRequest&) -> Task<Result<pb::ReadSummaryResponse>> { co_return summary; });
    segment.set_record_limit(5);
    for (uint32_t id = 1; id <= kReplicaCount; ++id) {
      pb::Replica& replica = *segment.add_replicas();
      replica.set_replica_id(id);
      replica.set_target_id(id);
      replica.set_drive_id(id);
    }
    report.add_healthy_drive_ids(1);
    *report.add_entries()->mutable_replica() = segment.replicas(0);
    report.mutable_entries(0)->set_record_limit(5);
  }

  bool verify_copies() {
    runtime.run_task(verifier.verify_copies({}, {{1, segment}}));
    return verifier.has_verified_copies();
  }

  void request_scrub() {
    for (const uint32_t target_id : {2, 3}) {
      view.add_target(/*domain_index=*/target_id, /*zone_count=*/100);
      view.edit_target(target_id).is_up = false;
    }
    services.scrub_id = 1;
  }

  void expect_scrub_only_without_references(const pb::RangeRoot& root) {
    request_scrub();
    const SegmentMap segments{{1, segment}};
    runtime.run_task(verifier.scrub_copies(root, segments));
    EXPECT_EQ(verifier.get_scrub_id(), 0);
    is_referenced = false;
    runtime.run_task(verifier.scrub_copies(root, segments));
    EXPECT_EQ(verifier.get_scrub_id(), 1);
  }

  RpcDispatcher dispatcher{network.get_transport("target-1")};
  bool is_referenced = true;
  CopyVerifier verifier{services, [this](SegmentId) -> Task<bool> { co_return is_referenced; }};
  pb::Segment segment;
  pb::ReportZonesResponse report;
  pb::ReadSummaryResponse summary;
};

TEST_F(CopyVerifierTest, OneCompleteReplicaSufficesUntilTheTopologyChanges) {
  EXPECT_TRUE(verify_copies());
  view.edit_target(1).is_up = false;
  EXPECT_FALSE(verifier.has_verified_copies());
  EXPECT_FALSE(verify_copies());
}

TEST_F(CopyVerifierTest, ShortReplicaDoesNotSuffice) {
  report.mutable_entries(0)->set_record_limit(4);
  EXPECT_FALSE(verify_copies());
}

TEST_F(CopyVerifierTest, SegmentCountsAsReleasedOnlyIfAnInspectedDriveLacksIt) {
  report.Clear();
  EXPECT_FALSE(verify_copies());
  report.add_healthy_drive_ids(1);
  EXPECT_TRUE(verify_copies());
}

TEST_F(CopyVerifierTest, AbsentReplicaOfAReferencedSegmentFailsTheScrub) {
  report.clear_entries();
  expect_scrub_only_without_references({});
}

TEST_F(CopyVerifierTest, AbsentReplicaFailsTheScrubOfEveryRangeThatRefersToIt) {
  report.clear_entries();
  pb::RangeRoot root;
  root.mutable_interval()->set_start("m");
  expect_scrub_only_without_references(root);
}

TEST_F(CopyVerifierTest, AbsentBackingReplicaOfAReferencedSegmentFailsTheScrub) {
  report.clear_entries();
  pb::BackingExtent& extent = *segment.add_backing_extents();
  extent.set_record_count(5);
  *extent.mutable_source() = std::exchange(*segment.mutable_replicas(0), {});
  extent.add_source_bitmap(0b11111);
  expect_scrub_only_without_references({});
}

TEST_F(CopyVerifierTest, ScanThatReplacesAFooterMustFindEveryCommittedRecord) {
  pb::ScrubReplicaResponse response;
  response.set_is_complete(true);
  response.set_has_damaged_footer(true);
  dispatcher.register_handler(
      kScrubReplica,
      [&](const pb::ScrubReplicaRequest&) -> Task<Result<pb::ScrubReplicaResponse>> { co_return response; });
  request_scrub();
  const SegmentMap segments{{1, segment}};
  for (uint32_t record_number = 0; record_number < 5; ++record_number) {
    summary.add_records()->set_record_number(record_number);
    runtime.run_task(verifier.scrub_copies({}, segments));
    EXPECT_EQ(verifier.get_scrub_id(), record_number == 4 ? 1 : 0);
  }
}

TEST_F(CopyVerifierTest, DamagedReplicaDoesNotSuffice) {
  report.mutable_entries(0)->set_damaged(true);
  EXPECT_FALSE(verify_copies());
}

TEST_F(CopyVerifierTest, GapMattersOnlyBelowTheRecordLimit) {
  report.mutable_entries(0)->set_damaged(true);
  report.mutable_entries(0)->set_has_only_gap(true);
  for (const uint32_t record_number : {0, 1, 2, 3, 6}) summary.add_records()->set_record_number(record_number);
  EXPECT_FALSE(verify_copies());
  summary.mutable_records(4)->set_record_number(4);
  summary.add_records()->set_record_number(6);
  EXPECT_TRUE(verify_copies());
}

TEST_F(CopyVerifierTest, GapMattersOnlyIfItsRecordHasCommitted) {
  report.mutable_entries(0)->set_damaged(true);
  report.mutable_entries(0)->set_has_only_gap(true);
  segment.clear_record_limit();
  for (const uint32_t record_number : {0, 4, 2}) add_committed_records(segment, record_number, record_number + 1);
  for (const uint32_t record_number : {0, 1, 3, 4}) summary.add_records()->set_record_number(record_number);
  EXPECT_FALSE(verify_copies());
  summary.mutable_records(2)->set_record_number(2);
  EXPECT_TRUE(verify_copies());
}

TEST_F(CopyVerifierTest, DamagedReplicaOfAReleasedSegmentIsIgnored) {
  report.mutable_entries(0)->set_damaged(true);
  segment.mutable_replicas(1)->set_target_id(1);
  report.add_healthy_drive_ids(2);
  EXPECT_TRUE(verify_copies());
}

TEST_F(CopyVerifierTest, ReplicaWhoseZoneBecameUnreadableDoesNotCountAsReleased) {
  report.clear_entries();
  summary.set_damaged(true);
  EXPECT_FALSE(verify_copies());
  summary.set_damaged(false);
  summary.set_torn_tail(true);
  EXPECT_FALSE(verify_copies());
}

TEST_F(CopyVerifierTest, BackingExtentsStandForADeferredReplicaIfAllAreIntact) {
  const pb::Replica first_source = std::exchange(*segment.mutable_replicas(0), {});
  pb::Replica second_source = first_source;
  second_source.set_replica_id(4);
  second_source.set_drive_id(4);
  for (const pb::Replica& source : {first_source, second_source}) {
    pb::BackingExtent& extent = *segment.add_backing_extents();
    extent.set_first_record_number(2 * (segment.backing_extents_size() - 1));
    extent.set_record_count(2);
    *extent.mutable_source() = source;
    extent.add_source_bitmap(0b10001);
  }
  EXPECT_FALSE(verify_copies());

  report.add_healthy_drive_ids(4);
  pb::ReportZonesResponse::Entry& entry = *report.add_entries();
  *entry.mutable_replica() = second_source;
  entry.set_record_limit(4);
  EXPECT_FALSE(verify_copies());
  entry.set_record_limit(5);
  entry.set_damaged(true);
  EXPECT_FALSE(verify_copies());
  entry.set_damaged(false);
  EXPECT_TRUE(verify_copies());
}

}  // namespace
}  // namespace zonestore
