#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "format/record_limits.h"
#include "protocol/target_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

uint64_t read_cluster_id(SimulatedCluster& cluster) {
  const auto record = decode_cluster_record(cluster.get_coordinator_store().read_key(kClusterKey).value).value();
  EXPECT_NE(record.cluster_id(), 0);
  return record.cluster_id();
}

TEST_F(RebuildTest, RestoresObjectsBucketSettingsAndClusterId) {
  append_chunks(100);
  ASSERT_TRUE(run_task(client.enable_expiry(kMainBucket)));
  const std::string bucket = read_value(make_bucket_key(kMainBucket));
  const uint64_t cluster_id = read_cluster_id(cluster);
  const pb::RangeRoot root = cluster.read_roots().at(0);
  lose_coordinator();
  expect_rebuild();
  EXPECT_EQ(read_value(make_bucket_key(kMainBucket)), bucket);
  EXPECT_EQ(read_cluster_id(cluster), cluster_id);
  EXPECT_GT(cluster.read_roots().at(0).epoch(), root.epoch());
  EXPECT_GT(cluster.read_roots().at(0).sequence(), root.sequence());
  expect_complete_trip();
  append_chunks(3);
}

TEST_F(RebuildTest, EmptyCoordinatorGivesNoDefiniteAnswer) {
  append_chunks(1);
  lose_coordinator();
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());
  EXPECT_FALSE(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kPut)).is_definite());
}

TEST_F(RebuildTest, RestoresCoordinatorThatWasErasedUnderRunningNodes) {
  append_chunks(3);
  const uint64_t cluster_id = read_cluster_id(cluster);
  cluster.get_coordinator_store().restore_snapshot({});
  simulator.run_for(5s);
  ASSERT_NE(read_value(kHaltKey), "");
  ASSERT_EQ(read_value(kClusterKey), "");
  lose_coordinator(cluster.get_coordinator_store().get_snapshot());
  expect_rebuild();
  EXPECT_EQ(read_cluster_id(cluster), cluster_id);
  expect_complete_trip();
}

TEST_F(RebuildTest, SkipsLogSegmentsThatPrecedeTheCheckpoint) {
  append_chunks(120);
  simulator.run_for(60s);
  lose_coordinator();
  int request_count = 0;
  cluster.get_network().on_idempotent_request = [&](uint16_t method_id, Simulator::Action) {
    if (method_id == kReadSummary.id) ++request_count;
  };
  expect_rebuild();
  cluster.get_network().on_idempotent_request = nullptr;
  EXPECT_LT(request_count, 30);  // The trip's log segments have 120 replicas.
  expect_complete_trip();
}

TEST_F(RebuildTest, RefusesClusterThatServes) {
  append_chunks(1);
  const uint64_t epoch = cluster.read_roots().at(0).epoch();
  EXPECT_TRUE(has_error(command.run_command(options), ErrorCode::kAlreadyExists));
  append_chunks(1);
  EXPECT_EQ(cluster.read_roots().at(0).epoch(), epoch);
  EXPECT_EQ(read_value(kRebuildKey), "");
}

TEST_F(RebuildTest, RepairsRestoredSnapshot) {
  run_task(create_bucket(kTemporaryBucket));
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  ASSERT_EQ(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete)).outcome,
            Outcome::kSucceeded);
  run_task(create_bucket("later"));
  append_chunks(100);
  lose_coordinator(snapshot);
  EXPECT_THAT(expect_rebuild().bucket_names, testing::ElementsAre(kMainBucket, "later"));
  EXPECT_EQ(read_value(make_bucket_key(kTemporaryBucket)), "");
  expect_complete_trip();
}

void restore_entries(SimulatedCluster& cluster, const CoordinatorStore::Snapshot& snapshot) {
  for (Node& node : cluster.get_nodes()) {
    if (node.role != Role::kTarget) node.process.crash_process();
  }
  // With the current revision, the controllers cannot detect the restore.
  const int64_t revision = cluster.get_coordinator_store().get_snapshot().revision;
  cluster.get_coordinator_store().restore_snapshot({snapshot.entries, revision});
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  cluster.get_simulator().run_for(5s);
}

TEST_F(RebuildTest, SnapshotThatLacksOnlyABucketHaltsTheCluster) {
  append_chunks(1);
  simulator.run_for(3s);
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  run_task(create_bucket("later"));
  restore_entries(cluster, snapshot);
  EXPECT_FALSE(run_task(client.execute_bucket_request("later", RequestKind::kRead)).is_definite());
  EXPECT_THAT(read_value(kHaltKey), testing::HasSubstr("its buckets have version"));
  EXPECT_THAT(expect_rebuild().bucket_names, testing::ElementsAre(kMainBucket, "later"));
  expect_complete_trip();
}

