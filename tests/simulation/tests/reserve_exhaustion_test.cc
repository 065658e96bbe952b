#include <gtest/gtest.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// Each failed append ends a log or checkpoint segment early, and every segment needs all three targets. The parameter
// is the seed.
class ReserveExhaustionTest : public testing::TestWithParam<uint64_t>, public TestHarness {
 protected:
  ReserveExhaustionTest()
      : TestHarness(get_scenario_seed(GetParam()),
                    {.target_count = 3,
                     .failure_domain_count = 3,
                     .geometry{.zone_count = 80, .zone_capacity_bytes = 256 << 10}},
                    get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
    run_task(fill_cluster());
  }

  void TearDown() override {
    durability.trace_segments();
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
    EXPECT_TRUE(names.empty());
  }

  Task<> fill_cluster() {
    for (bool is_full = false; !is_full;) {
      names.push_back({kMainBucket, std::to_string(runtime.generate_random())});
      const Response response = co_await client.execute_request(
          names.back(), {.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 8000)});
      is_full = response.has_error(ErrorCode::kNoSpace);
    }
  }

  Task<Response> delete_last_object() { return client.execute_request(names.back(), {.kind = RequestKind::kDelete}); }

  Task<> delete_during_failures() {
    std::ranges::sort(names, {}, &ObjectName::key);
    DriveFaults& faults = cluster.draw_node(Role::kTarget).drives.front().get_faults();
    faults.append_failure_probability = 0.3;
    for (const TimePoint deadline = runtime.get_time() + 60s; runtime.get_time() < deadline;) {
      if ((co_await delete_last_object()).outcome == Outcome::kSucceeded) names.pop_back();
      co_await runtime.sleep_for(500ms);
    }
    faults.append_failure_probability = 0;
  }

  Task<> delete_all_objects() {
    for (; !names.empty(); names.pop_back()) {
      co_await retry_until_definite("delete an object", 10s, [&] { return delete_last_object(); });
    }
  }

  void fail_over_and_delete_with_one_free_zone() {
    Node& target = cluster.draw_node(Role::kTarget);
    target.process.crash_process();
    disable_empty_zones(target, /*kept_count=*/1);
    target.process.start_process();
    simulator.run_for(1s);
    for (int round = 0; round < 5; ++round) {
      for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
        gateway->process.crash_process();
        gateway->process.start_process();
      }
      simulator.run_for(2s);
    }
    run_task(delete_all_objects());
  }

  Runtime& runtime = cluster.get_client_process();
  std::vector<ObjectName> names;
};

TEST_P(ReserveExhaustionTest, FullClusterDeletesAfterManyFailedAppends) {
  run_task(delete_during_failures());
  run_task(delete_all_objects());
}

TEST_P(ReserveExhaustionTest, FailedAppendsLeaveAMarginForAnOfflineZone) {
  run_task(delete_during_failures());
  disable_empty_zones(cluster.draw_node(Role::kTarget), /*kept_count=*/0, /*max_count=*/1);
  run_task(delete_all_objects());
}

// The objects are deleted in write order, which soon empties a segment.
TEST_P(ReserveExhaustionTest, OneFreeZoneSufficesForFailoversAndThenForDeletes) {
  fail_over_and_delete_with_one_free_zone();
}

// All but the first have failed.
INSTANTIATE_TEST_SUITE_P(Seeds, ReserveExhaustionTest,
                         testing::Values(7, 1, 2, 5, 9, 11, 14, 16, 19, 22, 32, 44, 49, 97, 192, 288));

}  // namespace
}  // namespace zonestore::simulation
