#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

struct Starvation {
  size_t gateway_count = 0;
  Duration put_interval{};
  Duration event_cost{};
};

class StarvedGatewayTest : public HighFillTest, public testing::WithParamInterface<Starvation> {
 protected:
  StarvedGatewayTest()
      : HighFillTest(make_small_config(/*target_count=*/6, {.zone_count = 384, .zone_capacity_bytes = 512 << 10},
                                       GetParam().gateway_count)) {}
};

TEST_P(StarvedGatewayTest, NoWriteWaitsLongerThanTenSeconds) {
  run_task(fill_cluster(0.1));
  expect_prompt_writes(5s, GetParam().put_interval);
  get_gateway(/*is_owner=*/true).process.set_cpu_model(CpuModel{.event_cost = GetParam().event_cost});
  run_task(overwrite_objects(60s, GetParam().put_interval));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

INSTANTIATE_TEST_SUITE_P(Loads, StarvedGatewayTest, testing::Values(Starvation{2, 4ms, 2ms}, Starvation{2, 5ms, 3ms}));

}  // namespace
}  // namespace zonestore::simulation
