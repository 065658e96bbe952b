#include <gmock/gmock.h>

#include <deque>

#include "recovery/copy_verifier.h"
#include "support/coded_segment.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A 3+2 segment of four rows, and a sixth target for repairs. A target reports only the replicas given to it.
class CodedCopyVerifierTest : public testing::Test, public SegmentServicesFixture {
 protected:
  static constexpr uint32_t kRowCount = 4;

  struct Target {
    pb::ReportZonesResponse report;
    pb::ReadSummaryResponse summary;
    pb::ScrubReplicaResponse scrub;
  };

  CodedCopyVerifierTest() {
    for (uint32_t target_id = 1; target_id <= 6; ++target_id) {
      RpcDispatcher& dispatcher =
          dispatchers.emplace_back(network.get_transport(view.add_target(target_id, 9).address));
      view.edit_target(target_id).is_up = false;
      Target& target = targets[target_id];
      target.scrub.set_is_complete(true);
      serve_reply(dispatcher, kReportZones, target.report);
      serve_reply(dispatcher, kReadSummary, target.summary);
      serve_reply(dispatcher, kScrubReplica, target.scrub);
    }
  }

  template <typename Request, typename Response>
  static void serve_reply(RpcDispatcher& dispatcher, RpcMethod<Request, Response> method, const Response& reply) {
    dispatcher.register_handler(method, [&reply](const Request&) -> Task<Result<Response>> { co_return reply; });
  }

  pb::ReportZonesResponse::Entry& report_replica(const pb::Replica& replica) {
    view.edit_target(replica.target_id()).is_up = true;
    pb::ReportZonesResponse& report = targets[replica.target_id()].report;
    report.add_healthy_drive_ids(replica.drive_id());
    pb::ReportZonesResponse::Entry& entry = *report.add_entries();
    *entry.mutable_replica() = replica;
    entry.set_record_limit(kRowCount);
    return entry;
  }
  void report_members(std::initializer_list<uint32_t> member_indexes) {
    for (const uint32_t member_index : member_indexes) report_replica(get_member(segment, member_index));
  }

  // Returns the table entry of a repair that moves the member to target 6, and reports the new replica.
  pb::Segment repair_member(uint32_t member_index) {
    pb::Segment repaired = segment;
    repaired.set_replica_version(1);
    pb::Replica& replacement = get_member(repaired, member_index);
    replacement.set_replica_id(6);
    replacement.set_target_id(6);
    replacement.set_drive_id(6);
    report_replica(replacement);
    return repaired;
  }

  bool verify_copies() {
    runtime.run_task(verifier.verify_copies({}, {{1, segment}}));
    return verifier.has_verified_copies();
  }

  bool permits_erasure(const pb::Segment& entry) {
    ++services.scrub_id;
    const SegmentMap segments{{1, entry}};
    runtime.run_task(
        verifier.scrub_copies({}, segments, [this](const CopyVerifier::Assumptions& found) -> Task<Result<void>> {
          assumptions = found;
          co_return {};
        }));
    return verifier.get_scrub_id() == services.scrub_id;
  }

  pb::Segment segment = make_coded_segment(3, 2, kRowCount);
  std::map<uint32_t, Target> targets;
  std::deque<RpcDispatcher> dispatchers;
  CopyVerifier verifier{services, [](SegmentId) -> Task<bool> { co_return true; }};
  CopyVerifier::Assumptions assumptions;
};

TEST_F(CodedCopyVerifierTest, CopyNeedsAsManyMembersAsDataCount) {
  for (const uint32_t member_index : {0, 4, 2}) {
    EXPECT_FALSE(verify_copies());
    EXPECT_FALSE(permits_erasure(segment));
    report_members({member_index});
  }
  EXPECT_TRUE(verify_copies());
  EXPECT_TRUE(permits_erasure(segment));
}

TEST_F(CodedCopyVerifierTest, ShortMemberDoesNotCount) {
  report_members({0, 1});
  report_replica(get_member(segment, 2)).set_record_limit(kRowCount - 1);
  EXPECT_FALSE(verify_copies());
}

TEST_F(CodedCopyVerifierTest, ErasureNeedsAScrubOfEveryCountedMember) {
  report_members({0, 1, 2});
  for (const uint32_t target_id : {1, 2, 3}) {
    targets[target_id].scrub.set_damaged(true);
    EXPECT_FALSE(permits_erasure(segment)) << target_id;
    targets[target_id].scrub.set_damaged(false);
  }
}

TEST_F(CodedCopyVerifierTest, MemberWithADamagedFooterNeedsEveryRow) {
  report_members({0, 1, 2});
  targets[1].scrub.set_has_damaged_footer(true);
  for (uint32_t row = 0; row < kRowCount; ++row) {
    EXPECT_FALSE(permits_erasure(segment));
    targets[1].summary.add_records()->set_record_number(row);
  }
  EXPECT_TRUE(permits_erasure(segment));
}

// Member 0 is the fifth in the list.
TEST_F(CodedCopyVerifierTest, ErasureThatNeedsAnUndecidedRepairNamesIt) {
  report_members({3, 4});
  const pb::Segment repaired = repair_member(0);
  EXPECT_TRUE(permits_erasure(predict_table_entry(segment, repaired, /*is_committed=*/false)));
  EXPECT_THAT(assumptions.repaired_ids, ElementsAre(1));
  EXPECT_TRUE(permits_erasure(predict_table_entry(segment, repaired, /*is_committed=*/true)));
  EXPECT_THAT(assumptions.repaired_ids, IsEmpty());
}

TEST_F(CodedCopyVerifierTest, OldAndNewReplicaOfOneMemberAreNotTwoMembers) {
  report_members({0, 4});
  EXPECT_FALSE(permits_erasure(predict_table_entry(segment, repair_member(0), /*is_committed=*/false)));
}

}  // namespace
}  // namespace zonestore
