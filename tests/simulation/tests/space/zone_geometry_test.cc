#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kZoneBytes = 1 << 20;
constexpr uint32_t kZoneCount = 64;
constexpr DriveGeometry kGeometry{.zone_count = kZoneCount, .zone_capacity_bytes = kZoneBytes, .block_size = 512};
constexpr DriveGeometry kSmallZones{
    .zone_count = 4 * kZoneCount, .zone_capacity_bytes = kZoneBytes / 4, .block_size = 512};
constexpr DriveGeometry kLargeZones{.zone_count = kZoneCount, .zone_capacity_bytes = 2 * kZoneBytes, .block_size = 512};
constexpr DriveGeometry kLargeBlocks{.zone_count = kZoneCount, .zone_capacity_bytes = kZoneBytes, .block_size = 4096};

ClusterConfig make_config(size_t target_count, const BalancerConfig& balancer) {
  ClusterConfig config{.target_count = target_count, .failure_domain_count = target_count, .geometry = kGeometry};
  config.controller.balancer = balancer;
  return config;
}

class ZoneGeometryTest : public ScenarioTest {
 protected:
  explicit ZoneGeometryTest(size_t target_count = 3,
                            const BalancerConfig& balancer = ClusterConfig().controller.balancer)
      : ScenarioTest(make_config(target_count, balancer)) {}

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  void replace_drive(Node& target, const DriveGeometry& geometry) {
    destroy_target(target);
    SimulatedMedia& drive = target.drives.front();
    durability.replace_drive(
        drive, [&] { drive.restore_snapshot(SimulatedMedia("empty", geometry, /*seed=*/1).take_snapshot()); });
    target.process.start_process();
    simulator.run_for(5s);
  }

  // Stops at the first write that is refused for lack of space, or after `max_count` objects.
  void write_objects(size_t max_count, uint64_t size) {
    for (size_t count = 0; count < max_count; ++count) {
      const uint64_t id = client.allocate_id();
      const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)};
      const Response response = run_task(client.execute_request({kMainBucket, fmt::format("object{}", id)}, request));
      if (response.outcome == Outcome::kSucceeded) ++object_count;
      if (response.error && response.error->code == ErrorCode::kNoSpace) break;
    }
    simulator.run_for(5s);
  }

  void expect_intact_objects() {
    run_task(wait_for_redundancy(120s));
    EXPECT_EQ(run_task(read_all_objects(10s)).size(), object_count);
  }

  const std::vector<Node*>& targets = cluster.get_nodes(Role::kTarget);
  size_t object_count = 0;
};

TEST_F(ZoneGeometryTest, RepairsOntoSmallerZones) {
  write_objects(100, kChunkSize);
  replace_drive(*targets[0], kSmallZones);
  expect_intact_objects();
}

