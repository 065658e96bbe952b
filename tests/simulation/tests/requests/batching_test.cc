#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// The parameter is GatewayConfig::batches_writes. One gateway receives 1,000 PUTs per second, in pairs.
class BatchingTest : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  BatchingTest()
      : ScenarioTest({.gateway_count = 1,
                      .geometry{.zone_count = 64, .zone_capacity_bytes = 4 << 20},
                      .max_network_latency = 50us,
                      .gateway{.batches_writes = GetParam()}}) {
    put_object("read", 1);
    start_task(scope, [this]() -> Task<> {
      for (int index = 0; !is_stopped; ++index) {
        scope.spawn(send_put(std::to_string(index)));
        if (index % 2 == 1) co_await cluster.get_client_process().sleep_for(2ms);
      }
    });
    simulator.run_for(3s);
  }

  void TearDown() override {
    is_stopped = true;
    EXPECT_TRUE(simulator.run_until([&] { return scope.empty(); }, 10s));
    ScenarioTest::TearDown();
  }

  Task<> send_put(std::string key) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
    EXPECT_EQ((co_await client.execute_request({kMainBucket, std::move(key)}, request)).outcome, Outcome::kSucceeded);
  }

  // Returns the mean latency of 50 calls, which start at different phases of the rounds.
  Duration measure_latency(const std::function<void()>& send_request) {
    constexpr int kCallCount = 50;
    Duration total{};
    for (int index = 0; index < kCallCount; ++index) {
      simulator.run_for(index * 200us);
      const Duration start_time = simulator.get_time();
      send_request();
      total += simulator.get_time() - start_time;
    }
    return total / kCallCount;
  }

  bool is_stopped = false;
  TaskScope scope;
};

INSTANTIATE_TEST_SUITE_P(Settings, BatchingTest, testing::Bool());

TEST_P(BatchingTest, OnlyWritesWaitForTheNextRound) {
  const Duration write_latency = measure_latency([&] { put_object("written", 1); });
  EXPECT_EQ(write_latency > 4ms, GetParam()) << "write_latency_s=" << to_seconds(write_latency);
  EXPECT_LT(measure_latency([&] { run_task(client.get_object({kMainBucket, "read"})); }), 3ms);
}

TEST_P(BatchingTest, QueuedMutationsOfOneKeyDoNotWaitForARoundEach) {
  constexpr int kMutationCount = 40;
  TaskScope deletions;
  const Duration start_time = simulator.get_time();
  for (int index = 0; index < kMutationCount; ++index) {
    start_task(deletions, [&]() -> Task<> {
      co_await client.execute_request({kMainBucket, "hot"}, {.kind = RequestKind::kDelete});
    });
  }
  ASSERT_TRUE(simulator.run_until([&] { return deletions.empty(); }, 10s));
  EXPECT_LT(simulator.get_time() - start_time, kMutationCount * 4ms);
}

}  // namespace
}  // namespace zonestore::simulation
