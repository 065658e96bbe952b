#include <gmock/gmock.h>

#include <numeric>
#include <span>

#include "base/metrics.h"
#include "base/probe.h"
#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectSize = 32'000;
constexpr size_t kWriterCount = 8;

ClusterConfig make_config() {
  ClusterConfig config{
      .target_count = 8, .failure_domain_count = 8, .geometry{.zone_count = 256, .zone_capacity_bytes = 1 << 20}};
  config.controller.restart_grace_period = 2s;
  config.target.scrub_interval = 1h;
  return config;
}

double get_copied_bytes(const char* source) {
  return get_counter("zonestore_gc_copied_bytes_total", "Bytes that GC has asked targets to write.",
                     {{"source", source}})
      .Value();
}

// Eight failure domains that hold equally sized objects.
class MaintenanceScenarioTest : public testing::Test, public TestHarness {
 protected:
  explicit MaintenanceScenarioTest(const ClusterConfig& config = make_config())
      : TestHarness(get_scenario_seed(), config) {
    run_task(create_bucket(kMainBucket));
  }

  void TearDown() override {
    EXPECT_EQ(run_task(read_all_objects(10s)).size(), object_count);
    check_history();
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  static ObjectName make_name(uint64_t index) { return {kMainBucket, fmt::format("{:02}/{}", index % 97, index)}; }

  // Every PUT must succeed at its first attempt.
  Task<> put_objects(double capacity_fraction, bool overwrites) {
    auto remaining_count =
        static_cast<int64_t>(capacity_fraction * static_cast<double>(make_config().get_usable_bytes()) / kObjectSize);
    TaskScope writers;
    for (size_t count = 0; count < kWriterCount; ++count) {
      writers.spawn([&]() -> Task<> {
        while (remaining_count-- > 0) {
          const uint64_t index = overwrites ? simulator.get_random().draw_integer(0, object_count - 1) : object_count++;
          const ObjectName name = make_name(index);
          const Request request{.kind = RequestKind::kPut,
                                .writer_id = client.allocate_id(),
                                .body = make_body(client.allocate_id(), kObjectSize)};
          const Response response = co_await client.execute_request(name, request);
          if (response.error) simulator.report_violation("a PUT failed: " + response.error->message);
        }
      });
    }
    co_await writers.join_tasks();
  }

  // Fills the cluster to 85%, and returns the target, which is still down. No operator drains it.
  Node& overwrite_without_one_target(double capacity_fraction) {
    run_task(put_objects(0.85, /*overwrites=*/false));
    Node& target = cluster.draw_node(Role::kTarget);
    cluster.cut_power(target);
    simulator.run_for(20s);
    run_task(put_objects(capacity_fraction, /*overwrites=*/true));
    return target;
  }

  pb::ClusterStatus get_status() {
    return run_task(cluster.get_admin_client().get_status()).value_or(pb::ClusterStatus());
  }

  uint64_t object_count = 0;
};

TEST_F(MaintenanceScenarioTest, OverwritesAt85PercentAreNeverRefused) {
  run_task(put_objects(0.85, /*overwrites=*/false));
  const double local_bytes = get_copied_bytes("local");
  const double remote_bytes = get_copied_bytes("remote");
  run_task(put_objects(0.3, /*overwrites=*/true));
  EXPECT_GT(cluster.read_roots().size(), 1);
  // Random destinations would make 5/8 of the copies remote.
  EXPECT_GT(get_copied_bytes("local") - local_bytes, 9 * (get_copied_bytes("remote") - remote_bytes));
}

TEST_F(MaintenanceScenarioTest, IngestContinuesAt85PercentAfterLossOfOneDomain) {
  overwrite_without_one_target(0.4);
  EXPECT_GT(get_status().under_replicated_segments(), 0);
}

TEST_F(MaintenanceScenarioTest, LostDomainReturnsAndSurvivorsRegainThreeCopies) {
  overwrite_without_one_target(0.3).process.start_process();
  simulator.run_for(500ms);
  EXPECT_GT(get_status().under_replicated_segments(), 0);
  run_task(wait_for_redundancy(30s));
}

TEST_F(MaintenanceScenarioTest, LocateListsTheBackingReplicaOfADeferredReplica) {
  overwrite_without_one_target(0.1).process.start_process();
  simulator.run_for(500ms);
  for (uint64_t index = 0; index < object_count; index += 20)
    ASSERT_EQ(locate_first_segment(make_name(index)).size(), 3) << index;
}

// Without backing replicas, the data that GC moved during the outage would be only on the two destroyed targets.
TEST_F(MaintenanceScenarioTest, DataMovedDuringOutageSurvivesLossOfBothNewCopies) {
  Node& returning = overwrite_without_one_target(0.1);
  std::vector<Node*> targets;
  for (uint64_t index = 0; targets.size() != 2; ++index) {
    ASSERT_TRUE(index < object_count && !simulator.get_violation());
    targets = locate_first_segment(make_name(index));
  }
  for (Node* target : targets) {
    target->process.crash_process();
    for (SimulatedMedia& drive : target->drives) durability.replace_drive(drive, [&] { drive.wipe_content(); });
    target->process.start_process();
  }
  returning.process.start_process();
  EXPECT_EQ(run_task(read_all_objects(10s)).size(), object_count);
  run_task(wait_for_redundancy(120s));
}

TEST_F(MaintenanceScenarioTest, EmptyTargetsFillWithoutTurnoverAndMovesThenStop) {
  const std::span added = std::span(cluster.get_nodes(Role::kTarget)).first(2);
  simulator.run_for(1s);
  for (const Node* target : added) cluster.request_drain(*target, /*is_draining=*/true);
  simulator.run_for(1s);
  run_task(put_objects(0.5, /*overwrites=*/false));
  for (const Node* target : added) cluster.request_drain(*target, /*is_draining=*/false);
  int64_t move_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) { move_count += name == "repair.replica_moved" ? 1 : 0; };
  simulator.run_for(120s);

