#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr double kControllerPacketRate = 4000;

ClusterConfig make_config() {
  ClusterConfig config{.controller_count = 3,
                       .gateway_count = 384,
                       .target_count = 613,
                       .failure_domain_count = 8,
                       .geometry{.zone_count = 32, .zone_capacity_bytes = 128 << 10},
                       .max_network_latency = 2ms};
  config.controller.balancer.min_thread_load = 1e9;  // The range never splits.
  config.target.scrub_interval = 1h;
  return config;
}

// 1,000 nodes, whose controllers pass kControllerPacketRate each.
class ControlPlaneTest : public testing::Test, public TestHarness {
 protected:
  ControlPlaneTest() : TestHarness(get_scenario_seed(), make_config(), get_scenario_trace_level()) {
    limit_controllers(kControllerPacketRate);
    wait_until_healthy(40s);
    EXPECT_LT(simulator.get_time() / 1ms, 20'000) << "the nodes' simultaneous start has overloaded the controller";
    RecordProperty("startup_ms", static_cast<int>(simulator.get_time() / 1ms));
    run_task(create_bucket(kMainBucket));
    simulator.run_for(5s);
    measure_write();
  }

  void TearDown() override {
    check_history();
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  void limit_controllers(double packets_per_second) {
    for (const Node* node : cluster.get_nodes(Role::kController)) {
      cluster.get_network().limit_packet_rate(node->process, packets_per_second);
    }
  }

  // Returns the sum over all controllers.
  double measure_packet_rate(Duration duration) {
    const auto count_packets = [&] {
      double count = 0;
      for (const Node* node : cluster.get_nodes(Role::kController))
        count += cluster.get_network().get_packet_count(node->process);
      return count;
    };
    const double initial_count = count_packets();
    simulator.run_for(duration);
    return (count_packets() - initial_count) / to_seconds(duration);
  }

  pb::ClusterStatus get_status() {
    return run_task(cluster.get_admin_client().get_status()).value_or(pb::ClusterStatus());
  }

  int64_t count_nodes(const std::string& state) {
    const pb::ClusterStatus status = get_status();
    return absl::c_count_if(status.nodes(), [&](const auto& node) { return node.state() == state; });
  }

  void wait_until_healthy(Duration timeout) {
    run_task(retry_until_success("reach health=ok", timeout, [&]() -> Task<Problem> {
      co_await cluster.get_client_process().sleep_for(500ms);
      const auto status = co_await cluster.get_admin_client().get_status();
      if (!status) co_return status.error().message;
      if (status->health() != "ok") co_return status->problems(0).description();
      const bool has_every_node =
          std::cmp_equal(status->nodes_size(), make_config().gateway_count + make_config().target_count);
      co_return has_every_node ? Problem() : fmt::format("node_count={}", status->nodes_size());
    }));
  }

  // Returns how long a write takes, with its retries, through a gateway that does not own the range.
  Duration measure_write() {
    const Duration start_time = simulator.get_time();
    const CallOptions options{.gateway = &get_gateway(/*is_owner=*/false)};
    const Response response = run_task(retry_until_definite("write an object", 10s, [&] {
      const Request request{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 100)};
      return client.execute_request({kMainBucket, "object"}, request, options);
    }));
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
    return simulator.get_time() - start_time;
  }

  // The same while every gateway sends requests to the owner, so that all of them report its failure at once.
  Duration measure_write_under_load() {
    TaskScope readers;
    cluster.get_client_process().deliver_input([&] {
      for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
        readers.spawn([this, gateway]() -> Task<> {
          co_await client.get_object({kMainBucket, gateway->process.get_name()}, {},
                                     {.gateway = gateway, .timeout = 3s});
        });
      }
    });
    const Duration duration = measure_write();
    run_task([&]() -> Task<> { co_await readers.join_tasks(); }());
    return duration;
  }

  void expect_failover(const std::string& name, Duration duration, Duration limit) {
    EXPECT_LT(duration / 1ms, limit / 1ms) << name;
    const Process& owner = get_gateway(/*is_owner=*/true).process;
    EXPECT_TRUE(owner.is_running() && !owner.is_paused()) << name;
    RecordProperty(name + "_ms", static_cast<int>(duration / 1ms));
    for (Node& node : cluster.get_nodes()) {
      node.process.start_process();
      node.process.resume_process();
    }
    wait_until_healthy(20s);
  }
};

TEST_F(ControlPlaneTest, BoundsPacketRateAndFailsOverPromptly) {
  const double packet_rate = measure_packet_rate(5s);
  EXPECT_LT(packet_rate, 2000);
  RecordProperty("packets_per_second", static_cast<int>(packet_rate));

  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_failover("kill", measure_write(), 1s);
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_failover("kill_under_load", measure_write_under_load(), 1s);
  get_gateway(/*is_owner=*/true).process.pause_process();
  expect_failover("pause", measure_write(), 2s);
  get_gateway(/*is_owner=*/true).process.pause_process();
  expect_failover("pause_under_load", measure_write_under_load(), 2s);
  EXPECT_EQ(get_status().failover_count(), 4);

  const std::string controller_name = get_status().controller_name();
  for (Node* node : cluster.get_nodes(Role::kController)) {
    if (node->process.get_name() == controller_name) node->process.pause_process();
  }
  get_gateway(/*is_owner=*/true).process.pause_process();
  expect_failover("pause_with_controller", measure_write_under_load(), 10s);
}

TEST_F(ControlPlaneTest, OverloadedControllerDeclaresNoNodeDown) {
  simulator.on_probe = [](Process&, std::string_view name) { EXPECT_NE(name, "controller.heartbeat_timeout"); };
  const uint64_t epoch = cluster.read_roots().front().epoch();
  for (const double packets_per_second : {1200, 300}) {
    limit_controllers(packets_per_second);
    for (int second = 0; second < 25; ++second) {
      simulator.run_for(1s);
      ASSERT_LT(measure_write() / 1ms, 100) << "packets_per_second=" << packets_per_second;
    }
  }
  limit_controllers(kControllerPacketRate);
  wait_until_healthy(20s);
  EXPECT_EQ(cluster.read_roots().front().epoch(), epoch);
}

TEST_F(ControlPlaneTest, PeersConfirmFailuresWhileFailureDomainIsSilent) {
  int64_t paused_count = 0;
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    if (target->failure_domain != 0) continue;
    target->process.pause_process();
    ++paused_count;
  }
  simulator.run_for(3s);
  get_gateway(/*is_owner=*/true).process.pause_process();
  EXPECT_LT(measure_write_under_load() / 1ms, 2000);
  EXPECT_LT(measure_packet_rate(10s), 2000);
  EXPECT_EQ(count_nodes("down"), paused_count + 1);
}

}  // namespace
}  // namespace zonestore::simulation
