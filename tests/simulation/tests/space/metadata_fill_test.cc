#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectCount = 500;
constexpr uint64_t kKeySize = 1000;

class MetadataFillTest : public ScenarioTest {
 protected:
  MetadataFillTest() : ScenarioTest({.gateway{.chunk_cache_bytes = 0, .maintenance{.gc_free_fraction = 8}}}) {}

  static std::string make_key(uint64_t index) { return std::string(kKeySize, 'k') + std::to_string(index); }

  // A zone stores each record's metadata twice: in the record, and in the zone's summary.
  void expect_counted_keys(uint64_t object_count) {
    simulator.run_for(40s);
    const uint64_t key_bytes = object_count * kKeySize * 2 * kReplicaCount;
    EXPECT_THAT(run_task(cluster.get_admin_client().get_status()).value().live_bytes(),
                testing::AllOf(testing::Ge(key_bytes), testing::Le(2 * key_bytes)));
  }
};

TEST_F(MetadataFillTest, LiveBytesIncludeMetadataAfterFailoverAndGc) {
  for (uint64_t index = 0; index < kObjectCount; ++index) put_object(make_key(index), 1);
  Process& owner = get_gateway(/*is_owner=*/true).process;
  owner.crash_process();
  simulator.run_for(5s);
  owner.start_process();
  expect_counted_keys(kObjectCount);
  for (uint64_t index = 0; index < kObjectCount; index += 2)
    ASSERT_EQ(delete_object(make_key(index)).outcome, Outcome::kSucceeded);
  run_until_probe("gc.moves_committed", [](Process&) {});
  expect_counted_keys(kObjectCount / 2);
}

}  // namespace
}  // namespace zonestore::simulation
