#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr size_t kGatewayCount = 16;
constexpr size_t kRangeCount = 96;

ClusterConfig make_config() {
  ClusterConfig config{.gateway_count = kGatewayCount,
                       .gateway_thread_count = 2,
                       .target_count = 16,
                       .failure_domain_count = 8,
                       .drive_count = 12,
                       .geometry{.zone_count = 512, .zone_capacity_bytes = 256 << 10}};
  config.controller.balancer = {.split_index_bytes = 1,
                                .merge_index_bytes = 0,
                                .min_segments_per_range = 16 * 12 * 512 / kReplicaCount / kRangeCount};
  config.target.scrub_interval = 24h;
  return config;
}

class GatewayOutageTest : public testing::Test, public TestHarness {
 protected:
  GatewayOutageTest() : TestHarness(get_scenario_seed(), make_config(), get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
    while (cluster.read_roots().size() < kRangeCount && simulator.get_time() < 5min) {
      for (int count = 0; count < 200; ++count) {
        const uint64_t id = client.allocate_id();
        run_task(client.execute_request({kMainBucket, fmt::format("{:016x}", simulator.get_random().draw_bits())},
                                        {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)}));
      }
      simulator.run_for(1s);
    }
    simulator.run_for(5s);
  }

  // All gateways lose power, and start 100 ms apart after `outage_duration`.
  void expect_no_concentration(Duration outage_duration) {
    ASSERT_EQ(cluster.read_roots().size(), kRangeCount);
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) cluster.cut_power(*gateway);
    simulator.run_for(outage_duration);
    size_t peak_count = 0;
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
      gateway->process.start_process();
      simulator.run_for(100ms);
      std::map<uint32_t, size_t> range_counts;
      for (const pb::RangeRoot& root : cluster.read_roots()) {
        if (root.has_owner()) peak_count = std::max(peak_count, ++range_counts[root.owner().node_id()]);
      }
    }
    EXPECT_LE(peak_count, kRangeCount / 3);
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }
};

TEST_F(GatewayOutageTest, FirstGatewayDoesNotGetEveryRange) { expect_no_concentration(10s); }

TEST_F(GatewayOutageTest, FirstGatewayDoesNotGetEveryRangeAfterAShortOutage) { expect_no_concentration(2s); }

}  // namespace
}  // namespace zonestore::simulation
