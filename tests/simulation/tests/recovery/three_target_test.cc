#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectSize = 15'000;
const ClusterConfig kConfig{.gateway_count = 1,
                            .gateway_thread_count = 1,
                            .target_count = 3,
                            .failure_domain_count = 3,
                            .drive_count = 1,
                            .geometry{.zone_count = 400, .zone_capacity_bytes = 256 << 10}};

// Every segment needs all three targets, which are 80% full.
class ThreeTargetTest : public testing::Test, public TestHarness {
 protected:
  ThreeTargetTest() : TestHarness(get_scenario_seed(), kConfig, get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
    for (uint64_t index = 0; index < object_count; ++index) run_task(put_object(index));
  }

  Task<> put_object(uint64_t index) {
    const Request put{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), kObjectSize)};
    const Response response = co_await client.execute_request({kMainBucket, std::to_string(index)}, put);
    if (response.has_error(ErrorCode::kNoSpace)) ++no_space_count;
    if (response.error) co_await cluster.get_client_process().sleep_for(100ms);
  }

  Task<> overwrite_objects(Duration duration) {
    const Duration end_time = simulator.get_time() + duration;
    TaskScope writers;
    for (int count = 0; count < 64; ++count) {
      writers.spawn([&]() -> Task<> {
        while (simulator.get_time() < end_time)
          co_await put_object(simulator.get_random().draw_integer(0, object_count - 1));
      });
    }
    co_await writers.join_tasks();
  }

  const uint64_t object_count = kConfig.get_usable_bytes() / kObjectSize * 4 / 5;
  uint64_t no_space_count = 0;
};

TEST_F(ThreeTargetTest, SlowTargetDoesNotFillWithBackingReplicas) {
  DriveFaults& faults = cluster.get_nodes(Role::kTarget).front()->drives.front().get_faults();
  const DriveFaults healthy = faults;
  faults.min_latency = 60ms;
  faults.max_latency = 80ms;
  run_task(overwrite_objects(60s));
  faults = healthy;
  run_task(wait_for_redundancy(30s));
  run_task(overwrite_objects(1s));
  EXPECT_EQ(no_space_count, 0);
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
