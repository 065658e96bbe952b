#include <gmock/gmock.h>

#include "simulation/checks/health_checker.h"
#include "simulation/tests/scenario_fixture.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kChunkSize = 4096;
constexpr Duration kPollInterval = 100ms;

struct Shape {
  size_t target_count = 0;
  Duration mount_latency{};  // Of each drive command, while the restarted target mounts and inspects its zones.
};

class UnverifiedReplicaTest : public testing::TestWithParam<Shape>, public TestHarness {
 protected:
  UnverifiedReplicaTest()
      : TestHarness(get_scenario_seed(), {.target_count = GetParam().target_count, .target = TargetConfig()},
                    get_scenario_trace_level()) {
    simulator.run_for(5s);
    run_task(create_bucket(kMainBucket));
    simulator.run_for(40s);  // The range has a zone report of each target.
  }

  void append_chunk(uint64_t index) {
    const Request request{.kind = RequestKind::kAppend,
                          .body = make_body(client.allocate_id(), kChunkSize),
                          .append_offset = index * kChunkSize};
    ASSERT_EQ(run_task(client.execute_request(trip, request)).outcome, Outcome::kSucceeded);
  }

  // The only fault: one target restarts, and its drive has lost the last five appends.
  void roll_back_target() {
    append_chunk(0);
    Node& target = *locate_first_segment(trip).front();
    SimulatedMedia& drive = target.drives.front();
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    for (uint64_t index = 1; index <= 5; ++index) append_chunk(index);
    target.process.crash_process();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });
    simulator.run_for(5s);

    drive.get_faults().min_latency = drive.get_faults().max_latency = GetParam().mount_latency;
    target.process.start_process();
    ASSERT_TRUE(simulator.run_until([&] { return target.target->is_ready(); }, 10s));
    simulator.schedule_event(2s, [&drive] { drive.get_faults() = {}; });
  }

  const ObjectName trip{kMainBucket, "trip"};
  HealthChecker health_checker{cluster, durability};
};

TEST_P(UnverifiedReplicaTest, CheckerReportsFalseOk) {
  ASSERT_NO_FATAL_FAILURE(roll_back_target());
  pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
  status.set_health("ok");
  health_checker.check_status(status);
  EXPECT_THAT(simulator.get_violation().value_or(""), testing::HasSubstr("health is ok, but"));
}

TEST_P(UnverifiedReplicaTest, HealthIsNotOkWhileAChunkHasTwoCopies) {
  ASSERT_NO_FATAL_FAILURE(roll_back_target());
  Duration false_ok_duration{};
  const Duration deadline = simulator.get_time() + 15min;
  while (durability.find_under_replicated_chunk() && simulator.get_time() < deadline && !simulator.get_violation()) {
    const auto status = run_task(cluster.get_admin_client().get_status());
    if (status && status->health() == "ok") false_ok_duration += kPollInterval;
    simulator.run_for(kPollInterval);
  }
  EXPECT_EQ(false_ok_duration / 1ms, 0);
  EXPECT_EQ(durability.find_under_replicated_chunk().value_or(""), "");
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

INSTANTIATE_TEST_SUITE_P(, UnverifiedReplicaTest, testing::Values(Shape{6, 100us}, Shape{6, 300ms}, Shape{320, 300ms}),
                         [](const auto& info) {
                           return fmt::format("{}Targets{}Us", info.param.target_count, info.param.mount_latency / 1us);
                         });

class RunningCopyTest : public ScenarioTest {
 protected:
  RunningCopyTest() : ScenarioTest({.gateway{.maintenance{.gc_free_fraction = 8}}}) {}

  std::string fetch_health() { return run_task(cluster.get_admin_client().get_status()).value().health(); }
};

// No segment table lists the copy's destination yet, so no scan would notice that the change destroyed a replica of it.
TEST_F(RunningCopyTest, HealthIsNotOkWhileACopyPredatesATopologyChange) {
  put_object(trip.key, 1000);
  put_object("filler", 4 * kChunkSize);
  const std::vector<Node*> holders = locate_trip();
  Node& other_target = **std::ranges::find_if(cluster.get_nodes(Role::kTarget),
                                              [&](Node* target) { return std::ranges::count(holders, target) == 0; });
  ASSERT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  run_until_request(kCopyRecords.id);
  for (Node* holder : holders) holder->drives.front().get_faults() = {.min_latency = 400ms, .max_latency = 400ms};
  bool has_copy_ended = false;
  simulator.on_probe = [&](Process&, std::string_view name) {
    has_copy_ended |= name == "gc.survivors_copied" || name == "gc.evacuation_failed";
  };
  for (const bool is_draining : {true, false}) {
    cluster.request_drain(other_target, is_draining);
    simulator.run_for(100ms);
  }

  int sample_count = 0;
  for (; !has_copy_ended && !HasFailure(); ++sample_count) {
    EXPECT_NE(fetch_health(), "ok");
    simulator.run_for(kPollInterval);
  }
  simulator.on_probe = nullptr;
  EXPECT_GE(sample_count, 8);
  for (Node* holder : holders) holder->drives.front().get_faults() = {};
  simulator.run_for(30s);
  EXPECT_EQ(fetch_health(), "ok");
}

}  // namespace
}  // namespace zonestore::simulation
