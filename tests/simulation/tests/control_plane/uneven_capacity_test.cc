#include <cmath>

#include "protocol/keys.h"
#include "simulation/tests/high_fill_fixture.h"
#include "simulation/tests/known_issue.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectSize = 60'000;
constexpr uint64_t kObjectCount = 2048;

// A closed loop of PUTs, each of which is sent to the gateway that owns its key.
class PutLoop : public TestHarness {
 public:
  struct Shape {
    size_t gateway_count = 4;
    size_t target_count = 12;
    uint32_t range_limit = 16;
  };

  static ClusterConfig make_config(const Shape& shape) {
    ClusterConfig config{.gateway_count = shape.gateway_count,
                         .gateway_thread_count = 2,
                         .target_count = shape.target_count,
                         .failure_domain_count = 12,
                         .geometry{.zone_count = 768, .zone_capacity_bytes = 2 << 20}};
    BalancerConfig& balancer = config.controller.balancer;
    balancer.min_segments_per_range =
        shape.target_count * config.geometry.zone_count / kReplicaCount / shape.range_limit;
    balancer.active_segments_per_range = 0;
    config.gateway.range.replication = Replication::kRelay;
    config.gateway.range.max_tail_segments = 8;  // Bounds the memory of the simulated drives.
    config.target.scrub_interval = 1h;
    return config;
  }

  explicit PutLoop(const Shape& shape, uint64_t seed = get_scenario_seed())
      : TestHarness(seed, make_config(shape), get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
  }

  void limit_link(const Node& node, double objects_per_second) {
    cluster.get_network().limit_bandwidth(node.process, objects_per_second * kObjectSize,
                                          /*max_small_message_delay=*/25ms);
  }

  void start_clients(int count) {
    cluster.get_client_process().deliver_input([this, count] {
      clients_.spawn(follow_owners());
      for (int index = 0; index < count; ++index) clients_.spawn(run_client());
    });
  }

  // Returns the PUTs per second.
  double measure_rate(Duration duration) {
    const uint64_t initial_count = success_count_;
    longest_wait = {};
    simulator.run_for(duration);
    return static_cast<double>(success_count_ - initial_count) / to_seconds(duration);
  }

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  Duration longest_wait{};

 private:
  Task<> follow_owners() {
    while (true) {
      owners_.clear();
      for (const pb::RangeRoot& root : cluster.read_roots()) {
        const std::string& start = root.interval().start();
        Node*& owner = owners_[start.substr(std::min(start.size(), kBucketIdSize))];
        for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
          if (root.owner().address().starts_with(gateway->process.get_name() + ':')) owner = gateway;
        }
      }
      co_await cluster.get_client_process().sleep_for(100ms);
    }
  }

  Task<> run_client() {
    const Buffer body = make_body(client.allocate_id(), kObjectSize);
    while (true) {
      const std::string key = fmt::format("{:04}", simulator.get_random().draw_integer(0, kObjectCount - 1));
      const Duration start_time = simulator.get_time();
      while (true) {
        const Response response = co_await client.execute_request(
            {kMainBucket, key}, {.kind = RequestKind::kPut, .writer_id = client.allocate_id(), .body = body},
            {.gateway = std::prev(owners_.upper_bound(key))->second});
        if (!response.error) break;
        co_await cluster.get_client_process().sleep_for(50ms);
      }
      ++success_count_;
      longest_wait = std::max(longest_wait, simulator.get_time() - start_time);
    }
  }

  std::map<std::string, Node*> owners_;  // By the first key of their range.
  uint64_t success_count_ = 0;
  TaskScope clients_;
};

class SlowLinkTest : public testing::Test, public PutLoop {
 protected:
  SlowLinkTest() : PutLoop({.gateway_count = 1}) {}
};

// A hedge would send its round three more times through the same link.
TEST_F(SlowLinkTest, BurstKeepsTheGatewaysLinkUseful) {
  constexpr double kLinkRate = 600;
  limit_link(get_gateway(/*is_owner=*/true), kLinkRate);
  start_clients(2);
  simulator.run_for(2s);
  start_clients(128);
  EXPECT_GT(measure_rate(3s), 0.85 * kLinkRate);
}

class SlowTargetsTest : public testing::Test, public PutLoop {
 protected:
  SlowTargetsTest() : PutLoop({.gateway_count = 1, .target_count = 24, .range_limit = 1}) {}
};

// A relay passes each payload three times. If rounds fill one open segment after another, the rate is about 450.
TEST_F(SlowTargetsTest, RangeWritesToSeveralTriplesAtOnce) {
  constexpr double kLinkRate = 600;
  for (const Node* target : cluster.get_nodes(Role::kTarget)) limit_link(*target, kLinkRate);
  start_clients(64);
  simulator.run_for(3s);
  EXPECT_GT(measure_rate(5s), 0.9 * kLinkRate);
}

// Returns the rate of three gateways, of which two are four times as fast as the third, divided by `slow_rate`. It
// would be 3 with equal shares, and 9 at best.
double measure_rate_with_slow_gateway(uint64_t seed, double slow_rate, Duration start_time, Duration settling_time,
                                      Duration duration) {
  PutLoop loop({.gateway_count = 3}, seed);
  for (const Node* gateway : loop.cluster.get_nodes(Role::kGateway)) loop.limit_link(*gateway, 4 * slow_rate);
  loop.start_clients(4);
  loop.simulator.run_for(start_time);
  loop.limit_link(*loop.cluster.get_nodes(Role::kGateway).back(), slow_rate);
  loop.start_clients(256);
  loop.simulator.run_for(settling_time);
  return loop.measure_rate(duration) / slow_rate;
}

TEST(SlowGatewayTest, DoesNotLimitTheOthers) {
  EXPECT_GT(measure_rate_with_slow_gateway(get_scenario_seed(), /*slow_rate=*/300, 2s, 10s, 3s), 5);
}

// Only some seeds fail, so it ends with the first of those.
TEST(SlowGatewayTest, DoesNotLimitTheOthersOnSlowerLinks) {
  constexpr double kMinRatio = 6;
  double ratio = INFINITY;
  for (uint64_t seed = 1; seed <= 16 && ratio > kMinRatio; ++seed)
    ratio = measure_rate_with_slow_gateway(seed, /*slow_rate=*/150, 3s, 12s, 4s);
  EXPECT_KNOWN_ISSUE("fault-test-review.md", EXPECT_GT(ratio, kMinRatio), "ratio");
}

}  // namespace
}  // namespace zonestore::simulation
