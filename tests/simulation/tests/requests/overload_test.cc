#include "protocol/range_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

class OverloadTest : public ScenarioTest {
 protected:
  static constexpr size_t kExcessiveRequestCount = 6000;

  OverloadTest() {
    append_chunks(1);
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      DriveFaults& faults = target->drives.front().get_faults();
      faults.min_latency = faults.max_latency = 20ms;
    }
  }

  // Sends the PUTs at once through a gateway that is not their owner. Returns the latency of each refused one.
  std::vector<Duration> put_objects(size_t count) {
    const CallOptions options{.gateway = &get_gateway(/*is_owner=*/false)};
    const Runtime& runtime = cluster.get_client_process();
    const TimePoint start_time = runtime.get_time();
    std::vector<Duration> refusal_latencies;
    const auto put_object = [&](size_t index) -> Task<Outcome> {
      const Request request{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 16)};
      const Response response = co_await client.execute_request({kMainBucket, std::to_string(index)}, request, options);
      if (response.error && response.error->code == ErrorCode::kOverloaded) {
        refusal_latencies.push_back(runtime.get_time() - start_time);
      }
      co_return response.outcome;
    };
    std::vector<Task<Outcome>> requests;
    while (requests.size() < count) requests.push_back(put_object(requests.size()));
    success_count = std::ranges::count(run_task(when_all(std::move(requests))), Outcome::kSucceeded);
    return refusal_latencies;
  }

  size_t success_count = 0;
};

TEST_F(OverloadTest, RefusesOnlyTheExcessAndDoesSoPromptly) {
  const std::vector<Duration> refusal_latencies = put_objects(kExcessiveRequestCount);
  ASSERT_FALSE(refusal_latencies.empty());
  EXPECT_LT(std::ranges::max(refusal_latencies), 450ms);
  EXPECT_GE(success_count, 512);
  EXPECT_EQ(success_count + refusal_latencies.size(), kExcessiveRequestCount);
  EXPECT_EQ(run_task(read_all_objects(60s)).size(), success_count + 1);
}

TEST_F(OverloadTest, WritesThroughARestartedGatewayShareOneCheckOfTheBucket) {
  Process& gateway = get_gateway(/*is_owner=*/false).process;
  gateway.crash_process();
  gateway.start_process();
  simulator.run_for(3s);
  size_t check_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) {
    check_count += name == "bucket.recording_started" ? 1 : 0;
  };
  put_objects(100);
  simulator.on_probe = nullptr;
  EXPECT_EQ(success_count, 100);
  EXPECT_EQ(check_count, 1);
}

// The late writes arrive behind a backlog of which most is refused.
TEST_F(OverloadTest, ServesAnotherCredentialAndRefusesALargeBodyUnread) {
  // Each thread then knows the bucket, so the backlog forms at once.
  for (int count = 0; count < 10; ++count) append_chunk({.gateway = &get_gateway(/*is_owner=*/false)});
  Response other_credential;
  Response large_body;
  const auto put_late = [&](uint64_t size, CallOptions options, Response& response) -> Task<> {
    co_await cluster.get_client_process().sleep_for(5ms);
    options.gateway = &get_gateway(/*is_owner=*/false);
    const uint64_t id = client.allocate_id();
    response = co_await client.execute_request(
        {kMainBucket, "late"}, {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)}, options);
  };
  TaskScope scope;
  start_task(scope, [&] { return put_late(16, {.credential_hash = 1}, other_credential); });
  start_task(scope, [&] { return put_late(1 << 20, {.timeout = 1s, .transfer_delay = 1h}, large_body); });
  EXPECT_FALSE(put_objects(kExcessiveRequestCount).empty());
  run_task(scope.join_tasks());
  EXPECT_EQ(other_credential.outcome, Outcome::kSucceeded);
  EXPECT_TRUE(large_body.has_error(ErrorCode::kOverloaded));
}

