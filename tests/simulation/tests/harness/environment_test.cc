#include <gtest/gtest.h>

#include "protocol/target_methods.h"
#include "simulation/environment/network.h"
#include "simulation/environment/simulated_coordinator.h"
#include "simulation/runner/seed_pool.h"

namespace zonestore::simulation {
namespace {

constexpr RpcMethod<pb::SealSegmentRequest, pb::SealSegmentResponse> kNonIdempotentMethod{kSealSegment.id,
                                                                                          RpcLane::kAppend, false};

struct CountingServer {
  CountingServer(Network& network, Process& process, int& request_count) : transport(network, process, "server") {
    dispatcher.register_handler(kSealSegment,
                                [&](const pb::SealSegmentRequest&) -> Task<Result<pb::SealSegmentResponse>> {
                                  ++request_count;
                                  co_await process.sleep_for(10ms);
                                  co_return pb::SealSegmentResponse();
                                });
  }

  SimulatedTransport transport;
  RpcDispatcher dispatcher{transport};
};

class EnvironmentTest : public testing::Test {
 protected:
  EnvironmentTest() {
    server.set_program([this] { return std::make_shared<CountingServer>(network, server, request_count); });
    server.start_process();
    client.start_process();
  }

  // Returns the error code, if the task fails.
  template <typename T>
  std::optional<ErrorCode> run_client_task(Task<Result<T>> task) {
    std::optional<ErrorCode> code;
    TaskScope scope;
    client.deliver_input([&] {
      scope.spawn([&]() -> Task<> {
        if (const Result<T> result = co_await task; !result) code = result.error().code;
      });
    });
    EXPECT_TRUE(simulator.run_until([&] { return scope.empty(); }, 1min));
    return code;
  }

  std::optional<ErrorCode> call_server(decltype(kSealSegment) method = kSealSegment) {
    return run_client_task(call_rpc(transport, "server", method, {}, 1s));
  }

  Simulator simulator{1};
  Network network{simulator};
  int request_count = 0;
  Process client{simulator, "client"};
  Process server{simulator, "server"};
  SimulatedTransport transport{network, client, "client"};
};

TEST_F(EnvironmentTest, CrashResetsAndThenRefusesConnections) {
  simulator.schedule_event(5ms, [&] { server.crash_process(); });
  EXPECT_EQ(call_server(), ErrorCode::kConnectionLost);
  EXPECT_EQ(call_server(), ErrorCode::kUnreachable);
  server.start_process();
  EXPECT_EQ(call_server(), std::nullopt);
}

TEST_F(EnvironmentTest, InputsWaitForAFreeCoreAndOutputsForTheEndOfTheirEvent) {
  server.set_cpu_model(CpuModel{.event_cost = 10ms, .core_count = 2});
  std::vector<Duration> output_times;
  for (int count = 0; count < 5; ++count)
    server.deliver_input([&] { server.emit_output(0s, [&] { output_times.push_back(simulator.get_time()); }); });
  simulator.run_for(1s);
  EXPECT_EQ(output_times, (std::vector<Duration>{10ms, 10ms, 20ms, 20ms, 30ms}));
  EXPECT_EQ(server.take_cpu_statistics().busy_time, 50ms);
}

TEST_F(EnvironmentTest, PoweredOffHostIsSilent) {
  network.power_off_host(server);
  server.crash_process();
  EXPECT_EQ(call_server(), ErrorCode::kTimeout);
}

TEST_F(EnvironmentTest, PausedProcessExecutesRequestAfterResuming) {
  server.pause_process();
  EXPECT_EQ(call_server(), ErrorCode::kTimeout);
  EXPECT_EQ(request_count, 0);
  server.resume_process();
  simulator.run_for(1s);
  EXPECT_EQ(request_count, 1);
}

TEST_F(EnvironmentTest, StoppedClockFiresNoTimer) {
  server.stop_clock();
  EXPECT_EQ(call_server(), ErrorCode::kTimeout);
  EXPECT_EQ(request_count, 1);
  server.restart_clock();
  EXPECT_EQ(call_server(), std::nullopt);
}

TEST_F(EnvironmentTest, OneWayPartitionLosesOnlyTheReply) {
  network.set_link_state(server, client, LinkState::kDropping);
  EXPECT_EQ(call_server(), ErrorCode::kTimeout);
  EXPECT_EQ(request_count, 1);
}

TEST_F(EnvironmentTest, DuplicatesOnlyIdempotentRequests) {
  network.set_faults({.duplicate_probability = 1});
  EXPECT_EQ(call_server(kNonIdempotentMethod), std::nullopt);
  EXPECT_EQ(call_server(), std::nullopt);
  simulator.run_for(1min);
  EXPECT_EQ(request_count, 3);
}

TEST_F(EnvironmentTest, FailedTransactionIsAppliedNowLateOrNever) {
  CoordinatorStore store;
  store.faults.failure_probability = 1;
  SimulatedCoordinator coordinator(store, client);
  std::set<std::pair<bool, bool>> outcomes;
  for (int index = 0; index < 50; ++index) {
    const std::string key = std::to_string(index);
    EXPECT_NE(run_client_task(coordinator.compare_and_swap(key, 0, "value")), std::nullopt);
    const bool is_applied_at_error = store.read_key(key).revision > 0;
    simulator.run_for(1min);
    outcomes.emplace(is_applied_at_error, store.read_key(key).revision > 0);
  }
  EXPECT_EQ(outcomes, (std::set<std::pair<bool, bool>>{{false, false}, {false, true}, {true, true}}));
}

TEST(SeedPoolTest, ReportsSeedsThatFailOrEndTheirProcess) {
  const PoolResult result =
      run_seed_pool(/*seed_count=*/6, /*job_count=*/1, /*cpu_limit_seconds=*/60, [](size_t index) {
        if (index == 2) std::_Exit(EXIT_SUCCESS);
        return index != 4;
      });
  EXPECT_EQ(result.failed_indexes, (std::vector<size_t>{2, 4}));
}

}  // namespace
}  // namespace zonestore::simulation
