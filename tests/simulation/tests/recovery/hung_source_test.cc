#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// The parameters are the count of targets, and the index of the replica whose drive hangs.
class HungSourceTest : public ScenarioTest, public testing::WithParamInterface<std::tuple<size_t, size_t>> {
 protected:
  HungSourceTest()
      : ScenarioTest({.target_count = std::get<0>(GetParam()),
                      .drive_count = 2,
                      .geometry{.zone_count = 32, .zone_capacity_bytes = 4 << 20}}) {}
};

// The target of the hung drive lists the last record from its memory, and so becomes a source of its rewrite.
TEST_P(HungSourceTest, FailoverRewritesFromTheOtherSource) {
  append_chunks(3);
  const std::vector<Node*> holders = locate_trip();
  const size_t hung_index = std::get<1>(GetParam());
  for (SimulatedMedia& drive : holders[hung_index]->drives) {
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id)
      drive.get_faults().is_paused |= drive.get_zone_table().get_written_bytes(zone_id) >= 3 * kChunkSize;
  }
  Node& survivor = get_gateway(/*is_owner=*/false);
  holders[(hung_index + 1) % kReplicaCount]->process.crash_process();
  get_gateway(/*is_owner=*/true).process.crash_process();
  const Duration start_time = simulator.get_time();
  run_task(retry_until_definite("write an object", 10s, [&] {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
    return client.execute_request({kMainBucket, fmt::format("object-{}", id)}, request,
                                  {.gateway = &survivor, .timeout = 1s});
  }));
  EXPECT_LT((simulator.get_time() - start_time) / 1ms, 10'000);
  expect_complete_trip({.gateway = &survivor});
}

INSTANTIATE_TEST_SUITE_P(, HungSourceTest, testing::Combine(testing::Values(4, 5), testing::Values(0, 1, 2)));

}  // namespace
}  // namespace zonestore::simulation
