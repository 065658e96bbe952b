#include "cluster/coordinator_keys.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using StaleEtcdReadTest = ScenarioTest;

TEST_F(StaleEtcdReadTest, StaleReadsNeitherHaltTheClusterNorHideANewBucket) {
  append_chunks(1);
  CoordinatorStore& store = cluster.get_coordinator_store();
  store.faults.stale_probability = 1;
  run_task(create_bucket("second"));
  for (int count = 0; count < 10; ++count) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
    EXPECT_EQ(run_task(client.execute_request({"second", "key"}, request)).outcome, Outcome::kSucceeded);
  }
  simulator.run_for(1min);
  EXPECT_EQ(store.read_key(kHaltKey).value, "");
  append_chunks(1);
}

TEST_F(StaleEtcdReadTest, BucketsAreReadOnlyAfterAChange) {
  append_chunks(1);
  simulator.run_for(1min);
  size_t& read_count = cluster.get_coordinator_store().prefix_read_counts[kBucketKeyPrefix];
  read_count = 0;
  simulator.run_for(1min);
  EXPECT_EQ(read_count, 0);
  run_task(create_bucket("second"));
  simulator.run_for(10s);
  EXPECT_GT(read_count, 0);
}

}  // namespace
}  // namespace zonestore::simulation
