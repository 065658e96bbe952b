#include <gtest/gtest.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// Each failed append ends a checkpoint segment that holds a few live blocks, and every segment needs all three targets.
TEST(ReserveExhaustionTest, FullClusterDeletesAfterManyFailedAppends) {
  TestHarness harness(
      get_scenario_seed(),
      {.target_count = 3, .failure_domain_count = 3, .geometry{.zone_count = 80, .zone_capacity_bytes = 256 << 10}},
      get_scenario_trace_level());
  auto& client = harness.client;
  Runtime& runtime = harness.cluster.get_client_process();
  std::vector<ObjectName> names;
  const auto fill_cluster = [&]() -> Task<> {
    for (bool is_full = false; !is_full;) {
      names.push_back({kMainBucket, std::to_string(runtime.generate_random())});
      const Response response = co_await client.execute_request(
          names.back(), {.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 8000)});
      is_full = response.has_error(ErrorCode::kNoSpace);
    }
    std::ranges::sort(names, {}, &ObjectName::key);
  };
  const auto delete_last_object = [&] { return client.execute_request(names.back(), {.kind = RequestKind::kDelete}); };
  const auto delete_during_failures = [&]() -> Task<> {
    DriveFaults& faults = harness.cluster.draw_node(Role::kTarget).drives.front().get_faults();
    faults.append_failure_probability = 0.3;
    for (const TimePoint deadline = runtime.get_time() + 60s; runtime.get_time() < deadline;) {
      if ((co_await delete_last_object()).outcome == Outcome::kSucceeded) names.pop_back();
      co_await runtime.sleep_for(500ms);
    }
    faults.append_failure_probability = 0;
  };
  const auto delete_all_objects = [&]() -> Task<> {
    for (; !names.empty(); names.pop_back()) {
      co_await harness.retry_until_definite("delete an object", 10s, delete_last_object);
    }
  };

  harness.run_task(harness.create_bucket(kMainBucket));
  harness.run_task(fill_cluster());
  harness.run_task(delete_during_failures());
  harness.run_task(delete_all_objects());
  harness.durability.trace_segments();
  EXPECT_EQ(harness.simulator.get_violation().value_or(""), "");
  EXPECT_TRUE(names.empty());
}

}  // namespace
}  // namespace zonestore::simulation