TEST_F(ZoneGeometryTest, RepairsOntoLargerBlocks) {
  for (uint64_t index = 0; index < 200; ++index) write_objects(1, 2000 + (index * 9973 % 200'000));
  replace_drive(*targets[0], kLargeBlocks);
  expect_intact_objects();
}

TEST_F(ZoneGeometryTest, RestoresSecondCopyWhileOnlyTwoFailureDomainsAreUp) {
  write_objects(100, kChunkSize);
  destroy_target(*targets[1]);
  replace_drive(*targets[0], kSmallZones);
  simulator.run_for(30s);
  replace_drive(*targets[1], kSmallZones);
  expect_intact_objects();
}

TEST_F(ZoneGeometryTest, MergesOldSegmentsIntoLargerZones) {
  write_objects(550, kChunkSize);
  for (Node* target : targets) {
    replace_drive(*target, kLargeZones);
    run_task(wait_for_redundancy(120s));
    run_task(wait_for_settled_replacements(60s));
    EXPECT_LT(get_status().fill(), 0.7);
    EXPECT_EQ(get_status().health(), "ok");
  }
  write_objects(3000, kChunkSize);
  EXPECT_GT(get_status().fill(), 0.7);
  expect_intact_objects();
}

class FourTargetZoneGeometryTest : public ZoneGeometryTest {
 protected:
  FourTargetZoneGeometryTest() : ZoneGeometryTest(4) {}
};

TEST_F(FourTargetZoneGeometryTest, TargetWithSmallerZonesCostsNoCapacityOfTheOthers) {
  replace_drive(*targets[0], kSmallZones);
  write_objects(600, kChunkSize);
  EXPECT_EQ(object_count, 600);
  const pb::ClusterStatus status = get_status();
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_EQ(status.problems(0).description(),
            "target target0 has zone_size=262144 and segments are sized for zone_size=1048576, so it receives no data");
  EXPECT_LE(status.capacity_bytes(), uint64_t{3} * kZoneCount * kZoneBytes);
}

TEST_F(FourTargetZoneGeometryTest, DrainsOntoSmallerZones) {
  replace_drive(*targets[0], kSmallZones);
  write_objects(100, kChunkSize);
  cluster.request_drain(*targets[1], /*is_draining=*/true);
  simulator.run_for(60s);
  EXPECT_EQ(get_status().draining_segments(), 0);
  expect_intact_objects();
  for (const auto& [name, size] : run_task(read_all_objects(10s)))
    ASSERT_THAT(locate_first_segment(name), testing::Not(testing::Contains(targets[1])));
}

// The last three targets have the objects, and the first two are empty and have zones of half the size.
class HalfSizeZoneGeometryTest : public ZoneGeometryTest {
 protected:
  HalfSizeZoneGeometryTest() : ZoneGeometryTest(5) {}

  void fill_large_zones(size_t count, std::array<uint32_t, 2> small_zone_counts) {
    destroy_target(*targets[0]);
    destroy_target(*targets[1]);
    write_objects(count, kChunkSize);
    for (size_t index = 0; index < small_zone_counts.size(); ++index)
      replace_drive(
          *targets[index],
          {.zone_count = small_zone_counts.at(index), .zone_capacity_bytes = kZoneBytes / 2, .block_size = 512});
  }
};

TEST_F(HalfSizeZoneGeometryTest, DrainIsRefusedIfTheRewrittenSegmentsDoNotFit) {
  fill_large_zones(730, {200, 68});  // The data takes 138 MiB, and 147 MiB would remain usable.
  const Result<void> result = run_task(cluster.get_admin_client().drain_node(targets[2]->process.get_name()));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("so writes would get 507"));
}

class FiveTargetZoneGeometryTest : public HalfSizeZoneGeometryTest {
 protected:
  FiveTargetZoneGeometryTest() {
    fill_large_zones(600, {2 * kZoneCount, 2 * kZoneCount});
    cluster.request_drain(*targets[2], /*is_draining=*/true);
  }
};

TEST_F(FiveTargetZoneGeometryTest, FillDoesNotRiseDuringTheDrain) {
  simulator.run_for(300ms);  // Each owner reports the drain with its next heartbeat.
  ASSERT_GT(get_status().draining_segments(), 0);
  double min_fill = 1;
  for (int count = 0; count < 300; ++count) {
    simulator.run_for(100ms);
    min_fill = std::min(min_fill, get_status().fill());
  }
  ASSERT_EQ(get_status().draining_segments(), 0);
  EXPECT_NEAR(min_fill, get_status().fill(), 0.02);
}

// The data fits only if few of the rewritten segments are on both remaining targets with large zones.
TEST_F(FiveTargetZoneGeometryTest, DrainOntoSmallerZonesLeavesZonesForWrites) {
  for (int count = 0; count < 60; ++count) {
    simulator.run_for(500ms);
    const Duration start_time = simulator.get_time();
    put_object("overwritten", kChunkSize);
    ASSERT_LT(to_seconds(simulator.get_time() - start_time), 0.5);
  }
  ++object_count;
  EXPECT_EQ(get_status().draining_segments(), 0);
  expect_intact_objects();
}

// The first three targets hold all segments, which several ranges share. The other three are empty and have small
// zones.
class SharedSegmentZoneGeometryTest : public ZoneGeometryTest {
 protected:
  SharedSegmentZoneGeometryTest()
      : ZoneGeometryTest(6, {.min_measurement_time = 30s,
                             .split_index_bytes = 1,
                             .merge_index_bytes = 0,
                             .required_segments_per_range = 1}) {}

  void SetUp() override {
    const std::span new_targets = std::span(targets).last(3);
    for (Node* target : new_targets) {
      replace_drive(*target, new_geometry);
      run_task(wait_for_settled_replacements(60s));
      cluster.request_drain(*target, /*is_draining=*/true);
    }
    simulator.run_for(5s);
    write_shared_objects();
    ASSERT_EQ(cluster.read_roots().size(), 1);
    ASSERT_TRUE(simulator.run_until([&] { return cluster.read_roots().size() > 1; }, 120s));
    for (Node* target : new_targets) cluster.request_drain(*target, /*is_draining=*/false);
    simulator.run_for(5s);
  }

  void expect_complete_drain() {
    simulator.run_for(60s);
    ASSERT_EQ(get_status().draining_segments(), 0);
    expect_intact_objects();
  }

  virtual void write_shared_objects() { write_objects(200, kChunkSize); }

  DriveGeometry new_geometry = kSmallZones;
};

TEST_F(SharedSegmentZoneGeometryTest, RepairsLossDuringDrainOntoSmallerZones) {
  destroy_target(*targets[1]);
  cluster.request_drain(*targets[0], /*is_draining=*/true);
  expect_complete_drain();
}

TEST_F(SharedSegmentZoneGeometryTest, DrainsAllReplicasOntoSmallerZones) {
  for (Node* target : std::span(targets).first(3)) cluster.request_drain(*target, /*is_draining=*/true);
  expect_complete_drain();
}

class SharedSegmentBlockSizeTest : public SharedSegmentZoneGeometryTest {
 protected:
  SharedSegmentBlockSizeTest() { new_geometry = kLargeBlocks; }

  // A zone with large blocks holds fewer objects of this size. The keys ascend, so the second range owns all records
  // of the later segments.
  void write_shared_objects() override {
    while (object_count < 150) put_object(fmt::format("{:05}", object_count++), 64'544);
  }
};

TEST_F(SharedSegmentBlockSizeTest, DrainsAllReplicasOntoLargerBlocks) {
  for (Node* target : std::span(targets).first(3)) cluster.request_drain(*target, /*is_draining=*/true);
  expect_complete_drain();
}

}  // namespace
}  // namespace zonestore::simulation
