#include "simulation/tests/production_fixture.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

ClusterConfig make_config() {
  ClusterConfig config = make_production_config();
  config.geometry.zone_capacity_bytes = 256 << 10;
  config.controller.fill_balance_delay = 24h;      // Every copy is a repair.
  config.controller.restart_grace_period = 10min;  // The default for a target of production's size.
  return config;
}

class ProductionRepairTest : public ProductionTest {
 protected:
  ProductionRepairTest() : ProductionTest(make_config()) {
    for (size_t index = 0; index < 16; ++index) put_objects(kObjectsPerRange + index, 90'000);
    simulator.on_probe = [this](Process& process, std::string_view name) {
      if (name != "target.replica_copied") return;
      ++copy_counts[process.get_name()];
      ++copy_count;
    };
  }

  ~ProductionRepairTest() override { simulator.on_probe = nullptr; }

  Node& target = cluster.draw_node(Role::kTarget);
  std::map<std::string, size_t> copy_counts;
  size_t copy_count = 0;
};

TEST_F(ProductionRepairTest, CopiesOfReplacedDrivesSpreadOverTheTargets) {
  target.process.crash_process();
  for (size_t index = 0; index < 6; ++index)
    durability.replace_drive(target.drives[index], [&] { target.drives[index].wipe_content(); });
  target.process.start_process();
  simulator.run_for(5s);
  wait_until_healthy(60s);
  EXPECT_EQ(durability.find_under_replicated_chunk(), std::nullopt);
  ASSERT_GE(copy_count, 30);
  EXPECT_THAT(copy_counts, testing::Each(testing::Pair(testing::_, testing::Le(copy_count / 4))));
}

}  // namespace
}  // namespace zonestore::simulation