class OneRangeOverloadTest : public ScenarioTest {
 protected:
  OneRangeOverloadTest() : ScenarioTest({.controller{.balancer{.min_thread_load = 1e9}}}) {}
};

// Each client repeats a refused PUT at once, and then sends its next one.
TEST_F(OneRangeOverloadTest, RefusedWritesDoNotStarve) {
  constexpr int kClientCount = 1500;
  append_chunks(1);
  int success_count = 0;
  cluster.get_network().limit_packet_rate(get_gateway(/*is_owner=*/false).process, 5000);
  const CallOptions options{.gateway = &get_gateway(/*is_owner=*/false)};
  const Duration end_time = simulator.get_time() + 4s;
  const auto run_client = [&]() -> Task<Duration> {
    Duration longest_wait{};
    while (simulator.get_time() < end_time) {
      const Duration start_time = simulator.get_time();
      const uint64_t id = client.allocate_id();
      const Request request{.kind = RequestKind::kPut, .body = make_body(id, 16)};
      const ObjectName name{kMainBucket, std::to_string(id)};
      while (!(co_await client.execute_request(name, request, options)).is_definite()) {
        co_await cluster.get_client_process().sleep_for(simulator.get_random().draw_duration(1ms, 50ms));
      }
      ++success_count;
      longest_wait = std::max(longest_wait, simulator.get_time() - start_time);
    }
    co_return longest_wait;
  };
  std::vector<Task<Duration>> clients;
  while (clients.size() < kClientCount) clients.push_back(run_client());
  const Duration longest_wait = std::ranges::max(run_task(when_all(std::move(clients))));
  const Duration mean_wait = (simulator.get_time() - end_time + 4s) * kClientCount / success_count;
  EXPECT_GT(mean_wait / 1ms, 400);
  EXPECT_LT(longest_wait / 1ms, 1.5 * mean_wait / 1ms);
}

class LargeBodyOverloadTest : public ScenarioTest {
 protected:
  LargeBodyOverloadTest()
      : ScenarioTest({.geometry{.zone_count = 64, .zone_capacity_bytes = 8 << 20},
                      .controller{.balancer{.min_thread_load = 1e9}}}) {}
};

// The clients are few enough that none is refused, and their PUTs exceed the owner's window.
TEST_F(LargeBodyOverloadTest, WaitsBehindTheBacklogOnlyOnce) {
  append_chunks(1);
  const CallOptions options{.gateway = &get_gateway(/*is_owner=*/false), .timeout = 60s};
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    DriveFaults& faults = target->drives.front().get_faults();
    faults.min_latency = faults.max_latency = 10ms;
  }
  const auto measure_put = [&](std::string key, uint64_t size) -> Task<Duration> {
    const Duration start_time = simulator.get_time();
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)};
    EXPECT_EQ((co_await client.execute_request({kMainBucket, key}, request, options)).outcome, Outcome::kSucceeded);
    co_return simulator.get_time() - start_time;
  };
  std::optional<Duration> large_wait;
  const auto run_client = [&](int index) -> Task<> {
    while (!large_wait) co_await measure_put(std::to_string(index), 64 << 10);
  };
  TaskScope clients;
  for (int index = 0; index < 480; ++index) start_task(clients, [&] { return run_client(index); });
  simulator.run_for(2s);
  Duration small_wait{};
  const auto put_small_object = [&]() -> Task<> { small_wait = co_await measure_put("small", 16); };
  start_task(clients, [&] { return put_small_object(); });
  large_wait = run_task(measure_put("large", kMaxRequestPayloadSize + 1));
  run_task(clients.join_tasks());
  EXPECT_LT(*large_wait / 1ms, 1.5 * small_wait / 1ms);
}

TEST_F(OverloadTest, HoldsABacklogDuringFailover) {
  get_gateway(/*is_owner=*/true).process.pause_process();
  EXPECT_EQ(put_objects(kExcessiveRequestCount).size(), 0);
  EXPECT_GT(success_count, kExcessiveRequestCount / 2);
}

}  // namespace
}  // namespace zonestore::simulation
