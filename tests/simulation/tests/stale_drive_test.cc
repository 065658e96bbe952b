#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// Of four targets, one is destroyed and one returns with a stale drive, so no write commits until that is erased.
class StaleDriveTest : public ScenarioTest {
 protected:
  StaleDriveTest()
      : ScenarioTest({.target_count = 4,
                      .failure_domain_count = 4,
                      .controller{.restart_grace_period = 10min},
                      .gateway{.chunk_cache_bytes = 0, .maintenance{.gc_free_fraction = 8}}}) {
    // A restart increments the drive's generation, which exposes the earlier image as stale.
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      target->process.crash_process();
      images.emplace(target, target->drives.front().take_snapshot());
      target->process.start_process();
      simulator.run_for(3s);
    }
  }

  void fail_targets(Node& destroyed_target, Node& stale_target) {
    destroy_target(destroyed_target);
    stale_target.process.crash_process();
    SimulatedMedia& drive = stale_target.drives.front();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(images.at(&stale_target)); });
    stale_target.process.start_process();
  }

  void expect_deletion_within(Duration timeout) {
    const Duration start_time = simulator.get_time();
    while (delete_object(trip.key).outcome != Outcome::kSucceeded) {
      ASSERT_LT(simulator.get_time() - start_time, timeout);
      simulator.run_for(100ms);
    }
  }

  std::map<const Node*, SimulatedMedia::Snapshot> images;
};

TEST_F(StaleDriveTest, DeferredReplicaCountsAsTheCopyThatPermitsErasure) {
  trip_size = 1000;
  put_object(trip.key, trip_size);
  put_object("filler", 4 * kChunkSize);
  const std::vector<Node*> holders = locate_trip();
  holders[0]->process.crash_process();
  simulator.run_for(3s);
  ASSERT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  run_until_probe("allocator.replica_deferred", [](Process&) {});
  simulator.run_for(1s);

  fail_targets(*holders[1], *holders[2]);
  holders[0]->process.start_process();
  expect_complete_trip();
  expect_deletion_within(10s);
}

TEST_F(StaleDriveTest, RecoveryEndsSoonAfterTheErasure) {
  // Recovery's rewrite gets no overflow zone on this target, so it takes a second attempt.
  Node& full_target = *cluster.get_nodes(Role::kTarget).front();
  full_target.process.crash_process();
  disable_empty_zones(full_target, /*kept_count=*/3);
  full_target.process.start_process();
  simulator.run_for(3s);
  append_chunks(2);
  const std::vector<Node*> holders = locate_trip();
  get_gateway(/*is_owner=*/true).process.crash_process();
  fail_targets(*holders[1], *holders[2]);

  const auto is_stale = [&] {
    return holders[2]->get_reported_state(holders[2]->drives.front()) == pb::DRIVE_STATE_STALE;
  };
  ASSERT_TRUE(simulator.run_until(is_stale, 1s));
  ASSERT_TRUE(simulator.run_until(std::not_fn(is_stale), 8s));
  expect_deletion_within(2s);
}

}  // namespace
}  // namespace zonestore::simulation
