#include <absl/algorithm/container.h>

#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "simulation/runner/random_run.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

TEST(DeterminismTest, SeedReproducesItsTrace) {
  std::set<uint64_t> hashes;
  for (uint64_t seed = 1; seed <= 8; ++seed) hashes.insert(run_seed(seed).trace_hash);
  EXPECT_EQ(hashes.size(), 8);
  for (uint64_t seed = 8; seed >= 1; --seed) EXPECT_TRUE(hashes.contains(run_seed(seed).trace_hash)) << seed;
}

TEST_F(ScenarioTest, KilledGatewayFailsOverWithinOneSecond) {
  append_chunks(5);
  Node& survivor = get_gateway(/*is_owner=*/false);
  get_gateway(/*is_owner=*/true).process.crash_process();
  EXPECT_EQ(append_chunk({.gateway = &survivor, .timeout = 1s}).outcome, Outcome::kSucceeded);
  expect_complete_trip();
}

TEST_F(ScenarioTest, PausedGatewayFailsOverWithinTwoSeconds) {
  append_chunks(5);
  Node& survivor = get_gateway(/*is_owner=*/false);
  get_gateway(/*is_owner=*/true).process.pause_process();
  EXPECT_EQ(run_task(client.get_object(trip, {}, {.gateway = &survivor, .timeout = 2s})).observation.size, trip_size);
}

// The previous owner sees no time pass and hears only from the targets, so they alone can stop it.
TEST_F(ScenarioTest, TargetsFenceReadsAndWritesOfPreviousOwner) {
  append_chunks(1);
  Node& previous_owner = get_gateway(/*is_owner=*/true);
  Node& next_owner = get_gateway(/*is_owner=*/false);
  previous_owner.process.stop_clock();
  previous_owner.process.pause_process();
  cluster.get_coordinator_store().disconnected_processes.insert(previous_owner.process.get_name());
  for (const Node& node : cluster.get_nodes()) {
    if (node.role == Role::kTarget || &node == &previous_owner) continue;
    cluster.get_network().set_link_state(node.process, previous_owner.process, LinkState::kDropping);
  }
  simulator.run_for(5s);
  ASSERT_EQ(append_chunk({.gateway = &next_owner}).outcome, Outcome::kSucceeded);

  previous_owner.process.resume_process();
  EXPECT_FALSE(run_task(client.get_object(trip, {}, {.gateway = &previous_owner})).is_definite());
  const Request stale{.kind = RequestKind::kAppend, .body = make_body(0, 100), .append_offset = kChunkSize};
  EXPECT_FALSE(run_task(client.execute_request(trip, stale, {.gateway = &previous_owner})).is_definite());
  expect_complete_trip({.gateway = &next_owner});
}

TEST_F(ScenarioTest, TwoPausedTargetsDelayAnAppendByAtMost250Milliseconds) {
  append_chunks(1);
  simulator.run_for(2s);
  const std::vector<Node*> targets = locate_trip();
  targets[0]->process.pause_process();
  targets[1]->process.pause_process();
  EXPECT_EQ(append_chunk({.timeout = 250ms}).outcome, Outcome::kSucceeded);
  expect_complete_trip({.timeout = 250ms});
}

TEST_F(ScenarioTest, RangeLeavesGatewayThatReachesNoTarget) {
  append_chunks(1);
  Node& isolated = get_gateway(/*is_owner=*/true);
  Node& connected = get_gateway(/*is_owner=*/false);
  for (const Node* target : cluster.get_nodes(Role::kTarget)) {
    cluster.get_network().set_link_state(isolated.process, target->process, LinkState::kDropping);
  }
  const Response response = run_task(retry_until_definite("delete the trip", 4s, [&] {
    return client.execute_request(trip, {.kind = RequestKind::kDelete}, {.gateway = &connected});
  }));
  EXPECT_EQ(response.outcome, Outcome::kSucceeded);
}

TEST_F(ScenarioTest, OwnerThatReachesNoTargetAnswersHeadWithinOneSecond) {
  append_chunks(1);
  Node& owner = get_gateway(/*is_owner=*/true);
  for (Node* target : cluster.get_nodes(Role::kTarget)) target->process.pause_process();
  const Response response =
      run_task(client.execute_request(trip, {.kind = RequestKind::kRead}, {.gateway = &owner, .timeout = 1s}));
  EXPECT_EQ(response.outcome, Outcome::kSucceeded);
}

TEST_F(ScenarioTest, ReplacementSettlesAlthoughItsTargetNeverReported) {
  append_chunks(1);
  simulator.run_for(5s);
  Node& target = *locate_trip().front();
  destroy_target(target);
  target.process.start_process();
  const auto is_listed = [&] { return !cluster.get_coordinator_store().read_key(kDriveReplacementsKey).value.empty(); };
  ASSERT_TRUE(simulator.run_until(is_listed, 5s));
  target.process.crash_process();
  run_task(wait_for_settled_replacements(60s));
}

