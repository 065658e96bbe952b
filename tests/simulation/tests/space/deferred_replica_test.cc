#include "maintenance/shared_segments.h"
#include "protocol/target_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

class DeferredReplicaTest : public ScenarioTest {
 protected:
  DeferredReplicaTest() : ScenarioTest({.gateway{.chunk_cache_bytes = 0, .maintenance{.gc_free_fraction = 8}}}) {}

  // Announces a new version of the segment's replicas, as the primary of a shared segment does after a repair.
  // Returns whether the owner has yet to adopt it.
  bool announce_replicas(pb::Segment segment) {
    pb::PollSegmentsRequest request;
    segment.set_epoch(0);
    segment.set_replica_version(1);
    *request.add_segments() = std::move(segment);
    const auto reply =
        run_task(call_rpc(transport, cluster.read_roots().at(0).owner().address(), kPollSegments, request, 1s));
    return reply.value().message.usages(0).has_outdated_replicas();
  }

  SimulatedTransport transport{cluster.get_network(), cluster.get_client_process(), "test:1"};
};

// The new version would not name the backing extents that the survivors inherit.
TEST_F(DeferredReplicaTest, RangeAdoptsNoReplicasOfAVictimDuringItsEvacuation) {
  put_object("survivor", 1000);
  const std::vector<Node*> holders = locate_first_segment({kMainBucket, "survivor"});
  const auto listings = cluster.read_roots().at(0).log_segments();
  put_object("filler", 4 * kChunkSize);
  holders[0]->process.crash_process();
  simulator.run_for(3s);
  ASSERT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  run_until_request(kCopyRecords.id);

  std::vector<std::string_view> probe_names;
  simulator.on_probe = [&](Process&, std::string_view name) { probe_names.push_back(name); };
  holders[1]->process.pause_process();
  EXPECT_TRUE(std::ranges::any_of(listings, [&](const auto& listing) { return announce_replicas(listing.segment()); }));
  holders[1]->process.resume_process();
  simulator.run_for(1s);
  simulator.on_probe = nullptr;
  EXPECT_THAT(probe_names, testing::Contains("gc.moves_committed"));
  EXPECT_THAT(probe_names, testing::Not(testing::Contains("shared_segments.replicas_adopted")));
}

// GC closes a sparse survivor segment so that repair can write its deferred replica. If it collected that segment
// first, it would defer the replica again, because the returned target is full.
TEST_F(DeferredReplicaTest, RepairGetsADeferredSegmentBeforeGcCollectsItAgain) {
  put_object("survivor", 1000);
  put_object("filler", 4 * kChunkSize);
  Node& holder = *locate_first_segment({kMainBucket, "survivor"}).front();
  holder.process.crash_process();
  simulator.run_for(3s);
  ASSERT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  run_until_probe("allocator.replica_deferred", [](Process&) {});
  simulator.run_for(1s);
  disable_empty_zones(holder, /*kept_count=*/4);
  holder.process.start_process();
  simulator.on_probe = [](Process&, std::string_view name) { EXPECT_NE(name, "allocator.replica_deferred"); };
  simulator.run_for(3s);
  run_task(wait_for_redundancy(30s));
}

}  // namespace
}  // namespace zonestore::simulation
