#include "simulation/tests/coded_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Coding is off at the start.
class CodingSwitchTest : public CodedSegmentTest {
 protected:
  explicit CodingSwitchTest(uint32_t zone_count = 64, uint32_t cluster_version = kMaxClusterVersion)
      : CodedSegmentTest([=](ClusterConfig& config) {
          config.coding_policy = {};
          config.geometry.zone_count = zone_count;
          config.cluster_version = cluster_version;
        }) {}

  // Both return an empty string if the command succeeds.
  std::string switch_coding(CodingPolicy policy) {
    const Result<void> result = run_task(cluster.get_admin_client().set_coding_policy(policy));
    return result ? "" : result.error().message;
  }
  std::string drain_target(size_t index) {
    const std::string name = cluster.get_nodes(Role::kTarget).at(index)->process.get_name();
    const Result<void> result = run_task(cluster.get_admin_client().drain_node(name));
    return result ? "" : result.error().message;
  }

  std::set<size_t> list_member_counts_after_rewrite() {
    simulator.run_for(40s);
    expect_complete_trip();
    std::set<size_t> counts;
    for (const auto& [segment_id, members] : list_coded_segments()) counts.insert(members.size());
    return counts;
  }
};

TEST_F(CodingSwitchTest, RewritesTheDataAfterEachChange) {
  append_chunks(kChunkCount);
  EXPECT_THAT(list_member_counts_after_rewrite(), IsEmpty());
  ASSERT_EQ(switch_coding({5, 2}), "");
  EXPECT_THAT(list_member_counts_after_rewrite(), ElementsAre(7));
  ASSERT_EQ(switch_coding({3, 2}), "");
  EXPECT_LE(*list_member_counts_after_rewrite().rbegin(), 5);
  ASSERT_EQ(switch_coding({3, 3}), "");
  EXPECT_THAT(list_member_counts_after_rewrite(), ElementsAre(6));
  ASSERT_EQ(switch_coding({}), "");
  EXPECT_THAT(list_member_counts_after_rewrite(), IsEmpty());
  ASSERT_EQ(switch_coding(kPolicy), "");
  EXPECT_THAT(list_member_counts_after_rewrite(), ElementsAre(6));
}

TEST_F(CodingSwitchTest, RefusesInvalidCodesAndThoseWithoutTwoSpareDomains) {
  EXPECT_THAT(switch_coding({6, 2}), AllOf(HasSubstr("needs 10 failure domains"), HasSubstr("has 9")));
  for (const CodingPolicy policy : {CodingPolicy{4, 1}, {2, 3}, {15, 2}, {0, 2}, {UINT32_MAX, 3}})
    EXPECT_THAT(switch_coding(policy), HasSubstr("invalid code"));
  append_chunks(kChunkCount);
  EXPECT_THAT(list_member_counts_after_rewrite(), IsEmpty());
}

TEST_F(CodingSwitchTest, RebuildRestoresThePolicyOfAnIdleCluster) {
  append_chunks(1);
  simulator.run_for(10s);
  ASSERT_EQ(switch_coding({2, 2}), "");
  ASSERT_EQ(switch_coding(kPolicy), "");
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(10s);
  append_chunks(kChunkCount);
  EXPECT_THAT(list_member_counts_after_rewrite(), ElementsAre(6));
}

TEST_F(CodingSwitchTest, RefusesADrainThatLeavesFewerDomainsThanMembers) {
  ASSERT_EQ(switch_coding({5, 2}), "");
  append_chunks(kChunkCount);
  simulator.run_for(20s);
  ASSERT_EQ(drain_target(0), "");
  ASSERT_EQ(drain_target(1), "");
  EXPECT_THAT(drain_target(2), AllOf(HasSubstr("leave 6 failure domains"), HasSubstr("need 7")));
  ASSERT_EQ(switch_coding({3, 2}), "");
  simulator.run_for(40s);
  EXPECT_EQ(drain_target(2), "");
  simulator.run_for(20s);
  EXPECT_EQ(run_task(cluster.get_admin_client().get_status())->draining_segments(), 0);
  expect_complete_trip();
}

class SmallCodingSwitchTest : public CodingSwitchTest {
 protected:
  SmallCodingSwitchTest() : CodingSwitchTest(/*zone_count=*/100) {}
};

TEST_F(SmallCodingSwitchTest, RefusesToTurnOffIfThreeReplicasWouldNotFit) {
  ASSERT_EQ(switch_coding({5, 2}), "");
  for (int round = 0; round < 35; ++round) {
    append_chunks(kChunkCount);
    simulator.run_for(3s);
  }
  EXPECT_THAT(switch_coding({}), AllOf(HasSubstr("required_bytes="), HasSubstr("usable_bytes=")));
  ASSERT_EQ(delete_object(trip.key).outcome, Outcome::kSucceeded);
  simulator.run_for(10s);
  EXPECT_EQ(switch_coding({}), "");
}

class UnfinalizedCodingSwitchTest : public CodingSwitchTest {
 protected:
  UnfinalizedCodingSwitchTest() : CodingSwitchTest(/*zone_count=*/64, kMinClusterVersion) {}
};

TEST_F(UnfinalizedCodingSwitchTest, RefusesACode) {
  EXPECT_THAT(switch_coding(kPolicy), HasSubstr("upgrade finalize"));
}

}  // namespace
}  // namespace zonestore::simulation
