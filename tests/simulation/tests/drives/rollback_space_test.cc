#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// Every segment needs all three targets. After a power loss, one drive returns with segments that were released, and
// without the tail that has reused their zones.
class RollbackSpaceTest : public RebuildTest {
 protected:
  static constexpr size_t kObjectCount = 1600;
  static constexpr size_t kReplacedCount = 480;
  static constexpr uint64_t kObjectSize = 15'000;

  RollbackSpaceTest()
      : RebuildTest({.gateway_count = 1,
                     .target_count = 3,
                     .failure_domain_count = 3,
                     .geometry{.zone_count = 128, .zone_capacity_bytes = 256 << 10}}) {
    put_objects(kObjectCount);
  }

  void put_objects(size_t count) {
    for (; count > 0; --count) put_object(keys.emplace_back(std::to_string(client.allocate_id())), kObjectSize);
  }

  void delete_object_at(size_t index) {
    const Response response = run_task(retry_until_definite("delete an object", 30s, [&] {
      return client.execute_request({kMainBucket, keys[index]}, {.kind = RequestKind::kDelete});
    }));
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
    keys.erase(keys.begin() + static_cast<ptrdiff_t>(index));
  }

  void replace_objects_and_roll_back(Duration write_delay = 2s) {
    SimulatedMedia& drive = cluster.get_nodes(Role::kTarget).back()->drives.front();
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    for (size_t count = 0; count < kReplacedCount; ++count) delete_object_at(0);
    simulator.run_for(write_delay);
    put_objects(kReplacedCount);
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
    durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });
    for (Node& node : cluster.get_nodes()) node.process.start_process();
  }

  void wait_for_checkpoint() { simulator.run_for(checkpoint_interval); }

  // Half of each log segment dies, so GC copies the other half.
  void move_objects_to_survivor_segments() {
    for (size_t count = 0; count < kObjectCount; ++count) {
      delete_object_at(0);
      put_object(keys.back(), kObjectSize);
      put_objects(1);
    }
  }

  void expect_recovery() {
    EXPECT_EQ(run_task(read_all_objects(30s)).size(), keys.size());
    delete_object_at(0);
    run_task(wait_for_redundancy(60s));
  }

  void expect_rebuild_after_resets() {
    run_until_probe("recovery.abandoned_zone_reset", [](Process&) {});
    run_until_probe("recovery.records_rewritten", [](Process&) {});
    lose_coordinator();
    // The replicas that the old drive lacks could also be on a target that the count omits.
    const auto refusal = command.run_command(options);
    ASSERT_TRUE(has_error(refusal, ErrorCode::kInvalidArgument));
    EXPECT_THAT(refusal.error().message, testing::HasSubstr("a log replica on an unknown target"));
    options.declares_loss = true;
    expect_rebuild();
    expect_recovery();
  }

  void release_survivors_before_checkpoint_and_roll_back() {
    move_objects_to_survivor_segments();
    wait_for_checkpoint();
    put_objects(1);
    run_until_probe("checkpoint.installed", [](Process&) {});
    simulator.run_for(checkpoint_interval - 5s);
    replace_objects_and_roll_back(/*write_delay=*/5s);
  }

  const Duration checkpoint_interval = RangeConfig().max_tail_age + 1s;
  std::vector<std::string> keys;  // Oldest first.
};

TEST_F(RollbackSpaceTest, RecoveryResetsSegmentsThatTheTailHasReleased) {
  wait_for_checkpoint();
  replace_objects_and_roll_back();
  expect_recovery();
}

TEST_F(RollbackSpaceTest, RecoveryResetsSurvivorSegmentsThatTheTailHasReleased) {
  move_objects_to_survivor_segments();
  wait_for_checkpoint();
  replace_objects_and_roll_back();
  expect_recovery();
}

TEST_F(RollbackSpaceTest, RebuildSucceedsAfterTheResets) {
  wait_for_checkpoint();
  replace_objects_and_roll_back();
  expect_rebuild_after_resets();
}

TEST_F(RollbackSpaceTest, RecoveryResetsSurvivorSegmentsReleasedBeforeTheCheckpoint) {
  release_survivors_before_checkpoint_and_roll_back();
  expect_recovery();
}

TEST_F(RollbackSpaceTest, RebuildSucceedsAfterResetsOfSegmentsReleasedBeforeTheCheckpoint) {
  release_survivors_before_checkpoint_and_roll_back();
  expect_rebuild_after_resets();
}

}  // namespace
}  // namespace zonestore::simulation
