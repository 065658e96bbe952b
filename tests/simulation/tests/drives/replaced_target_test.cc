#include <gtest/gtest.h>

#include "simulation/cluster/cluster_config.h"
#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// A write needs three targets with free zones, so replicas must first move to the empty one.
class ReplacedTargetTest : public testing::Test, public TestHarness {
 protected:
  ReplacedTargetTest()
      : TestHarness(get_scenario_seed(),
                    {.gateway_count = 3,
                     .target_count = 12,
                     .failure_domain_count = 6,
                     .drive_count = 2,
                     .geometry{.zone_count = 64, .zone_capacity_bytes = 1 << 20},
                     .target{.scrub_interval = 1h}},
                    get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
  }

  Task<Response> put_object() {
    const uint64_t id = client.allocate_id();
    return client.execute_request({kMainBucket, std::to_string(id)},
                                  {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 512 << 10)});
  }

  // Small writes keep GC busy, and compete for every zone that it frees. Never ends.
  Task<> overwrite_objects() {
    Process& process = cluster.get_client_process();
    while (true) {
      const uint64_t id = client.allocate_id();
      co_await client.execute_request({kMainBucket, fmt::format("{}/small", process.generate_random() % 200)},
                                      {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 64 << 10)});
      co_await process.sleep_for(150ms);
    }
  }

  void fill_cluster() {
    while (!run_task(put_object()).has_error(ErrorCode::kNoSpace) && !simulator.get_violation()) {
    }
  }
};

TEST_F(ReplacedTargetTest, OneEmptyTargetRelievesAClusterThatLostTwo) {
  fill_cluster();
  const auto lost_targets = std::span(cluster.get_nodes(Role::kTarget)).first(2);
  for (Node* target : lost_targets) {
    target->process.crash_process();
    for (SimulatedMedia& drive : target->drives) durability.replace_drive(drive, [&] { drive.wipe_content(); });
  }
  simulator.run_for(20s);
  TaskScope writers;
  cluster.get_client_process().deliver_input([&] {
    for (int count = 0; count < 16; ++count) writers.spawn(overwrite_objects());
  });
  simulator.run_for(5s);
  fill_cluster();

  lost_targets.front()->process.start_process();
  for (int count = 0; count < 24; ++count)
    run_task(retry_until_definite("write", 10s, [this] { return put_object(); }));
  cluster.get_client_process().deliver_input([&] { writers.cancel_tasks(); });
  durability.trace_segments();
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
