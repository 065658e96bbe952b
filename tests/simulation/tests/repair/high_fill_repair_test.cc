#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectSize = 15'400;
constexpr uint64_t kObjectsPerZone = 16;

// Without one target, three copies of the data exceed kFillCeiling.
class HighFillRepairTest : public ScenarioTest {
 protected:
  explicit HighFillRepairTest(size_t target_count = 6, size_t failure_domain_count = 6)
      : ScenarioTest({.gateway_count = 1,
                      .target_count = target_count,
                      .failure_domain_count = failure_domain_count,
                      .geometry{.zone_count = 512, .zone_capacity_bytes = 256 << 10},
                      .target{.scrub_interval = 24h}}) {}

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  void fill_cluster(double fill) {
    const auto count = static_cast<uint64_t>(fill * 6 * 512 / kReplicaCount * kObjectsPerZone);
    while (object_count < count) put_object(std::to_string(object_count++), kObjectSize);
    simulator.run_for(5s);
  }

  Node& target = *cluster.get_nodes(Role::kTarget).front();
  uint64_t object_count = 0;
};

TEST_F(HighFillRepairTest, RepairsAboveTheCeilingIfTheCopiesFit) {
  fill_cluster(0.79);
  // Repair needs the space of this garbage, which is so sparse that GC collects it only at a high pressure.
  for (uint64_t index = 0; index < object_count; index += 10) put_object(std::to_string(index), kObjectSize);
  destroy_target(target);
  simulator.run_for(2min);
  const pb::ClusterStatus status = get_status();
  EXPECT_EQ(status.under_replicated_segments(), 0);
  EXPECT_GT(status.fill(), 0.9);
  EXPECT_EQ(durability.find_under_replicated_chunk().value_or(""), "");
  put_object("new", kObjectSize);
}

TEST_F(HighFillRepairTest, RepairThatDoesNotFitLeavesTheZonesToWrites) {
  fill_cluster(0.815);
  destroy_target(target);
  simulator.run_for(2min);
  EXPECT_GT(get_status().under_replicated_segments(), 0);
  for (uint64_t index = 0; index < object_count; index += 10) put_object(std::to_string(index), kObjectSize);
}

TEST_F(HighFillRepairTest, ErasesStaleDriveWhoseZonesRepairNeeds) {
  SimulatedMedia& drive = target.drives.front();
  const SimulatedMedia::Snapshot snapshot = drive.take_snapshot();
  fill_cluster(0.85);
  target.process.crash_process();
  durability.replace_drive(drive, [&] { drive.restore_snapshot(snapshot); });
  target.process.start_process();
  ASSERT_TRUE(simulator.run_until([&] { return target.get_reported_state(drive) == pb::DRIVE_STATE_STALE; }, 10s));
  for (uint64_t index = 0; index < 60; ++index) {
    put_object(std::to_string(index), kObjectSize);
    simulator.run_for(500ms);
  }
  EXPECT_EQ(target.get_reported_state(drive), pb::DRIVE_STATE_HEALTHY);
  run_task(wait_for_redundancy(60s));
}

// Each domain has two targets. Without one, half of the other domains' zones are of no use.
class UnevenDomainsRepairTest : public HighFillRepairTest {
 protected:
  UnevenDomainsRepairTest() : HighFillRepairTest(/*target_count=*/6, /*failure_domain_count=*/3) {}
};

TEST_F(UnevenDomainsRepairTest, RepairsAboveTheCeilingIfTheCopiesFit) {
  fill_cluster(0.472);
  destroy_target(target);
  simulator.run_for(2min);
  EXPECT_EQ(get_status().under_replicated_segments(), 0);
  EXPECT_GT(get_status().fill(), 0.9 * 3 / 5);
}

TEST_F(UnevenDomainsRepairTest, RepairThatDoesNotFitLeavesTheZonesToWrites) {
  fill_cluster(0.52);
  destroy_target(target);
  simulator.run_for(2min);
  EXPECT_GT(get_status().under_replicated_segments(), 0);
  for (uint64_t index = 0; index < object_count && !HasFailure(); index += 10)
    put_object(std::to_string(index), kObjectSize);
}

// Only the first domain has two targets.
class LargerDomainRepairTest : public HighFillRepairTest {
 protected:
  LargerDomainRepairTest() : HighFillRepairTest(/*target_count=*/4, /*failure_domain_count=*/3) {}
};

TEST_F(LargerDomainRepairTest, RepairsWhileTheOtherDomainsAreFull) {
  for (Node* small_target : std::span(cluster.get_nodes(Role::kTarget)).subspan(1, 2)) {
    small_target->process.crash_process();
    disable_empty_zones(*small_target, /*kept_count=*/400);
    small_target->process.start_process();
  }
  const Request put{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), kObjectSize)};
  for (bool is_full = false; !is_full; ++object_count) {
    const ObjectName name{kMainBucket, std::to_string(object_count)};
    is_full = run_task(client.execute_request(name, put)).has_error(ErrorCode::kNoSpace);
  }
  destroy_target(target);
  run_task(wait_for_redundancy(2min));
}

}  // namespace
}  // namespace zonestore::simulation
