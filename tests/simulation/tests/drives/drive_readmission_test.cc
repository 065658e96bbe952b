#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// Every segment needs all three targets, so a stale drive blocks the writes. See journal/stale-drive-readmission.md.
class DriveReadmissionTest : public RebuildTest {
 protected:
  using Images = std::map<Node*, SimulatedMedia::Snapshot>;

  explicit DriveReadmissionTest(size_t target_count = 3, std::optional<Duration> restart_grace_period = std::nullopt)
      : RebuildTest({.target_count = target_count,
                     .failure_domain_count = target_count,
                     .geometry{128, 256 << 10},
                     .controller{.restart_grace_period = restart_grace_period}}) {}

  // The restart makes each image stale.
  Images take_images(size_t target_count) {
    Images images;
    for (Node* target : std::span(targets).first(target_count)) {
      target->process.crash_process();
      images.emplace(target, target->drives.front().take_snapshot());
      target->process.start_process();
      simulator.run_for(5s);
    }
    return images;
  }

  // Returns the previous contents.
  Images restore_images(const Images& images) {
    Images previous;
    for (const auto& [target, image] : images) {
      if (target->process.is_running()) target->process.crash_process();
      SimulatedMedia& drive = target->drives.front();
      previous.emplace(target, drive.take_snapshot());
      durability.replace_drive(drive, [&] { drive.restore_snapshot(image); });
      target->process.start_process();
    }
    return previous;
  }

  void expect_write_within(Duration timeout) {
    const Response response = run_task(retry_until_definite("write an object", timeout, [&] {
      return client.execute_request({kMainBucket, "new"},
                                    {.kind = RequestKind::kPut, .writer_id = client.allocate_id()});
    }));
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
  }

  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
};

// The parameter is whether the owner is closing its range.
class ThreeOldCopiesTest : public DriveReadmissionTest, public testing::WithParamInterface<bool> {};

TEST_P(ThreeOldCopiesTest, ClusterWaitsForTheOriginals) {
  append_chunks(1);
  const Images copies = take_images(3);
  append_chunks(3);
  Node& owner = get_gateway(/*is_owner=*/true);
  const Images originals = restore_images(copies);
  if (GetParam()) cluster.shut_down_node(owner);
  simulator.run_for(90s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    if (gateway->process.is_running()) gateway->process.crash_process();
    gateway->process.start_process();
  }
  simulator.run_for(10s);
  EXPECT_NE(run_task(client.get_object(trip)).outcome, Outcome::kSucceeded);
  restore_images(originals);
  expect_complete_trip();
}

INSTANTIATE_TEST_SUITE_P(OwnerCloses, ThreeOldCopiesTest, testing::Bool());

TEST_F(DriveReadmissionTest, ReadmissionIsRepeatedAfterAFailedEtcdTransaction) {
  append_chunks(1);
  restore_images(take_images(1));
  run_until_probe("target.stale_drive_readmitted", [](Process&) {});
  std::set<std::string>& disconnected = cluster.get_coordinator_store().disconnected_processes;
  run_until_probe("target.generation_stored", [&](Process& process) { disconnected.insert(process.get_name()); });
  simulator.run_for(1s);
  disconnected.clear();
  expect_write_within(10s);
}

// The first readmission changes the topology before the second target sends its next heartbeat.
TEST_F(DriveReadmissionTest, TwoDrivesAreReadmittedAfterOneDelay) {
  append_chunks(1);
  const Images copies = take_images(2);
  for (Node* target : std::span(targets).first(2)) {
    restore_images({{target, copies.at(target)}});
    simulator.run_for(250ms);
  }
  run_until_probe("target.stale_drive_readmitted", [](Process&) {});
  const Duration first_time = simulator.get_time();
  run_until_probe("target.stale_drive_readmitted", [](Process&) {});
  EXPECT_LT(to_seconds(simulator.get_time() - first_time), 1);
  expect_write_within(10s);
  expect_complete_trip();
}

