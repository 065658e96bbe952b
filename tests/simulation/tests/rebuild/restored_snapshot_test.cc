#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "segment/placement.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// The parameter is a number of failovers, which varies the targets of the log and of the checkpoint.
class RestoredSnapshotTest : public RebuildTest, public testing::WithParamInterface<int> {
 protected:
  RestoredSnapshotTest() : RebuildTest({.gateway_count = 1}) {}
};

// The only record after the snapshot is in a log segment that is then reset, and no zone is allocated.
TEST_P(RestoredSnapshotTest, ManifestExposesARootWhoseTailWasReset) {
  Process& gateway = get_gateway(/*is_owner=*/true).process;
  for (int count = 0; count < GetParam(); ++count) {
    gateway.crash_process();
    gateway.start_process();
    simulator.run_for(2s);
  }
  put_object("deleted", /*size=*/0);
  simulator.run_for(70s);
  const CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  ASSERT_EQ(delete_object("deleted").outcome, Outcome::kSucceeded);
  const pb::RangeRoot root = cluster.read_roots().at(0);
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    if (has_target(root.manifests(0).segments(0), compute_node_id(target->process.get_name()))) continue;
    target->process.crash_process();
    target->process.start_process();
  }
  simulator.run_for(70s);
  durability.ignore_roots();
  replace_coordinator(cluster, snapshot);
  EXPECT_NE(run_task(client.execute_request({kMainBucket, "deleted"}, {})).outcome, Outcome::kSucceeded);
  simulator.run_for(5s);
  EXPECT_NE(read_value(kHaltKey), "");
}

INSTANTIATE_TEST_SUITE_P(Placements, RestoredSnapshotTest, testing::Range(0, 6));

class RestoredRuleTest : public RebuildTest {
 protected:
  // Lifecycle passes precede the second refresh of the buckets.
  RestoredRuleTest() : RebuildTest({.gateway{.bucket_refresh_interval = 1h}}) {}

  void set_rules(const std::vector<pb::LifecycleRule>& rules) {
    const auto modify = [&](pb::BucketSettings& settings) {
      settings.mutable_lifecycle_rules()->Assign(rules.begin(), rules.end());
    };
    ASSERT_TRUE(run_task(cluster.call_gateway<void>(
        [&](GatewayThread thread) { return thread.service.update_bucket(kMainBucket, modify, nullptr); })));
  }
};

TEST_F(RestoredRuleTest, ExpiresNothing) {
  pb::LifecycleRule rule;
  rule.set_is_enabled(true);
  rule.set_expiration_date_ms(0);
  set_rules({rule});
  simulator.run_for(3s);
  CoordinatorStore::Snapshot snapshot = cluster.get_coordinator_store().get_snapshot();
  set_rules({});
  put_object("later", /*size=*/1);
  // The refresh at the gateways' start fails, because the first range is not yet available.
  for (Node* target : cluster.get_nodes(Role::kTarget)) target->process.crash_process();
  lose_coordinator(std::move(snapshot));
  simulator.run_for(15s);
  for (Node* target : cluster.get_nodes(Role::kTarget)) target->process.start_process();
  simulator.run_for(10s);
  EXPECT_THAT(read_value(kHaltKey), testing::HasSubstr("its buckets have version"));
  options.halts_cluster = true;
  expect_rebuild();
  EXPECT_THAT(run_task(read_all_objects(10s)), testing::SizeIs(1));
}

}  // namespace
}  // namespace zonestore::simulation
