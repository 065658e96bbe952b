// Rebuilds without targets that hold replicas of the log tail, which no segment table names.

#include "format/zone_header.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// A rewrite of the whole tail takes three zones for each one or two that it frees.
TEST_F(RebuildTest, LeavesCommittedTailOfLostTargetsToRepair) {
  constexpr int kObjectCount = 50;
  append_chunks(20);  // Fills the segments that the first checkpoint lists.
  for (int index = 0; index <= kObjectCount; ++index) put_object(std::to_string(index), 100);
  const std::vector<Node*> targets = locate_first_segment({kMainBucket, "0"});
  destroy_target(*targets[0]);
  destroy_target(*targets[1]);
  lose_coordinator();
  options.declares_loss = true;
  expect_rebuild();
  int kept_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) {
    if (name == "recovery.record_kept_with_silent_replica") ++kept_count;
  };
  expect_complete_trip();
  simulator.on_probe = nullptr;
  EXPECT_GE(kept_count, kObjectCount);
  run_task(wait_for_redundancy(180s));
  destroy_target(*targets[2]);
  expect_complete_trip();
}

// The operator's count omits the targets that had no replica when the test began.
class OutdatedTargetCountTest : public RebuildTest {
 protected:
  static constexpr size_t kTargetCount = 9;

  OutdatedTargetCountTest() : RebuildTest({.target_count = kTargetCount, .failure_domain_count = kTargetCount}) {
    append_chunks(1);
    simulator.run_for(2s);
    for (Node* target : cluster.get_nodes(Role::kTarget))
      (count_written_zones(*target) > 1 ? old_targets : new_targets).push_back(target);
    options.target_count = old_targets.size();
  }

  // Appends two chunks with `old_replica_count` replicas on old targets. Only those targets start with the empty etcd.
  void append_and_lose_coordinator(size_t old_replica_count) {
    fail_appends(std::span(old_targets).subspan(old_replica_count));
    fail_appends(std::span(new_targets).subspan(kReplicaCount - old_replica_count));
    for (int attempt = 0; attempt < 20 && trip_size < 3 * kChunkSize; ++attempt) append_chunk();
    ASSERT_EQ(trip_size, 3 * kChunkSize);
    for (Node* target : new_targets) target->process.crash_process();
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
    lose_coordinator();
  }

  void expect_refusal_until_all_targets_run() {
    ASSERT_THAT(get_rebuild_error(),
                testing::HasSubstr(fmt::format("missing in up to {} failure domains", new_targets.size())));
    start_nodes(new_targets);
    options.target_count = kTargetCount;
    expect_rebuild();
    start_nodes(cluster.get_nodes(Role::kGateway));
    expect_complete_trip();
  }

  std::vector<Node*> old_targets;
  std::vector<Node*> new_targets;
};

TEST_F(OutdatedTargetCountTest, RefusesIfTheTailLacksReplicas) {
  append_and_lose_coordinator(/*old_replica_count=*/1);
  expect_refusal_until_all_targets_run();
}

TEST_F(OutdatedTargetCountTest, RefusesIfTheTailIsOnlyOnOmittedTargets) {
  append_and_lose_coordinator(/*old_replica_count=*/0);
  expect_refusal_until_all_targets_run();
}

class MissingTargetListTest : public RebuildTest {
 protected:
  MissingTargetListTest() : RebuildTest({.target_count = 4, .failure_domain_count = 4}) {}

  void disable_superblock_zones(SimulatedMedia& drive) {
    for (ZoneId zone_id = 0; zone_id < drive.get_state().zones.size(); ++zone_id) {
      const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
      if (!header || header->has_replica()) continue;
      durability.declare_zone_damaged(drive, zone_id);
      drive.force_zone_state(zone_id, ZoneState::kOffline);
    }
  }
};

// The only mounted drive has missed the last writes, and has lost the list that would correct the operator's count.
TEST_F(MissingTargetListTest, CountsEveryRegisteredTarget) {
  append_chunks(1);
  simulator.run_for(2s);
  std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
  Node* mounted_target = locate_trip().front();
  std::erase(targets, mounted_target);
  mounted_target->process.crash_process();
  append_chunks(2);
  for (Node& node : cluster.get_nodes()) {
    if (node.role != Role::kController) node.process.crash_process();
  }
  disable_superblock_zones(mounted_target->drives.front());
  std::map<Node*, SimulatedMedia::Snapshot> images;
  for (Node* target : targets) {
    images.emplace(target, target->drives.front().take_snapshot());
    target->drives.front().wipe_content();
  }
  lose_coordinator();
  start_nodes(cluster.get_nodes(Role::kTarget));
  options.target_count = kReplicaCount;
  options.declares_loss = true;
  ASSERT_THAT(get_rebuild_error(), testing::HasSubstr("missing in up to 3 failure domains"));

  for (auto& [target, image] : images) {
    target->process.crash_process();
    target->drives.front().restore_snapshot(std::move(image));
  }
  start_nodes(targets);
  expect_rebuild();
  start_nodes(cluster.get_nodes(Role::kGateway));
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