  std::vector<double> used_zone_counts;
  for (const Node* target : cluster.get_nodes(Role::kTarget)) {
    used_zone_counts.emplace_back(std::ranges::count_if(target->drives.front().get_state().zones,
                                                        [](const auto& zone) { return !zone.writes.empty(); }));
  }
  const double mean_count = std::accumulate(used_zone_counts.begin(), used_zone_counts.end(), 0.0) / 8;
  EXPECT_THAT(used_zone_counts,
              testing::Each(testing::DoubleNear(mean_count, 0.05 * make_config().geometry.zone_count)));
  EXPECT_LE(move_count, 1.1 * (used_zone_counts[0] + used_zone_counts[1]));

  move_count = 0;
  for (int round = 0; round < 10; ++round) {
    run_task(put_objects(0.07, /*overwrites=*/true));
    simulator.run_for(10s);
  }
  EXPECT_EQ(move_count, 0);
  simulator.on_probe = nullptr;
  run_task(wait_for_redundancy(10s));
}

TEST_F(MaintenanceScenarioTest, DrainedTargetsCanAllBeStopped) {
  run_task(put_objects(0.2, /*overwrites=*/false));
  ASSERT_GT(cluster.read_roots().size(), 1);
  const std::span drained = std::span(cluster.get_nodes(Role::kTarget)).first(5);
  for (const Node* target : drained) {
    ASSERT_TRUE(run_task(cluster.get_admin_client().drain_node(target->process.get_name())));
  }
  run_task(retry_until_success("drain five targets", 60s, [&]() -> Task<Problem> {
    const auto status = (co_await cluster.get_admin_client().get_status()).value_or(pb::ClusterStatus());
    const bool is_drained =
        std::ranges::count(status.nodes(), "drained", &pb::ClusterStatus::Node::state) == std::ssize(drained);
    co_return is_drained ? Problem() : fmt::format("draining_segments={}", status.draining_segments());
  }));
  for (Node* target : drained) target->process.crash_process();
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    gateway->process.crash_process();
    gateway->process.start_process();
  }
}

// One repair slot copies a segment in 4 s, and the data is in far fewer ranges than there are gateway threads.
class RepairRateTest : public MaintenanceScenarioTest {
 protected:
  static ClusterConfig make_slow_repair_config(Duration copy_duration) {
    ClusterConfig config = make_config();
    config.gateway_thread_count = 4;
    config.gateway.maintenance.repair_bytes_per_second = config.geometry.zone_capacity_bytes / (copy_duration / 1s);
    config.controller.balancer.min_thread_load = std::numeric_limits<double>::max();
    return config;
  }

  explicit RepairRateTest(Duration copy_duration = 4s)
      : MaintenanceScenarioTest(make_slow_repair_config(copy_duration)) {}
};

TEST_F(RepairRateTest, RangeUsesRepairSlotsOfIdleThreads) {
  run_task(put_objects(0.2, /*overwrites=*/false));
  ASSERT_EQ(cluster.read_roots().size(), 1);
  cluster.cut_power(cluster.draw_node(Role::kTarget));
  simulator.run_for(4s);
  const auto segment_count = static_cast<int64_t>(get_status().under_replicated_segments());
  ASSERT_GT(segment_count, 30);
  run_task(wait_for_redundancy(segment_count * 1s));
}

class LowRepairRateTest : public RepairRateTest {
 protected:
  LowRepairRateTest() : RepairRateTest(/*copy_duration=*/1000s) {}
};

TEST_F(LowRepairRateTest, LastCopiesDoNotWaitForPacedRepairs) {
  run_task(put_objects(0.2, /*overwrites=*/false));
  const std::vector<Node*>& targets = cluster.get_nodes(Role::kTarget);
  int repair_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) { repair_count += name == "repair.committed" ? 1 : 0; };
  targets[0]->process.crash_process();
  simulator.run_for(30s);
  EXPECT_EQ(std::exchange(repair_count, 0), 1);
  targets[1]->process.crash_process();
  simulator.run_for(5s);
  simulator.on_probe = nullptr;
  EXPECT_GT(repair_count, 0);
  const pb::ClusterStatus status = get_status();
  const auto problem =
      std::ranges::find(status.problems(), "segments_under_replicated", &pb::ClusterStatus::Problem::code);
  ASSERT_NE(problem, status.problems().end());
  EXPECT_THAT(problem->description(), testing::HasSubstr("and 0 have fewer than two"));
}

}  // namespace
}  // namespace zonestore::simulation
