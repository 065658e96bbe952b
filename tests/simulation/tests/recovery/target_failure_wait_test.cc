#include <gmock/gmock.h>

#include "protocol/range_methods.h"
#include "simulation/tests/scenario_fixture.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kChunkSize = 8 << 10;
constexpr uint64_t kTripCount = 100;
constexpr uint64_t kChunksPerTrip = 40;
constexpr Duration kMinAppendInterval = 50ms;
constexpr Duration kMaxAppendInterval = 200ms;
constexpr Duration kWarmupDuration = 10s;
constexpr Duration kFaultDuration = 3s;
constexpr Duration kTrialDuration = 6s;
constexpr int kTrialCount = 4;
// A GET may wait for two hedges of its read barrier, and for a hedge in each of two batches.
constexpr Duration kMaxWait = 200ms;

ClusterConfig make_config() {
  ClusterConfig config{.gateway_count = 4,
                       .gateway_thread_count = 3,
                       .target_count = 6,
                       .failure_domain_count = 6,
                       .drive_count = 4,
                       .geometry{.zone_count = 256, .zone_capacity_bytes = 512 << 10}};
  config.target.scrub_interval = 1h;
  config.controller.balancer.min_thread_load = 40;
  return config;
}

struct Fault {
  const char* name;
  void (*start)(SimulatedCluster& cluster, Node& target);
  void (*end)(Node& target);
};

// Appends to trips, reads them and deletes them, while random pairs of targets fail and return.
class TargetFailureWaitTest : public testing::TestWithParam<Fault>, public TestHarness {
 protected:
  TargetFailureWaitTest() : TestHarness(get_scenario_seed(), make_config()) { run_task(create_bucket(kMainBucket)); }

  Task<> measure_request(const char* kind, Task<Response> request) {
    const Duration start_time = simulator.get_time();
    const Response response = co_await request;
    EXPECT_EQ(response.error.value_or(Error()).message, "") << kind;
    if (start_time < kWarmupDuration - 1s) co_return;
    longest_waits[kind] = std::max(longest_waits[kind], simulator.get_time() - start_time);
  }

  Task<> write_trips(uint64_t vehicle_index, Duration end_time) {
    Random& random = simulator.get_random();
    const ObjectName trip{kMainBucket, fmt::format("{:03}/trip", vehicle_index)};
    for (uint64_t size = 0; simulator.get_time() < end_time;) {
      co_await cluster.get_client_process().sleep_for(random.draw_duration(kMinAppendInterval, kMaxAppendInterval));
      const Request append{
          .kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), kChunkSize), .append_offset = size};
      co_await measure_request("APPEND", client.execute_request(trip, append));
      size += kChunkSize;
      if (random.draw_boolean(1.0 / kChunksPerTrip)) co_await measure_request("GET", client.get_object(trip));
      if (random.draw_boolean(1.0 / kChunksPerTrip)) {
        co_await measure_request("DELETE", client.execute_request(trip, {.kind = RequestKind::kDelete}));
        size = 0;
      }
    }
  }

  Task<> run_load(Duration end_time) {
    TaskScope vehicles;
    for (uint64_t index = 0; index < kTripCount; ++index) vehicles.spawn(write_trips(index, end_time));
    co_await vehicles.join_tasks();
  }

  void schedule_two_failures(Duration delay) {
    std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
    for (int count = 0; count < 2; ++count) {
      Node* target = simulator.get_random().draw_element(targets);
      std::erase(targets, target);
      simulator.schedule_event(delay, [this, target] { GetParam().start(cluster, *target); });
      simulator.schedule_event(delay + kFaultDuration, [target] { GetParam().end(*target); });
    }
  }

  void run_load_and_check_waits() {
    run_task(run_load(kWarmupDuration + (kTrialCount * kTrialDuration)));
    EXPECT_THAT(longest_waits,
                testing::AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, testing::Le(kMaxWait)))));
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  std::map<std::string, Duration> longest_waits;  // By the kind of request.
};

TEST_P(TargetFailureWaitTest, TwoFailedTargetsDelayNoRequestBeyondTheLimit) {
  for (int trial = 0; trial < kTrialCount; ++trial) {
    schedule_two_failures(kWarmupDuration + (trial * kTrialDuration) - simulator.get_time());
  }
  run_load_and_check_waits();
}

// Requests wait for the old owner's last checkpoint and for the new owner's recovery, and each meets the failures anew.
TEST_P(TargetFailureWaitTest, TwoTargetsFailDuringARangeChange) {
  bool is_armed = false;
  int fault_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    simulator.schedule_event(kWarmupDuration + (trial * kTrialDuration) - simulator.get_time(), [&, trial] {
      cluster.request_drain(*cluster.get_nodes(Role::kGateway).front(), /*is_draining=*/trial % 2 == 0);
      is_armed = true;
      simulator.schedule_event(1s, [&] { is_armed = false; });
    });
  }
  cluster.get_network().on_idempotent_request = [&](uint16_t method_id, Simulator::Action) {
    if (method_id != kCloseRange.id || !std::exchange(is_armed, false)) return;
    schedule_two_failures(simulator.get_random().draw_integer(0, 20) * 1ms);
    ++fault_count;
  };
  run_load_and_check_waits();
  cluster.get_network().on_idempotent_request = nullptr;
  EXPECT_GE(fault_count, kTrialCount / 2);
}

void restart_target(Node& target) { target.process.start_process(); }

INSTANTIATE_TEST_SUITE_P(
    Faults, TargetFailureWaitTest,
    testing::Values(
        Fault{"Crash", [](SimulatedCluster&, Node& target) { target.process.crash_process(); }, restart_target},
        Fault{"PowerLoss", [](SimulatedCluster& cluster, Node& target) { cluster.cut_power(target); }, restart_target},
        Fault{"Pause", [](SimulatedCluster&, Node& target) { target.process.pause_process(); },
              [](Node& target) { target.process.resume_process(); }}),
    [](const auto& test) { return test.param.name; });

using OutdatedLocationTest = ScenarioTest;

TEST_F(OutdatedLocationTest, ReadDoesNotWaitForThePausedReplicaOfAResetSegment) {
  constexpr Duration kTransferDelay = 40s;  // The deleted trip's zones are reset meanwhile.
  append_chunks(8);
  Process& target = locate_trip().front()->process;
  std::optional<Response> response;
  TaskScope scope;
  start_task(scope, [&]() -> Task<> {
    response = co_await client.get_object(trip, {}, {.timeout = 60s, .transfer_delay = kTransferDelay});
  });
  const Duration read_time = simulator.get_time() + kTransferDelay;
  simulator.run_for(10ms);
  ASSERT_EQ(delete_object(trip.key).outcome, Outcome::kSucceeded);
  simulator.run_for(read_time - simulator.get_time());
  target.pause_process();

  ASSERT_TRUE(simulator.run_until([&] { return response.has_value(); }, 10s));
  EXPECT_LT((simulator.get_time() - read_time) / 1ms, kMaxWait / 1ms);
  EXPECT_TRUE(response && response->has_error(ErrorCode::kObjectChanged));
}

}  // namespace
}  // namespace zonestore::simulation
