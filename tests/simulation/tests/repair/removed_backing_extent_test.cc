#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr int kSurvivorCount = 8;

// GC copies the survivors of several victims while the first holder is down, and defers that holder's replica.
class RemovedBackingExtentTest : public ScenarioTest {
 protected:
  RemovedBackingExtentTest() : ScenarioTest({.gateway{.chunk_cache_bytes = 0, .maintenance{.gc_free_fraction = 8}}}) {
    simulator.run_for(2s);
    for (int index = 0; index < kSurvivorCount; ++index) {
      put_object(fmt::format("survivor{}", index), 1000);
      put_object(fmt::format("filler{}", index), 240'000);
    }
    holders = locate_first_segment({kMainBucket, fmt::format("survivor{}", kSurvivorCount - 2)});
    holders[0]->process.crash_process();
    simulator.run_for(3s);
    for (int index = 0; index < kSurvivorCount; ++index)
      EXPECT_EQ(delete_object(fmt::format("filler{}", index)).outcome, Outcome::kSucceeded);
    run_until_probe("allocator.replica_deferred", [](Process&) {});
    simulator.run_for(5s);
    disable_empty_zones(*holders[0], /*kept_count=*/1);
  }

  // Four failure domains remain, and three have free zones.
  void expect_repair_without_other_holders() {
    destroy_target(*holders[1]);
    destroy_target(*holders[2]);
    holders[0]->process.start_process();
    simulator.run_for(30s);
    EXPECT_EQ(run_task(read_all_objects(10s)).size(), kSurvivorCount);
    simulator.run_for(10min);
    EXPECT_EQ(durability.find_under_replicated_chunk().value_or(""), "");
    run_task(wait_for_redundancy(10s));
  }

  std::vector<Node*> holders;
};

TEST_F(RemovedBackingExtentTest, RepairsSegmentAfterOneOfItsBackingExtentsWasRemoved) {
  holders[0]->process.start_process();
  run_until_probe("gc.backing_extents_removed", [](Process&) {});
  expect_repair_without_other_holders();
}

TEST_F(RemovedBackingExtentTest, ControlWithAllBackingExtents) { expect_repair_without_other_holders(); }

}  // namespace
}  // namespace zonestore::simulation