TEST_F(ScenarioTest, DrainedTargetHoldsNoNeededCopy) {
  append_chunks(10);
  Node& target = *locate_trip().front();
  cluster.request_drain(target, true);
  simulator.run_for(20s);
  EXPECT_TRUE(run_task(cluster.get_admin_client().remove_node(target.process.get_name())));
  destroy_target(target);
  EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
}

TEST_F(ScenarioTest, DataSurvivesLossOfOwnerAndTwoReplicas) {
  append_chunks(2);
  const std::vector<Node*> targets = locate_trip();
  destroy_target(*targets[0]);
  destroy_target(*targets[1]);
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_complete_trip();
}

TEST_F(ScenarioTest, RepairAllowsTwoMoreFailures) {
  append_chunks(10);
  const std::vector<Node*> targets = locate_trip();
  destroy_target(*targets[0]);
  simulator.run_for(5s);
  run_task(wait_for_redundancy(60s));
  destroy_target(*targets[1]);
  destroy_target(*targets[2]);
  expect_complete_trip();
}

TEST_F(ScenarioTest, DataSurvivesPowerLossOnEveryNode) {
  append_chunks(10);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  expect_complete_trip();
}

TEST_F(ScenarioTest, WritesNeedThreeFailureDomains) {
  append_chunks(1);
  for (Node* target : std::span(cluster.get_nodes(Role::kTarget)).subspan(2)) target->process.crash_process();
  EXPECT_FALSE(append_chunk().is_definite());
}

TEST_F(ScenarioTest, RequestsContinueWithoutCoordinatorQuorum) {
  append_chunks(1);
  expect_complete_trip({.gateway = &get_gateway(/*is_owner=*/true)});
  expect_complete_trip({.gateway = &get_gateway(/*is_owner=*/false)});
  cluster.get_coordinator_store().has_quorum = false;
  simulator.run_for(30s);
  append_chunks(3);
  expect_complete_trip();
}

TEST_F(ScenarioTest, RestoredCoordinatorHaltsTheCluster) {
  append_chunks(1);
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  append_chunks(100);
  for (Node& node : cluster.get_nodes()) node.process.crash_process();
  cluster.get_coordinator_store().restore_snapshot(snapshot);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  simulator.run_for(30s);
  EXPECT_GT(cluster.get_coordinator_store().read_key(kHaltKey).revision, 0);
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());
}

TEST_F(ScenarioTest, FullClusterFailsOverAndAcceptsWritesAfterDelete) {
  for (int count = 0; !append_chunk().has_error(ErrorCode::kNoSpace); ++count) ASSERT_LT(count, 1000);
  EXPECT_GT(trip_size, ClusterConfig().get_usable_bytes() / 2);
  Node& owner = get_gateway(/*is_owner=*/true);
  owner.process.crash_process();
  owner.process.start_process();
  expect_complete_trip();

  ASSERT_EQ(run_task(client.execute_request(trip, {.kind = RequestKind::kDelete})).outcome, Outcome::kSucceeded);
  trip_size = 0;
  simulator.run_for(5s);
  append_chunks(10);
}

TEST_F(ScenarioTest, RecoveryRewritesMoreSegmentsThanAreFree) {
  append_chunks(250);  // The second checkpoint, which would leave a short tail, can start soon after this count.
  const pb::ObjectPlacement placement = run_task(cluster.call_gateway<pb::ObjectPlacement>([&](GatewayThread thread) {
                                          return thread.service.locate_object(trip);
                                        })).value();
  std::map<int64_t, std::array<Node*, 2>> pairs;  // By the count of segments with a replica on either target.
  for (Node* first : cluster.get_nodes(Role::kTarget)) {
    for (Node* second : cluster.get_nodes(Role::kTarget)) {
      const auto is_on_pair = [&](const pb::ObjectPlacement::Replica& replica) {
        return replica.target() == first->process.get_name() || replica.target() == second->process.get_name();
      };
      pairs[absl::c_count_if(placement.segments(), [&](const auto& segment) {
        return absl::c_any_of(segment.replicas(), is_on_pair);
      })] = {first, second};
    }
  }
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  for (Node* target : pairs.rbegin()->second) damage_full_zones(*target, /*byte_count=*/12);
  simulator.run_for(3 * ClusterConfig().target.scrub_interval);

  const auto& step_count = get_probe_counts().at("recovery.partial_rewrite_listed");
  const uint64_t previous_step_count = step_count;
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  expect_complete_trip();
  EXPECT_GT(step_count, previous_step_count);
}

// A recreated bucket may be in a range that repeats the LSNs of its predecessor's range, as a second cluster does.
TEST(VersionTest, EqualLsnsInTwoBucketsGiveDistinctUploadIds) {
  const auto create_first_upload = [](uint64_t seed) {
    TestHarness harness(seed, {});
    harness.run_task(harness.create_bucket(kMainBucket));
    return harness.run_task(harness.client.create_multipart({kMainBucket, "trip"}, {})).value();
  };
  const auto [low_id, high_id] = std::minmax({create_first_upload(1), create_first_upload(2)});
  EXPECT_GT(high_id - low_id, 1000);
}

}  // namespace
}  // namespace zonestore::simulation
