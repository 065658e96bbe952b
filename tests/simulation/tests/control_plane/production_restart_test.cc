#include "base/probe.h"
#include "simulation/tests/production_fixture.h"

namespace zonestore::simulation {
namespace {

class ProductionRestartTest : public ProductionTest {
 protected:
  using ProductionTest::ProductionTest;

  // Every range must have recovered and answered a read within `timeout`.
  void expect_service(std::string_view phase, Duration timeout) {
    const Duration start_time = simulator.get_time();
    print_cpu_statistics(fmt::format("before_{}", phase));
    // The reads retry for 10 s. Their failures also notify the controller of a failed owner.
    if (timeout > 10s) wait_for_ranges(timeout);
    read_objects(0);
    EXPECT_LE(to_seconds(simulator.get_time() - start_time), to_seconds(timeout)) << phase;
    print_cpu_statistics(phase);
    put_objects(0, /*size=*/100);
  }

  // Of any gateway.
  uint64_t get_highest_index_bytes() {
    std::map<std::string, uint64_t> byte_counts;
    uint64_t highest_count = 0;
    const pb::ClusterStatus status = fetch_status();
    for (const pb::ClusterStatus::Range& range : status.ranges()) {
      if (range.state() == "serving")
        highest_count = std::max(highest_count, byte_counts[range.owner()] += range.index_bytes());
    }
    return highest_count;
  }

  void expect_even_range_counts() {
    const pb::ClusterStatus status = fetch_status();
    for (const pb::ClusterStatus::Node& node : status.nodes())
      EXPECT_LE(node.range_count(), 3 * range_count / (2 * config.gateway_count)) << node.name();
  }
};

TEST_F(ProductionRestartTest, RangesServeSoonAfterOneGatewayFailsAndAfterAllRestart) {
  const uint64_t previous_check_count = get_probe_counts().at("recovery.restore_check_started");
  cluster.draw_node(Role::kGateway).process.crash_process();
  expect_service("one_gateway", 2s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    gateway->process.crash_process();
    gateway->process.start_process();
  }
  expect_service("all_gateways", 10s);
  EXPECT_EQ(get_probe_counts().at("recovery.restore_check_started"), previous_check_count);
  expect_even_range_counts();
  wait_until_healthy(60s);
  print_cpu_statistics("until_healthy");
}

// As in production, the indexes fit in somewhat more than a third of the gateways. The controller restarts too, so that
// only the roots have their sizes.
TEST_F(ProductionRestartTest, GatewaysThatStartFarApartStayWithinTheirMemoryLimits) {
  const Duration start_interval = is_full_scale() ? 30s : 10s;
  simulator.run_for(config.gateway.range.max_tail_age + 2s);
  uint64_t index_bytes = 0;
  for (const pb::RangeRoot& root : cluster.read_roots()) index_bytes += root.index_bytes();
  const uint64_t limit_bytes = 3 * index_bytes / config.gateway_count;
  const size_t sufficient_count = (3 * config.gateway_count + 7) / 8;
  for (const Role role : {Role::kGateway, Role::kController}) {
    for (Node* node : cluster.get_nodes(role)) cluster.cut_power(*node);
  }
  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.start_process();

  for (Node* gateway : std::span(cluster.get_nodes(Role::kGateway)).first(sufficient_count)) {
    simulator.run_for(start_interval);
    EXPECT_LE(get_highest_index_bytes(), limit_bytes);
    gateway->index_memory_bytes = limit_bytes / config.gateway_thread_count;
    gateway->process.start_process();
  }
  expect_service("enough_gateways", 10s);
  EXPECT_THAT(fetch_status().problems(),
              testing::Contains(testing::Property(&pb::ClusterStatus::Problem::code, "index_memory_missing")));
}

TEST_F(ProductionRestartTest, RangesServeWithinAMinuteAfterPowerReturns) {
  constexpr Duration kBootSpread = 10s;
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  simulator.run_for(1min);
  for (Node& node : cluster.get_nodes()) {
    simulator.schedule_event(Duration(simulator.get_random().draw_integer(0, kBootSpread.count())),
                             [&node] { node.process.start_process(); });
  }
  simulator.run_for(kBootSpread);
  expect_service("power_return", 60s);
  wait_until_healthy(120s);
  print_cpu_statistics("until_healthy");
}

}  // namespace
}  // namespace zonestore::simulation
