#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"

namespace zonestore::simulation {
namespace {

struct MessageCounts {
  double gateway_rate = 0;  // Per second and node, sent and received.
  double target_rate = 0;
  double controller_rate = 0;
  double gateway_count_per_failure = 0;  // What the failure of a target adds, per gateway.
};

// An idle cluster with one range.
class CountedCluster : public TestHarness {
 public:
  explicit CountedCluster(const ClusterConfig& config) : TestHarness(7, config, get_scenario_trace_level()) {}

  MessageCounts count_messages() {
    for (const Node& node : cluster.get_nodes()) cluster.get_network().limit_packet_rate(node.process, INFINITY);
    simulator.run_for(20s);
    const std::map<Role, double> steady = measure_mean_counts();
    cluster.get_nodes(Role::kTarget).back()->process.crash_process();
    const std::map<Role, double> failure = measure_mean_counts();
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
    const double seconds = to_seconds(kDuration);
    return {steady.at(Role::kGateway) / seconds, steady.at(Role::kTarget) / seconds,
            steady.at(Role::kController) / seconds, failure.at(Role::kGateway) - steady.at(Role::kGateway)};
  }

 private:
  static constexpr Duration kDuration = 5s;
  static constexpr double kPacketsPerMessage = 1.5;

  std::map<Role, double> measure_mean_counts() {
    std::map<Role, double> counts;
    const auto add_counts = [&](double sign) {
      for (const Node& node : cluster.get_nodes()) {
        counts[node.role] += sign * cluster.get_network().get_packet_count(node.process) / kPacketsPerMessage /
                             static_cast<double>(cluster.get_nodes(node.role).size());
      }
    };
    add_counts(-1);
    simulator.run_for(kDuration);
    add_counts(1);
    return counts;
  }
};

MessageCounts count_messages(size_t gateway_count, size_t thread_count, size_t target_count) {
  ClusterConfig config{.controller_count = 1,
                       .gateway_count = gateway_count,
                       .target_count = target_count,
                       .failure_domain_count = 8,
                       .geometry{.zone_count = 32, .zone_capacity_bytes = 128 << 10}};
  config.gateway_thread_count = thread_count;
  config.controller.balancer.min_thread_load = 1e9;
  config.target.scrub_interval = 1h;
  const MessageCounts counts = CountedCluster(config).count_messages();
  testing::Test::RecordProperty(fmt::format("gateways_{}", gateway_count),
                                fmt::format("{:.1f} {:.1f} {:.0f} {:.1f}", counts.gateway_rate, counts.target_rate,
                                            counts.controller_rate, counts.gateway_count_per_failure));
  return counts;
}

TEST(MessageCountTest, MessagesPerNodeGrowNeitherWithThreadsNorWithNodes) {
  const MessageCounts small = count_messages(8, 2, 16);
  const MessageCounts large = count_messages(32, 16, 160);
  EXPECT_LT(small.gateway_rate, 15);  // A heartbeat and its reply five times per second, and the range's requests.
  EXPECT_LE(large.gateway_rate, 1.1 * small.gateway_rate);
  EXPECT_LE(large.target_rate, 1.1 * small.target_rate);
  EXPECT_LT(large.controller_rate, 2.1 * ControllerConfig().max_heartbeat_rate);
  EXPECT_LT(large.gateway_count_per_failure, 16);
}

}  // namespace
}  // namespace zonestore::simulation
