#include <gtest/gtest.h>

#include "policy/zone_floors.h"
#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"
#include "target/target_node.h"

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

  // Overwrites and deletes keep GC, checkpoints and merges busy at the floors. Never ends.
  Task<> replace_objects() {
    Random& random = simulator.get_random();
    while (true) {
      const ObjectName name = random.draw_element(names);
      const uint64_t size = random.draw_log_uniform(1000, 300'000);
      const Request put{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), size)};
      const Request request = random.draw_boolean(0.6) ? put : Request{.kind = RequestKind::kDelete};
      co_await client.execute_request(name, request);
      co_await runtime.sleep_for(100ms);
    }
  }

  // Each fault ends segments early.
  void inject_random_fault() {
    Random& random = simulator.get_random();
    DriveFaults& faults = cluster.draw_node(Role::kTarget).drives.front().get_faults();
    faults.append_failure_probability = random.draw_value({0.0, 0.05, 0.3});
    const std::string_view step =
        random.draw_value({"gc.survivors_copied", "checkpoint.manifest_written", "log.zones_reserved",
                           "recovery.records_rewritten", "target.zone_opened", "index.table_merged"});
    Process* crashed = nullptr;
    simulator.on_probe = [&](Process& process, std::string_view name) {
      if (name == step && crashed == nullptr && random.draw_boolean()) (crashed = &process)->crash_process();
    };
    simulator.run_until([&] { return crashed != nullptr; }, 1s);
    simulator.on_probe = nullptr;
    faults.append_failure_probability = 0;
    if (crashed != nullptr) crashed->start_process();
    simulator.run_for(200ms);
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

// What tests/unit/range/zone_class_model_test.cc shows for a model.
TEST_P(ReserveExhaustionTest, NoNumberOfFaultsTakesTheZonesOfDeletesAndGc) {
  TaskScope clients;
  cluster.get_client_process().deliver_input([&] {
    for (int count = 0; count < 4; ++count) clients.spawn(replace_objects());
  });
  for (int count = 0; count < 60; ++count) inject_random_fault();
  cluster.get_client_process().deliver_input([&] { clients.cancel_tasks(); });
  run_task(retry_until_success("return the borrowed zones", 10s, [&]() -> Task<Problem> {
    for (const Node* node : cluster.get_nodes(Role::kTarget)) {
      const uint32_t free_count =
          node->target->is_ready() ? node->target->make_report().drives(0).free_zone_count() : 0;
      if (free_count <= compute_zone_floor(pb::ZONE_CLASS_RECLAIM, {}))
        co_return fmt::format("free_zone_count={}", free_count);
    }
    co_return std::nullopt;
  }));
  // In key order, the deletes empty no segment until the end.
  std::ranges::sort(names, {}, &ObjectName::key);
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
