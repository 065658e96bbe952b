#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// One range fills about 20 log segments per second.
class StandbySupplyTest : public ScenarioTest {
 protected:
  StandbySupplyTest()
      : ScenarioTest({.gateway_count = 1,
                      .gateway_thread_count = 1,
                      .target_count = 6,
                      .failure_domain_count = 6,
                      .geometry{.zone_count = 512, .zone_capacity_bytes = 256 << 10}}) {
    append_for(3s);
    simulator.on_probe = [this](Process&, std::string_view name) { ++probe_counts[name]; };
  }

  ~StandbySupplyTest() override { simulator.on_probe = nullptr; }

  void append_for(Duration duration) {
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      append_chunks(1);
      simulator.run_for(12ms);
    }
  }

  std::map<std::string_view, int> probe_counts;
};

TEST_F(StandbySupplyTest, OneRootUpdateSuppliesManySegmentsAndNoWriteWaits) {
  append_for(8s);
  EXPECT_GT(probe_counts["root.updated"], 0);
  EXPECT_GE(probe_counts["log.zones_reserved"], 10 * probe_counts["root.updated"]);
  EXPECT_EQ(probe_counts["log.unused_segment_retired"], 0);
  EXPECT_EQ(probe_counts["log.claim_delayed"], 0);
}

}  // namespace
}  // namespace zonestore::simulation