TEST_F(RebuildTest, DropsDefinitionOfBucketWhoseDeletionWasInterrupted) {
  run_task(create_bucket(kTemporaryBucket));
  simulator.on_probe = [](Process& process, std::string_view name) {
    if (name == "bucket.removed") process.crash_process();
  };
  ASSERT_FALSE(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete)).is_definite());
  lose_coordinator();
  EXPECT_THAT(expect_rebuild().bucket_names, testing::ElementsAre(kMainBucket));
}

TEST_F(RebuildTest, DropsBucketWhoseRemovalAWaitingRequestObserved) {
  run_task(create_bucket(kTemporaryBucket));
  Node& owner = get_gateway(/*is_owner=*/true);
  Node& deleter = get_gateway(/*is_owner=*/false);
  TaskScope scope;
  start_task(scope, [&]() -> Task<> {
    co_await client.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete, {.gateway = &deleter});
  });
  run_until_probe("bucket.closed", [&](Process&) { deleter.process.pause_process(); });
  Response response;
  start_task(scope, [&]() -> Task<> {
    response = co_await client.get_object({kTemporaryBucket, "key"}, {}, {.gateway = &owner});
  });
  // The request has found the bucket closed, and waits before it reopens it.
  simulator.run_for(40ms);
  deleter.process.resume_process();
  ASSERT_TRUE(simulator.run_until([&] { return read_value(make_bucket_key(kTemporaryBucket)).empty(); }, 1s));
  deleter.process.crash_process();
  ASSERT_TRUE(simulator.run_until([&] { return scope.empty(); }, 1s));
  ASSERT_TRUE(response.has_error(ErrorCode::kNoSuchBucket));
  lose_coordinator();
  EXPECT_THAT(expect_rebuild().bucket_names, testing::ElementsAre(kMainBucket));
}

class ObservedBucketTest : public RebuildTest {
 protected:
  // No periodic refresh records the bucket.
  ObservedBucketTest() : RebuildTest({.gateway{.bucket_refresh_interval = 1h}}) {
    TaskScope scope;
    start_task(scope, [&]() -> Task<> { co_await client.execute_bucket_request(kTemporaryBucket, RequestKind::kPut); });
    simulator.run_until([&] { return !read_value(make_bucket_key(kTemporaryBucket)).empty(); }, 1s);
    cluster.get_coordinator_store().has_quorum = false;
    simulator.run_until([&] { return scope.empty(); }, 20s);
    cluster.get_coordinator_store().has_quorum = true;
  }

  void expect_bucket_after_rebuild(const Response& observation) {
    ASSERT_TRUE(observation.is_definite());
    lose_coordinator();
    EXPECT_THAT(expect_rebuild().bucket_names, testing::Contains(kTemporaryBucket));
  }

  const CoordinatorStore::Snapshot snapshot_without_bucket = cluster.get_coordinator_store().get_snapshot();
};

TEST_F(ObservedBucketTest, SnapshotWithoutItHaltsTheCluster) {
  ASSERT_TRUE(run_task(client.get_object({kTemporaryBucket, "missing"})).has_error(ErrorCode::kNoSuchKey));
  restore_entries(cluster, snapshot_without_bucket);
  EXPECT_FALSE(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kRead)).is_definite());
  EXPECT_THAT(read_value(kHaltKey), testing::HasSubstr("its buckets have version"));
}

TEST_F(ObservedBucketTest, ReturnsAfterNoSuchKey) {
  expect_bucket_after_rebuild(run_task(client.get_object({kTemporaryBucket, "missing"})));
}

TEST_F(ObservedBucketTest, ReturnsAfterHeadBucket) {
  expect_bucket_after_rebuild(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kRead)));
}

TEST_F(ObservedBucketTest, ReturnsAfterRepeatedCreation) {
  expect_bucket_after_rebuild(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kPut)));
}

TEST_F(RebuildTest, RefusesThreeMissingTargetsAndAcceptsTwo) {
  append_chunks(3);
  const std::vector<Node*> targets = locate_trip();
  for (Node* target : targets) target->process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  EXPECT_TRUE(has_error(command.run_command(options), ErrorCode::kInvalidArgument));
  EXPECT_NE(read_value(kHaltKey), "");

  targets[0]->process.start_process();
  EXPECT_THAT(expect_rebuild().incomplete_domains, testing::SizeIs(2));
  expect_complete_trip();
}

TEST_F(RebuildTest, RepairsReplicasOfMissingTargetAndAdmitsItLater) {
  append_chunks(40);
  simulator.run_for(40s);
  Node& target = *locate_trip().front();
  target.process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  simulator.run_for(10s);
  run_task(wait_for_redundancy(120s));
  EXPECT_THAT(locate_trip(), testing::Not(testing::Contains(&target)));

  target.process.start_process();
  simulator.run_for(10s);
  EXPECT_EQ(run_task(cluster.get_admin_client().get_status()).value().health(), "ok");
  expect_complete_trip();
}

