#include "recovery/copy_verifier.h"

#include <gtest/gtest.h>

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

  RpcDispatcher dispatcher{network.get_transport("target-1")};
  CopyVerifier verifier{services};
  pb::Segment segment;
  pb::ReportZonesResponse report;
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

TEST_F(CopyVerifierTest, BackingExtentsStandForADeferredReplica) {
  *segment.add_backing_extents()->mutable_source() = std::exchange(*segment.mutable_replicas(0), {});
  segment.add_backing_extents()->mutable_source()->set_drive_id(4);
  EXPECT_FALSE(verify_copies());
  report.add_healthy_drive_ids(4);
  EXPECT_TRUE(verify_copies());
}

}  // namespace
}  // namespace zonestore
