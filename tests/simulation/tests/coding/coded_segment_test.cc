#include "simulation/tests/coded_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

TEST_F(CodedSegmentTest, ConvertsClosedSegmentsAndFreesEveryZoneAfterADelete) {
  const size_t initial_zone_count = count_written_zones();
  EXPECT_EQ(convert_trip().size(), 6);
  expect_complete_trip();
  EXPECT_EQ(probe_counts["reader.reconstruction_requested"], 0);
  // Two coded segments and two replicated ones, instead of ten replicated ones; and a checkpoint.
  EXPECT_LE(count_written_zones() - initial_zone_count, (2 * 6) + (2 * 3) + 3);
  run_task(wait_for_redundancy(10s));
  EXPECT_EQ(probe_counts["repair.replica_copied"], 0);

  ASSERT_EQ(run_task(client.execute_request(trip, {.kind = RequestKind::kDelete})).outcome, Outcome::kSucceeded);
  simulator.run_for(60s);
  EXPECT_EQ(durability.find_leaked_zone(), std::nullopt);
}

TEST_F(CodedSegmentTest, ReadsWithoutDelayWhileTwoDataMembersArePaused) {
  Members members = convert_trip();
  for (const uint32_t index : {0, 3}) members.at(index).target->process.pause_process();
  const Duration start_time = simulator.get_time();
  expect_complete_trip();
  EXPECT_LT(simulator.get_time() - start_time, 1s);
  EXPECT_GT(probe_counts["target.record_reconstructed"], 0);
}

TEST_F(CodedSegmentTest, RecognizesARetriedAppendWhoseMemberIsLost) {
  std::vector<Request> appends;
  for (; appends.size() < kChunkCount; trip_size += kChunkSize) {
    appends.push_back({.kind = RequestKind::kAppend,
                       .body = make_body(client.allocate_id(), kChunkSize),
                       .append_offset = trip_size});
    ASSERT_EQ(run_task(client.execute_request(trip, appends.back())).outcome, Outcome::kSucceeded);
  }
  simulator.run_for(20s);
  destroy_target(*list_coded_segments().begin()->second.at(1).target);
  for (const Request& append : appends)
    EXPECT_EQ(run_task(client.execute_request(trip, append)).outcome, Outcome::kSucceeded) << append.append_offset;
  EXPECT_GT(probe_counts["target.record_reconstructed"], 0);
}

TEST_F(CodedSegmentTest, MovesTheLiveRecordsOfASegmentThatSpansEveryRemainingDomain) {
  Members members = convert_trip();
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    if (std::ranges::none_of(members, [&](const auto& member) { return member.second.target == target; })) {
      cluster.request_drain(*target, true);
    }
  }
  simulator.run_for(30s);
  destroy_target(*members.at(0).target);
  simulator.run_for(60s);
  EXPECT_GT(probe_counts["repair.no_free_domain"], 0);
  EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
  expect_complete_trip();
}

TEST_F(CodedSegmentTest, MovesTheLiveRecordsOfASegmentWhoseSpareDomainsAreFull) {
  Members members = convert_trip();
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    if (std::ranges::any_of(members, [&](const auto& member) { return member.second.target == target; })) continue;
    target->process.crash_process();
    disable_empty_zones(*target, /*kept_count=*/2);
    target->process.start_process();
    simulator.run_for(5s);
  }
  destroy_target(*members.at(0).target);
  simulator.run_for(60s);
  EXPECT_GT(probe_counts["repair.no_free_domain"], 0);
  EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
  expect_complete_trip();
}

// The second pair would leave too few members if the first had not been restored with the right indexes.
TEST_F(CodedSegmentTest, RepairsTwoDestroyedMembersAndThenSurvivesTwoMore) {
  Members members = convert_trip();
  for (const uint32_t index : {1, 5}) destroy_target(*members.at(index).target);
  EXPECT_NE(durability.find_under_replicated_chunk(), std::nullopt);
  simulator.run_for(60s);
  EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
  for (const uint32_t index : {0, 2}) destroy_target(*members.at(index).target);
  expect_complete_trip();
}

