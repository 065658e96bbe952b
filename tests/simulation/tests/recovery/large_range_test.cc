#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// A range of the production cluster has this many segments of 1 GiB. Here each holds one chunk.
constexpr size_t kSegmentCount = 5500;
constexpr uint64_t kChunkSize = 65536;
constexpr size_t kTripCount = 110;
constexpr size_t kChunksPerTrip = kSegmentCount / kTripCount;

ClusterConfig make_config() {
  ClusterConfig config{.target_count = 12,
                       .failure_domain_count = 12,
                       .drive_count = 2,
                       .geometry{.zone_count = 1024, .zone_capacity_bytes = 128 << 10}};
  config.controller.balancer.min_thread_load = 1e9;  // The range never splits.
  config.controller.restart_grace_period = 2s;
  config.target.scrub_interval = 1h;
  return config;
}

class LargeRangeTest : public testing::Test, public TestHarness {
 protected:
  LargeRangeTest() : TestHarness(7, make_config()) { run_task(create_bucket(kMainBucket)); }

  static ObjectName get_trip_name(size_t index) { return {kMainBucket, fmt::format("trip-{}", index)}; }

  Outcome append_chunk(size_t trip_index, size_t chunk_index, CallOptions options = {}) {
    const Request request{.kind = RequestKind::kAppend,
                          .body = make_body(client.allocate_id(), kChunkSize),
                          .append_offset = chunk_index * kChunkSize};
    return run_task(client.execute_request(get_trip_name(trip_index), request, options)).outcome;
  }

  Task<uint64_t> count_used_zones() {
    const pb::ClusterStatus status = (co_await cluster.get_admin_client().get_status()).value();
    co_return (status.capacity_bytes() - status.free_bytes()) / make_config().geometry.zone_capacity_bytes;
  }
};

TEST_F(LargeRangeTest, FailsOverRepairsAndReleasesProductionSegmentCount) {
  for (size_t index = 0; index < kTripCount * kChunksPerTrip; ++index) {
    ASSERT_EQ(append_chunk(index % kTripCount, index / kTripCount), Outcome::kSucceeded) << "index=" << index;
  }
  simulator.run_for(2s);
  ASSERT_GE(run_task(count_used_zones()), 3 * kSegmentCount);
  ASSERT_EQ(cluster.read_roots().size(), 1);
  const pb::RangeRoot root = cluster.read_roots().front();
  EXPECT_LT(root.ByteSizeLong(), 32 << 10);  // The segment table is not in etcd.

  std::vector<Node*> gateways = cluster.get_nodes(Role::kGateway);
  if (!root.owner().address().starts_with(gateways[0]->process.get_name())) std::swap(gateways[0], gateways[1]);
  gateways[0]->process.crash_process();
  EXPECT_EQ(append_chunk(0, kChunksPerTrip, {.gateway = gateways[1], .timeout = 1s}), Outcome::kSucceeded);
  gateways[0]->process.start_process();

  Node& target = cluster.draw_node(Role::kTarget);
  target.process.crash_process();
  for (SimulatedMedia& drive : target.drives) durability.replace_drive(drive, [&] { drive.wipe_content(); });
  run_task(wait_for_redundancy(60s));
  EXPECT_EQ(run_task(read_all_objects(10s)).size(), kTripCount);

  for (size_t index = 0; index < kTripCount; ++index) {
    const Request deletion{.kind = RequestKind::kDelete,
                           .if_size = (kChunksPerTrip + (index == 0 ? 1 : 0)) * kChunkSize};
    ASSERT_EQ(run_task(client.execute_request(get_trip_name(index), deletion)).outcome, Outcome::kSucceeded);
  }
  run_task(retry_until_success("release the segments", 60s, [&]() -> Task<Problem> {
    const uint64_t zone_count = co_await count_used_zones();
    co_return zone_count < kSegmentCount / 20 ? Problem() : fmt::format("used_zone_count={}", zone_count);
  }));
  check_history();
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
