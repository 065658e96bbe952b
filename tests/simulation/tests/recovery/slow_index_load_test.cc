
#include "cluster/coordinator_keys.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// A new owner needs 2 ms per entry to load the index, and maintenance waits for that.
ClusterConfig make_config() {
  ClusterConfig config{.target_count = 3, .failure_domain_count = 3, .cpu = CpuModel{.event_cost = 2ms}};
  config.geometry.block_size = 512;
  config.gateway.range.index.entries_per_step = 1;
  config.controller.balancer.min_thread_load = 1e9;  // The range never splits.
  return config;
}

class SlowIndexLoadTest : public RebuildTest {
 protected:
  SlowIndexLoadTest() : RebuildTest(make_config()) {}

  void put_checkpointed_objects(int object_count, uint64_t size) {
    for (int index = 0; index < object_count; ++index) put_object(std::to_string(index), size);
    simulator.run_for(35s);
  }

  // Every checkpoint and log segment must then borrow its zone.
  void restart_target_without_overflow_zones(size_t free_zone_count = 6) {
    targets[0]->process.crash_process();
    disable_empty_zones(*targets[0], free_zone_count);
    targets[0]->process.start_process();
  }

  const std::vector<Node*>& targets = cluster.get_nodes(Role::kTarget);
};

// The parameter says whether a second power loss interrupts the recovery.
class DroppedEpochStartTest : public SlowIndexLoadTest, public testing::WithParamInterface<bool> {};

// A manifest covers the log's last record, an epoch start, and is never installed. The next recovery removes that
// record's segment from the root, and must then start again.
TEST_P(DroppedEpochStartTest, IsNotTakenForARestoredCoordinator) {
  const auto cut_all_power = [&](Process&) {
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  };
  put_checkpointed_objects(4000, /*size=*/1);
  append_chunks(10);
  get_gateway(/*is_owner=*/true).process.crash_process();
  // The first checkpoint begins before the epoch start has committed. It fails after five attempts.
  run_until_probe("checkpoint.run_written", [&](Process&) { fail_appends(targets); });
  for (int count = 0; count < 5; ++count) run_until_probe("segment_writer.append_failed", [](Process&) {});
  fail_appends(targets, /*probability=*/0);
  run_until_probe("checkpoint.manifest_written", cut_all_power);

  damage_full_zones(*targets[0], /*byte_count=*/4);
  restart_target_without_overflow_zones();
  for (Node& node : cluster.get_nodes()) {
    if (node.role != Role::kGateway) node.process.start_process();
  }
  simulator.run_for(3 * ClusterConfig().target.scrub_interval);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  run_until_probe("recovery.uncommitted_records_dropped", [](Process&) {});
  if (GetParam()) run_until_probe("root.updated", cut_all_power);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  simulator.run_for(10s);
  ASSERT_EQ(read_value(kHaltKey), "");
  expect_complete_trip();
}

INSTANTIATE_TEST_SUITE_P(PowerLosses, DroppedEpochStartTest, testing::Bool());

class DeleteDuringIndexLoadTest : public SlowIndexLoadTest {
 protected:
  // Merges are as slow as the load, so they end first, and the objects have no chunks whose moves would start others.
  DeleteDuringIndexLoadTest() {
    put_checkpointed_objects(8000, /*size=*/0);
    simulator.run_for(60s);
  }

  // Returns the seconds from the owner's crash until a DELETE succeeds.
  double measure_failover() {
    const Duration start_time = simulator.get_time();
    get_gateway(/*is_owner=*/true).process.crash_process();
    const auto send_delete = [&] { return client.execute_request({kMainBucket, "0"}, {.kind = RequestKind::kDelete}); };
    run_task(retry_until_definite("delete an object", 120s, send_delete));
    return to_seconds(simulator.get_time() - start_time);
  }
};

TEST_F(DeleteDuringIndexLoadTest, LogSegmentsWithChunksDoNotDelayIt) {
  append_chunks(10);
  restart_target_without_overflow_zones();
  EXPECT_LE(measure_failover(), 10);
}

// The limit of 10 s is an expected failure: journal/bugs/deletes-wait-for-the-index.md
TEST_F(DeleteDuringIndexLoadTest, LogSegmentWithoutChunksDelaysItForOnlyOneLoad) {
  run_task(client.execute_request({kMainBucket, "1"}, {.kind = RequestKind::kDelete}));
  restart_target_without_overflow_zones(/*free_zone_count=*/5);
  const uint64_t epoch = cluster.read_roots().at(0).epoch();
  const double wait_seconds = measure_failover();
  EXPECT_EQ(cluster.read_roots().at(0).epoch(), epoch + 1);
  EXPECT_KNOWN_ISSUE("bugs/deletes-wait-for-the-index.md", EXPECT_LE(wait_seconds, 10), "wait_seconds");
}

}  // namespace
}  // namespace zonestore::simulation