TEST_F(CodedSegmentTest, ScrubReplacesACorruptParityMember) {
  const auto [target, zone_id] = convert_trip().at(4);
  durability.declare_zone_damaged(target->drives.front(), zone_id);
  ASSERT_TRUE(target->drives.front().corrupt_byte(zone_id, kChunkSize));
  EXPECT_THAT(durability.find_under_replicated_chunk(), testing::Optional(testing::HasSubstr("domain_count=2")));
  run_task(wait_for_redundancy(60s));
}

TEST_F(CodedSegmentTest, MembersAreVerifiedAfterARestartWithoutBeingCopied) {
  for (const auto& [index, member] : convert_trip()) {
    member.target->process.crash_process();
    member.target->process.start_process();
    simulator.run_for(3s);
  }
  probe_counts.clear();
  run_task(wait_for_redundancy(30s));
  simulator.run_for(30s);
  EXPECT_EQ(probe_counts["target.member_written"], 0);
  EXPECT_EQ(run_task(cluster.get_admin_client().get_status()).value().unverified_segments(), 0);
}

TEST_F(CodedSegmentTest, CheckerReportsTheResetOfAParityMember) {
  const auto [target, zone_id] = convert_trip().at(5);
  EXPECT_TRUE(run_task(target->drives.front().open_drive(cluster.get_client_process())->reset_zone(zone_id)));
  expected_violation = testing::HasSubstr("which leaves domain_count=2");
}

TEST_F(CodedSegmentTest, LocateNamesTheDataMemberAndTheParityMembersOfAChunk) {
  convert_trip();
  const std::vector<Node*> sources = locate_trip();
  EXPECT_TRUE(std::ranges::any_of(list_coded_segments(), [&](const auto& entry) {
    const Members& members = entry.second;
    return sources == std::vector{members.at(0).target, members.at(4).target, members.at(5).target};
  }));
}

TEST_F(CodedSegmentTest, RebuildTakesNoMemberForAnOldCopy) {
  convert_trip();
  lose_coordinator();
  EXPECT_THAT(expect_rebuild().incomplete_domains, IsEmpty());
  expect_complete_trip();
}

TEST_F(CodedSegmentTest, RebuildSucceedsWithoutTwoMembers) {
  Members members = convert_trip();
  for (const uint32_t index : {0, 1}) destroy_target(*members.at(index).target);
  options.declares_loss = true;
  options.target_timeout = 5s;
  lose_coordinator();
  EXPECT_EQ(expect_rebuild().undecodable_segment_count, 0);
  expect_complete_trip();
}

// The fault strikes at a step of the first conversion.
class InterruptedConversionTest : public CodedSegmentTest, public testing::WithParamInterface<const char*> {
 protected:
  void run_until_step(const std::function<void(Process&)>& inject_fault) {
    bool is_reached = false;
    simulator.on_probe = [&](Process& process, std::string_view name) {
      if (name == GetParam() && !std::exchange(is_reached, true)) inject_fault(process);
    };
    append_chunks(14);
    EXPECT_TRUE(simulator.run_until([&] { return is_reached; }, 30s));
    simulator.on_probe = nullptr;
  }

  void expect_recovery() {
    simulator.run_for(60s);
    expect_complete_trip();
    EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
    EXPECT_THAT(list_coded_segments(), Not(IsEmpty()));
  }
};

TEST_P(InterruptedConversionTest, SurvivesACrashOfTheOwner) {
  run_until_step([&](Process& owner) { simulator.schedule_event(0s, [&owner] { owner.crash_process(); }); });
  expect_recovery();
}

TEST_P(InterruptedConversionTest, SurvivesTheLossOfAMember) {
  run_until_step([&](Process&) {
    simulator.schedule_event(0s, [this] { destroy_target(*list_coded_segments().begin()->second.at(2).target); });
  });
  expect_recovery();
  const bool is_before_check = std::string_view(GetParam()).ends_with("_written");
  EXPECT_EQ(probe_counts["coding.output_discarded"] > 0, is_before_check);
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedConversionTest,
                         testing::Values("coding.data_written", "coding.parity_written", "coding.members_checked",
                                         "coding.moves_committed"));

class CodedVictimTest : public CodedSegmentTest {
 protected:
  CodedVictimTest()
      : CodedSegmentTest([](ClusterConfig& config) { config.gateway.maintenance.gc_free_fraction = 8; }) {}
};