TEST_F(RebuildTest, SucceedsAfterCrashAtEveryStep) {
  append_chunks(20);
  lose_coordinator();
  uint64_t probe_count = 1;
  while (has_error(command.run_command(options, probe_count), ErrorCode::kConnectionLost))
    ASSERT_LT(++probe_count, 100);
  EXPECT_GT(probe_count, 3);
  expect_complete_trip();
}

TEST_F(RebuildTest, FencesOwnerThatWasPausedThroughout) {
  append_chunks(3);
  Node& previous_owner = get_gateway(/*is_owner=*/true);
  Node& other = get_gateway(/*is_owner=*/false);
  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
  previous_owner.process.pause_process();
  ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction({.writes = {{kHaltKey, "test"}}}));
  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.start_process();
  expect_rebuild();
  expect_complete_trip({.gateway = &other});
  ASSERT_EQ(append_chunk({.gateway = &other}).outcome, Outcome::kSucceeded);

  simulator.schedule_event(10ms, [&] { previous_owner.process.resume_process(); });
  expect_complete_trip({.gateway = &previous_owner});
}

// Three of twelve targets do not start after a restart of the cluster.
class SilentTargetsTest : public RebuildTest {
 protected:
  SilentTargetsTest()
      : RebuildTest({.target_count = 12, .failure_domain_count = 12, .controller{.restart_grace_period = 15s}}) {
    append_chunks(1);
    std::erase_if(silent_targets,
                  [holders = locate_trip()](Node* target) { return std::ranges::count(holders, target) > 0; });
    silent_targets.resize(kReplicaCount);
  }

  void restart_other_nodes(CoordinatorStore::Snapshot snapshot) {
    for (Node* target : silent_targets) target->process.crash_process();
    lose_coordinator(std::move(snapshot));
    simulator.run_for(30s);
  }

  void set_links_to_other_targets(LinkState state) {
    for (const Node* gateway : cluster.get_nodes(Role::kGateway)) {
      for (Node* target : cluster.get_nodes(Role::kTarget)) {
        if (std::ranges::count(silent_targets, target) == 0)
          cluster.get_network().set_link_state(gateway->process, target->process, state);
      }
    }
  }

  std::vector<Node*> silent_targets = cluster.get_nodes(Role::kTarget);
};

TEST_F(SilentTargetsTest, RestoredSnapshotServesNoOldObject) {
  // A target that mounts its drive after the snapshot would expose the restore by itself.
  simulator.run_for(1s);
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  set_links_to_other_targets(LinkState::kRefusing);
  append_chunks(1);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.pause_process();
  set_links_to_other_targets(LinkState::kConnected);
  restart_other_nodes(snapshot);
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());

  silent_targets[0]->process.start_process();
  simulator.run_for(5s);
  EXPECT_THAT(read_value(kHaltKey), testing::HasSubstr("etcd is older than the drives"));
  options.declares_loss = true;
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(SilentTargetsTest, CurrentCoordinatorIsAcceptedOnceOneOfThemIsDrained) {
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.pause_process();
  simulator.run_for(10ms);
  restart_other_nodes(cluster.get_coordinator_store().get_snapshot());
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());
  const auto fetch_status_text = [&] {
    return run_task(cluster.get_admin_client().get_status()).value().SerializeAsString();
  };
  EXPECT_THAT(fetch_status_text(), testing::HasSubstr("writes that a restored etcd lacks"));
  EXPECT_THAT(fetch_status_text(), testing::HasSubstr("declare-lost " + silent_targets[0]->process.get_name()));
  cluster.request_drain(*silent_targets[0], true);
  simulator.run_for(10s);
  EXPECT_THAT(fetch_status_text(), testing::Not(testing::HasSubstr("restored etcd")));
  // They may also hold replicas of the log.
  for (Node* target : silent_targets)
    ASSERT_TRUE(run_task(cluster.get_admin_client().declare_lost(target->process.get_name())));
  expect_complete_trip();
}

TEST_F(SilentTargetsTest, DoNotBlockARestartOnceTheirDataIsRepaired) {
  for (Node* target : silent_targets) target->process.crash_process();
  simulator.run_for(60s);
  restart_other_nodes(cluster.get_coordinator_store().get_snapshot());
  expect_complete_trip();

  for (Node* target : silent_targets) target->process.start_process();
  simulator.run_for(10s);
  restart_other_nodes(cluster.get_coordinator_store().get_snapshot());
  EXPECT_FALSE(run_task(client.get_object(trip)).is_definite());
}

TEST_F(SilentTargetsTest, DoNotBlockFailoverInARunningCluster) {
  for (Node* target : silent_targets) target->process.crash_process();
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
