#include "base/probe.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// One drive is under 1% of the capacity, and fits in the reserves.
class FullClusterRepairTest : public ScenarioTest {
 protected:
  FullClusterRepairTest()
      : ScenarioTest({.drive_count = 20, .geometry{.zone_count = 32, .zone_capacity_bytes = 256 << 10}, .target{}}) {}

  // Never ends.
  Task<> put_objects() {
    const Buffer body = make_body(client.allocate_id(), 63'600);
    while (true) {
      const uint64_t id = client.allocate_id();
      const Response response = co_await client.execute_request(
          {kMainBucket, std::to_string(id)}, {.kind = RequestKind::kPut, .writer_id = id, .body = body});
      is_full |= response.has_error(ErrorCode::kNoSpace);
      if (response.error) co_await cluster.get_client_process().sleep_for(50ms);
    }
  }

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  bool is_full = false;
};

TEST_F(FullClusterRepairTest, RepairOfOneDriveOutranksIngest) {
  auto& eviction_count = get_probe_counts().at("gc.checkpoint_segment_evicted");
  eviction_count = 0;
  TaskScope writers;
  for (int count = 0; count < 4; ++count) start_task(writers, [this] { return put_objects(); });
  ASSERT_TRUE(simulator.run_until([&] { return is_full; }, 10min));
  ASSERT_GT(get_status().fill(), 0.85);
  // The first refusal may precede the last admitted writes.
  for (int count = 0; count < 60 && get_status().fill() <= 0.9; ++count) simulator.run_for(1s);
  ASSERT_GT(get_status().fill(), 0.9);

  cluster.get_nodes(Role::kTarget).front()->drives.front().get_faults().is_failed = true;
  cluster.get_nodes(Role::kTarget).front()->process.crash_process();
  cluster.get_nodes(Role::kTarget).front()->process.start_process();
  run_until_probe("repair.committed", [](Process&) {});
  run_task(wait_for_redundancy(5min));
  EXPECT_LT(eviction_count.load(), 5000) << "each eviction of a checkpoint segment causes another";
}

}  // namespace
}  // namespace zonestore::simulation