// Two failure domains cannot log the release of the filler's segments, so the next owner lists them again.
TEST_F(DriveReadmissionTest, SegmentThatAReadmittedDriveHasResetDoesNotPreventTheNextReadmission) {
  append_chunks(1);
  put_object("filler", 12 * kChunkSize);
  take_images(1);  // The restart finishes the filler's zones, so that no repair replaces them after the rollback.
  Images other_copies = take_images(3);
  Images first_copy;
  first_copy.insert(other_copies.extract(targets[0]));
  restore_images(first_copy);
  run_until_probe("target.retention_ended", [](Process&) {});
  run_task(wait_for_redundancy(60s));

  Process& owner = get_gateway(/*is_owner=*/true).process;
  ASSERT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  restore_images(other_copies);
  run_until_probe("gc.release_committed", [](Process&) {});
  simulator.run_for(100ms);
  owner.crash_process();
  expect_write_within(10s);
  expect_complete_trip();
}

TEST_F(DriveReadmissionTest, RebuildCountsAReadmittedDriveAsMissingUntilItsRepair) {
  append_chunks(1);
  const Images copies = take_images(1);
  append_chunks(3);
  Node& owner = get_gateway(/*is_owner=*/true);
  restore_images(copies);
  run_until_probe("target.stale_drive_readmitted", [](Process&) {});
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  simulator.run_for(1s);
  const std::span<Node* const> other_targets = std::span(targets).subspan(1);
  for (Node* target : other_targets) target->process.crash_process();
  lose_coordinator();
  options.declares_loss = true;
  options.target_timeout = 5s;
  EXPECT_THAT(get_rebuild_error(), testing::HasSubstr("missing in up to 3 failure domains"));

  start_nodes(other_targets);
  expect_rebuild();
  owner.process.start_process();
  expect_complete_trip();
  run_task(wait_for_redundancy(60s));
  simulator.run_for(10s);
  lose_coordinator();
  options.declares_loss = false;
  expect_rebuild();
  expect_complete_trip();
}

// Old copies are readmitted, and the other drives fail before the repair.
class DisplacedOriginalTest : public DriveReadmissionTest {
 protected:
  // Returns the originals. The gateways are stopped, so that no repair begins.
  Images readmit_old_copies(size_t target_count) {
    append_chunks(1);
    const Images copies = take_images(target_count);
    append_chunks(3);
    simulator.run_for(2s);
    Images originals = restore_images(copies);
    run_until_probe("target.stale_drive_readmitted", [](Process&) {});
    for (Node* gateway : gateways) gateway->process.pause_process();
    simulator.run_for(1s);
    for (Node* gateway : gateways) gateway->process.crash_process();
    for (Node* target : std::span(targets).first(target_count))
      EXPECT_EQ(target->get_reported_state(target->drives.front()), pb::DRIVE_STATE_HEALTHY);
    return originals;
  }

  const std::vector<Node*> gateways = cluster.get_nodes(Role::kGateway);
};

TEST_F(DisplacedOriginalTest, ServesAgainAfterTheOtherReplicasAreLost) {
  const Images originals = readmit_old_copies(1);
  for (Node* target : std::span(targets).subspan(1)) destroy_target(*target);
  restore_images(originals);
  simulator.run_for(5s);
  for (Node* target : std::span(targets).subspan(1))
    ASSERT_TRUE(run_task(cluster.get_admin_client().declare_lost(target->process.get_name())));
  start_nodes(gateways);
  expect_complete_trip();
}

TEST_F(DisplacedOriginalTest, RecoveryWaitsForItIfTheThirdReplicaIsDamaged) {
  constexpr uint64_t kZoneHeaderOffset = 30;
  const Images originals = readmit_old_copies(2);
  targets[2]->process.crash_process();
  SimulatedMedia& drive = targets[2]->drives.front();
  for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
    if (drive.get_zone_table().get_written_bytes(zone_id) < 2 * kChunkSize) continue;
    durability.declare_zone_damaged(drive, zone_id);
    EXPECT_TRUE(drive.corrupt_byte(zone_id, kZoneHeaderOffset));
  }
  targets[2]->process.start_process();
  start_nodes(gateways);
  simulator.run_for(30s);
  EXPECT_NE(run_task(client.get_object(trip)).outcome, Outcome::kSucceeded);
  restore_images(originals);
  expect_complete_trip();
}

