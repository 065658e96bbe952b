#include "simulation/tests/production_fixture.h"

namespace zonestore::simulation {
namespace {

class ProductionRestartTest : public ProductionTest {
 protected:
  using ProductionTest::ProductionTest;

  // Every range must have recovered and answered a read within `timeout`.
  void expect_service(std::string_view phase, Duration timeout) {
    const Duration start_time = simulator.get_time();
    print_cpu_statistics("before");
    wait_for_ranges(timeout);
    read_objects(0);
    EXPECT_LE(to_seconds(simulator.get_time() - start_time), to_seconds(timeout)) << phase;
    print_cpu_statistics(phase);
    put_objects(0, /*size=*/100);
  }
};

TEST_F(ProductionRestartTest, RangesServeSoonAfterOneGatewayFailsAndAfterAllRestart) {
  cluster.draw_node(Role::kGateway).process.crash_process();
  expect_service("one_gateway", 2s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    gateway->process.crash_process();
    gateway->process.start_process();
  }
  expect_service("all_gateways", 10s);
  wait_until_healthy(60s);
  print_cpu_statistics("until_healthy");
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