// All objects have one length, so only the index and the content tags can tell a wrong row from the right one.
TEST_F(CodedVictimTest, GcMovesTheSurvivorsOfAMemberThatIsDown) {
  for (int index = 0; index < kChunkCount; ++index) put_object(fmt::format("key-{:02}", index), kChunkSize);
  simulator.run_for(20s);
  const auto [segment_id, members] = *list_coded_segments().begin();
  members.at(1).target->process.crash_process();
  probe_counts.clear();
  for (int index = 0; index < kChunkCount; ++index) {
    if (index % 3 != 0) ASSERT_EQ(delete_object(fmt::format("key-{:02}", index)).outcome, Outcome::kSucceeded);
  }
  simulator.run_for(20s);
  EXPECT_GT(probe_counts["summary.parity_read"], 0);
  EXPECT_THAT(list_coded_segments(), Not(Contains(testing::Key(segment_id))));
  EXPECT_EQ(run_task(read_all_objects(10s)).size(), kChunkCount / 3);
}

// A member takes several paced requests, has offset pages, and has a summary of several pages.
class LargeCodedSegmentTest : public CodedSegmentTest {
 protected:
  LargeCodedSegmentTest()
      : CodedSegmentTest([](ClusterConfig& config) {
          config.geometry = {.zone_count = 24, .zone_capacity_bytes = 9 << 20, .block_size = 4096};
          config.coding_policy = {.data_count = 2, .parity_count = 2};
        }) {}
};

TEST_F(LargeCodedSegmentTest, FillsItsZonesWithRecordsOfAllSizesAndRepairsTwoMembers) {
  for (int index = 0; index < 2500; ++index)
    put_object(fmt::format("key-{}", index), simulator.get_random().draw_log_uniform(100, kMaxRecordPayloadSize));
  simulator.run_for(20s);
  const auto segments = list_coded_segments();
  ASSERT_THAT(segments, Not(IsEmpty()));
  const Members& members = segments.begin()->second;
  for (const auto& [index, member] : members)
    EXPECT_GT(member.target->drives.front().get_zone_table().get_written_bytes(member.zone_id), 8'000'000) << index;

  for (const uint32_t index : {0, 2}) destroy_target(*members.at(index).target);
  simulator.run_for(30s);
  EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
  EXPECT_EQ(probe_counts["coding.output_discarded"] + probe_counts["repair.failed"], 0);
  EXPECT_EQ(run_task(read_all_objects(10s)).size(), 2500);
}

// Slow drives make the conversion take seconds, as zones of 1 GiB do.
TEST_F(LargeCodedSegmentTest, ConversionContinuesAfterAPauseOfTheParityWriter) {
  append_chunks(450);
  for (Node* target : cluster.get_nodes(Role::kTarget))
    target->drives.front().get_faults() = {.min_latency = 20ms, .max_latency = 20ms};
  ASSERT_TRUE(simulator.run_until([&] { return probe_counts["coding.data_written"] > 0; }, 60s));
  simulator.run_for(200ms);
  Node& target = *list_coded_segments().begin()->second.at(2).target;
  target.process.pause_process();
  simulator.run_until([&] { return probe_counts["coding.step_retried"] + probe_counts["coding.output_discarded"] > 0; },
                      3s);
  target.process.resume_process();
  simulator.run_for(30s);
  EXPECT_GT(probe_counts["coding.step_retried"], 0);
  EXPECT_EQ(probe_counts["coding.output_discarded"], 0);
  EXPECT_GT(probe_counts["coding.segment_written"], 0);
  expect_complete_trip();
}

class UnfinalizedCodingTest : public CodedSegmentTest {
 protected:
  UnfinalizedCodingTest()
      : CodedSegmentTest([](ClusterConfig& config) { config.cluster_version = kMinClusterVersion; }) {}
};

TEST_F(UnfinalizedCodingTest, WritesNoCodedSegment) {
  append_chunks(kChunkCount);
  simulator.run_for(20s);
  EXPECT_THAT(list_coded_segments(), IsEmpty());
}

}  // namespace
}  // namespace zonestore::simulation
