#include "protocol/keys.h"
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectSize = 60'000;
constexpr uint64_t kObjectCount = 2048;

// A closed loop of PUTs, each of which is sent to the gateway that owns its key.
class UnevenCapacityTest : public testing::Test, public TestHarness {
 protected:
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

  explicit UnevenCapacityTest(const Shape& shape)
      : TestHarness(get_scenario_seed(), make_config(shape), get_scenario_trace_level()) {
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

class SlowLinkTest : public UnevenCapacityTest {
 protected:
  SlowLinkTest() : UnevenCapacityTest({.gateway_count = 1}) {}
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

class SlowGatewayTest : public UnevenCapacityTest {
 protected:
  SlowGatewayTest() : UnevenCapacityTest({.gateway_count = 3}) {}
};

// With equal shares, the rate would be three times that of the slow gateway.
TEST_F(SlowGatewayTest, DoesNotLimitTheOthers) {
  constexpr double kSlowRate = 300;
  for (const Node* gateway : cluster.get_nodes(Role::kGateway)) limit_link(*gateway, 4 * kSlowRate);
  start_clients(4);
  simulator.run_for(2s);
  limit_link(*cluster.get_nodes(Role::kGateway).back(), kSlowRate);
  start_clients(256);
  simulator.run_for(10s);
  EXPECT_GT(measure_rate(3s), 5 * kSlowRate);
}

}  // namespace
}  // namespace zonestore::simulation
