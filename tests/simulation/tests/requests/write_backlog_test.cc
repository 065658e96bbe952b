#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

// Eight targets at 85%, where GC limits the rate of writes. Each attempt of a write uses the next gateway.
class WriteBacklogTest : public HighFillTest {
 protected:
  static constexpr Duration kPutInterval = 3300us;

  WriteBacklogTest()
      : HighFillTest(make_small_config(/*target_count=*/8, {.zone_count = 256, .zone_capacity_bytes = 512 << 10},
                                       /*gateway_count=*/2)) {}

  // Unlike put_object(), it keeps its write for as long as a vehicle would.
  Task<> overwrite_until_success() {
    Random& random = simulator.get_random();
    const Duration start_time = simulator.get_time();
    const std::vector<Node*>& gateways = cluster.get_nodes(Role::kGateway);
    const ObjectName name{kMainBucket, make_small_key(random.draw_integer(0, object_count - 1))};
    const Buffer body = make_body(client.allocate_id(), kSmallObjectSize);
    for (uint64_t index = random.draw_integer(0, gateways.size() - 1); simulator.get_time() < start_time + 30s;
         ++index) {
      const Response response = co_await client.execute_request(
          name, {.kind = RequestKind::kPut, .writer_id = client.allocate_id(), .body = body},
          {.gateway = gateways[index % gateways.size()], .timeout = 5s});
      if (!response.error) break;
      if (response.has_error(ErrorCode::kNoSpace)) ++no_space_count;
      co_await cluster.get_client_process().sleep_for(200ms);
    }
    longest_wait = std::max(longest_wait, simulator.get_time() - start_time);
    ++success_count;
  }

  // Sends the writes of `outage_duration` at once, and then new ones for as long.
  Task<> send_backlog(Duration outage_duration) {
    TaskScope puts;
    for (Duration time{}; time < outage_duration; time += kPutInterval) puts.spawn(overwrite_until_success());
    for (Duration time{}; time < outage_duration; time += kPutInterval) {
      puts.spawn(overwrite_until_success());
      co_await cluster.get_client_process().sleep_for(kPutInterval);
    }
    rate = static_cast<double>(success_count) / to_seconds(outage_duration);
    co_await puts.join_tasks();
  }

  uint64_t success_count = 0;
  double rate = 0;  // Of successes per second, while there is a backlog.
};

TEST_F(WriteBacklogTest, NoWriteWaitsMuchLongerThanTheBacklogAheadOfIt) {
  constexpr Duration kOutageDuration = 20s;
  run_task(fill_cluster(0.795));
  expect_fill_within_promise();
  expect_prompt_writes(3s, kPutInterval);
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  simulator.run_for(kOutageDuration);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  run_task(send_backlog(kOutageDuration));
  RecordProperty("result", fmt::format("rate={:.0f}, longest_wait={:.2f}s", rate, to_seconds(longest_wait)));
  EXPECT_LE(to_seconds(longest_wait), 1.2 * (kOutageDuration / kPutInterval) / rate);
  EXPECT_EQ(no_space_count, 0);
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