class OldCopiesBeforeTheLogTest : public DriveReadmissionTest {
 protected:
  OldCopiesBeforeTheLogTest() : DriveReadmissionTest(/*target_count=*/5, /*restart_grace_period=*/10min) {}
};

// The other two targets have the checkpoint and the end of the log, so the recovery lacks only a third domain.
TEST_F(OldCopiesBeforeTheLogTest, BlockedRecoveryPermitsNoReadmission) {
  Images copies = take_images(5);
  append_chunks(3);
  const std::vector<Node*> holders = locate_trip();
  std::erase_if(copies, [&](const auto& entry) { return std::ranges::count(holders, entry.first) == 0; });
  holders[0]->process.crash_process();
  // The next owner's standbys avoid the first holder.
  Process& first_owner = get_gateway(/*is_owner=*/true).process;
  first_owner.crash_process();
  simulator.run_for(5s);
  first_owner.start_process();
  simulator.run_for(60s);
  ASSERT_THAT(locate_trip(), testing::UnorderedElementsAreArray(holders));
  put_object("rewritten", 1);
  get_gateway(/*is_owner=*/true).process.crash_process();
  const Images originals = restore_images(copies);
  simulator.run_for(30s);
  for (Node* target : holders) EXPECT_EQ(target->get_reported_state(target->drives.front()), pb::DRIVE_STATE_STALE);
  restore_images(originals);
  expect_complete_trip();
}

enum class Fault : uint8_t { kOwnerCrash, kOwnerPause, kPowerLoss, kSecondRollback, kOriginalReturns };

// The parameters are the number of stale drives, and a fault with the probe that triggers it.
class InterruptedReadmissionTest : public DriveReadmissionTest,
                                   public testing::WithParamInterface<std::tuple<size_t, Fault, const char*>> {};

TEST_P(InterruptedReadmissionTest, KeepsEveryAcknowledgedWrite) {
  const auto [stale_count, fault, probe_name] = GetParam();
  Workload workload(cluster, client,
                    {.max_body_size = 8192,
                     .mean_think_time = 100ms,
                     .actions = {Action::kAppend, Action::kAppend, Action::kPut, Action::kDelete, Action::kGet}});
  TaskScope scope;
  start_task(scope, [&] { return workload.run_clients(50s); });
  simulator.run_for(3s);
  const Images copies = take_images(stale_count);
  simulator.run_for(simulator.get_random().draw_duration(1ms, 10s));
  Process& owner = get_gateway(/*is_owner=*/true).process;
  const Images originals = restore_images(copies);
  run_until_probe("target.stale_drive_readmitted", [](Process&) {});
  run_until_probe(probe_name, [](Process&) {});
  if (fault == Fault::kOwnerCrash) {
    owner.crash_process();
    owner.start_process();
  } else if (fault == Fault::kOwnerPause) {
    owner.pause_process();
    simulator.run_for(8s);
    owner.resume_process();
  } else if (fault == Fault::kPowerLoss) {
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
    for (Node& node : cluster.get_nodes()) node.process.start_process();
  } else {
    restore_images(fault == Fault::kSecondRollback ? copies : originals);
  }
  run_task(retry_until_definite("append a chunk", 10s, [&] {
    return client.execute_request(trip, {.kind = RequestKind::kAppend, .body = make_body(1, 100), .append_offset = 0});
  }));
  EXPECT_TRUE(simulator.run_until([&] { return scope.empty(); }, 120s));
  run_task(wait_for_redundancy(120s));
  run_task(read_all_objects(10s));
}

INSTANTIATE_TEST_SUITE_P(Faults, InterruptedReadmissionTest,
                         testing::Combine(testing::Values(1, 2),
                                          testing::Values(Fault::kOwnerCrash, Fault::kOwnerPause, Fault::kPowerLoss,
                                                          Fault::kSecondRollback, Fault::kOriginalReturns),
                                          testing::Values("target.generation_stored", "target.generation_committed",
                                                          "target.zone_opened")));

}  // namespace
}  // namespace zonestore::simulation
