
#include "simulation/runner/coordinator_loss.h"
#include "simulation/tests/scenario_fixture.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

// Of four targets, one is destroyed and one returns with a stale drive, so no write commits until that serves.
class StaleDriveTest : public ScenarioTest {
 protected:
  explicit StaleDriveTest(uint32_t target_count = 4, uint32_t cluster_version = kMaxClusterVersion,
                          Duration scrub_interval = ClusterConfig().target.scrub_interval)
      : ScenarioTest({.cluster_version = cluster_version,
                      .target_count = target_count,
                      .failure_domain_count = 4,
                      .controller{.restart_grace_period = 10min},
                      .gateway{.chunk_cache_bytes = 0, .maintenance{.gc_free_fraction = 8}},
                      .target{.scrub_interval = scrub_interval}}) {
    // A restart increments the drive's generation, which exposes the earlier image as stale.
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      target->process.crash_process();
      images.emplace(target, target->drives.front().take_snapshot());
      target->process.start_process();
      simulator.run_for(3s);
    }
  }

  void fail_targets(Node& destroyed_target, Node& stale_target) {
    destroy_target(destroyed_target);
    stale_target.process.crash_process();
    SimulatedMedia& drive = stale_target.drives.front();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(images.at(&stale_target)); });
    stale_target.process.start_process();
  }

  void expect_no_erasure_within(Duration duration) {
    simulator.on_probe = [](Process&, std::string_view name) { EXPECT_NE(name, "target.stale_drive_released"); };
    simulator.run_for(duration);
    simulator.on_probe = nullptr;
  }

  static void expect_stale_drive(const Node& target) {
    EXPECT_EQ(target.get_reported_state(target.drives.front()), pb::DRIVE_STATE_STALE);
  }

  // The trip's last copy is in the image of `target`. GC may have moved the trip since, and it is then unreadable.
  void expect_trip_on_drive(const Node& target) {
    const CallOptions options{.gateway = &get_gateway(/*is_owner=*/true)};
    if (run_task(client.get_object(trip, {}, options)).observation.bytes.size() == trip_size) return;
    const SimulatedMedia::Snapshot& image = images.at(&target);
    int checked_zone_count = 0;
    std::vector<ZoneId> changed_zone_ids;
    for (ZoneId zone_id = 0; zone_id < image.zones.size(); ++zone_id) {
      if (image.table.get_written_bytes(zone_id) < kChunkSize) continue;
      ++checked_zone_count;
      const auto& writes = target.drives.front().get_state().zones[zone_id].writes;
      const auto& image_writes = image.zones[zone_id].writes;
      const auto get_bytes = [](const auto& write) { return write.data.view(); };
      if (std::ranges::mismatch(image_writes, writes, {}, get_bytes, get_bytes).in1 != image_writes.end())
        changed_zone_ids.push_back(zone_id);
    }
    EXPECT_THAT(changed_zone_ids, testing::IsEmpty());
    EXPECT_GT(checked_zone_count, 0);
  }

  void expect_deletion_within(Duration timeout) {
    const Duration start_time = simulator.get_time();
    while (delete_object(trip.key).outcome != Outcome::kSucceeded) {
      ASSERT_LT(simulator.get_time() - start_time, timeout);
      simulator.run_for(100ms);
    }
  }

  // Returns the targets of the trip. The first is down, and has only a backing replica.
  std::vector<Node*> defer_replica_of_trip() {
    trip_size = 1000;
    put_object(trip.key, trip_size);
    put_object("filler", 4 * kChunkSize);
    const std::vector<Node*> holders = locate_trip();
    holders[0]->process.crash_process();
    simulator.run_for(3s);
    EXPECT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
    run_until_probe("allocator.replica_deferred", [](Process&) {});
    simulator.run_for(1s);
    return holders;
  }

  // Damages the first records of the zone that has the trip and the filler.
  void damage_large_zones(Node& target) {
    SimulatedMedia& drive = target.drives.front();
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (drive.get_zone_table().get_written_bytes(zone_id) < 2 * kChunkSize) continue;
      durability.declare_zone_damaged(drive, zone_id);
      for (uint64_t offset = 1000; offset < kChunkSize; offset += 500) EXPECT_TRUE(drive.corrupt_byte(zone_id, offset));
    }
  }

  // If one of `holders` shares its failure domain with a fifth target, it becomes the second.
  void move_shared_domain_to_second(std::vector<Node*>& holders) {
    const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
    for (Node*& holder : holders) {
      if (targets.size() == 5 && (holder == targets.front() || holder == targets.back())) std::swap(holder, holders[1]);
    }
  }

  // Returns the targets of the trip. The stale image of the third has the trip, whose segment its restart has sealed.
  std::vector<Node*> write_trip_after_recent_images() {
    for (Node* target : cluster.get_nodes(Role::kTarget))
      recent_images.emplace(target, target->drives.front().take_snapshot());
    put_object("filler", 4 * kChunkSize);  // It fills the segment that those images have.
    append_chunks(1);
    EXPECT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
    std::vector<Node*> holders = locate_trip();
    move_shared_domain_to_second(holders);
    images.at(holders[2]) = holders[2]->drives.front().take_snapshot();
    holders[2]->process.crash_process();
    holders[2]->process.start_process();
    return holders;
  }

  // The controller forgets the write count of the target's drive.
  void crash_with_controller(Node& target) {
    Process& controller = cluster.get_nodes(Role::kController).front()->process;
    controller.crash_process();
    target.process.crash_process();
    controller.start_process();
  }

  // GC would replace a holder that has failed, and is not yet down in the cluster map, with another target.
  void run_without_other_targets(const std::vector<Node*>& holders, Duration duration) {
    std::vector<Node*> other_targets = cluster.get_nodes(Role::kTarget);
    std::erase_if(other_targets, [&](Node* target) { return std::ranges::count(holders, target) > 0; });
    for (Node* target : other_targets) target->process.crash_process();
    simulator.run_for(duration);
    for (Node* target : other_targets) target->process.start_process();
  }

  // Returns the targets of the trip. The first is down, so GC has moved the trip and deferred that replica.
  std::vector<Node*> defer_trip_after_recent_images() {
    const std::vector<Node*> holders = write_trip_after_recent_images();
    crash_with_controller(*holders[0]);
    run_without_other_targets(holders, 3s);
    run_until_probe("allocator.replica_deferred", [](Process&) {});
    return holders;
  }

  // The first rolls back to its recent image, the second is destroyed, and the third becomes stale.
  void fail_all_holders(const std::vector<Node*>& holders) {
    SimulatedMedia& drive = holders[0]->drives.front();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(recent_images.at(holders[0])); });
    fail_targets(*holders[1], *holders[2]);
    holders[0]->process.start_process();
  }

  std::map<const Node*, SimulatedMedia::Snapshot> images;
  std::map<const Node*, SimulatedMedia::Snapshot> recent_images;  // Of the current generation.
};

TEST_F(StaleDriveTest, DeferredReplicaCountsAsTheCopyThatPermitsErasure) {
  const std::vector<Node*> holders = defer_replica_of_trip();
  fail_targets(*holders[1], *holders[2]);
  holders[0]->process.start_process();
  expect_complete_trip();
  expect_deletion_within(10s);
}

TEST_F(StaleDriveTest, DamagedBackingReplicaDoesNotPermitErasure) {
  const std::vector<Node*> holders = defer_replica_of_trip();
  fail_targets(*holders[1], *holders[2]);
  damage_large_zones(*holders[0]);
  holders[0]->process.start_process();
  expect_no_erasure_within(90s);

  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_no_erasure_within(90s);
}

// journal/bugs/dead-record-keeps-a-stale-drive.md
TEST_F(StaleDriveTest, DamagedDeadRecordDoesNotKeepTheDriveStale) {
  put_object("filler", kChunkSize / 16);
  append_chunks(3);
  EXPECT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  simulator.run_for(60s);
  const std::vector<Node*> holders = locate_trip();
  SimulatedMedia& drive = holders[0]->drives.front();
  for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
    if (drive.get_zone_table().get_written_bytes(zone_id) < 2 * kChunkSize) continue;
    durability.declare_zone_damaged(drive, zone_id);
    EXPECT_TRUE(drive.corrupt_byte(zone_id, kChunkSize / 16));
  }
  fail_targets(*holders[1], *holders[2]);
  simulator.run_for(90s);
  expect_complete_trip();
  const auto drive_state = holders[2]->get_reported_state(holders[2]->drives.front());
  EXPECT_NE(drive_state, pb::DRIVE_STATE_STALE);
  put_object("new", 1);
  expect_complete_trip();
}

TEST_F(StaleDriveTest, ReadmittedDriveSuppliesTheLastIntactCopy) {
  append_chunks(3);
  const std::vector<Node*> holders = locate_trip();
  holders[2]->process.crash_process();
  images.at(holders[2]) = holders[2]->drives.front().take_snapshot();
  holders[2]->process.start_process();
  simulator.run_for(60s);
  damage_large_zones(*holders[0]);
  fail_targets(*holders[1], *holders[2]);
  expect_no_erasure_within(10s);
  expect_complete_trip();
}

// The parameters are whether the owner gateway fails with the targets, and the cluster version.
class StaleDriveOwnerTest : public StaleDriveTest, public testing::WithParamInterface<std::tuple<bool, uint32_t>> {
 protected:
  StaleDriveOwnerTest() : StaleDriveTest(/*target_count=*/4, get_cluster_version()) {}

  static uint32_t get_cluster_version() { return std::get<1>(GetParam()); }

  void crash_owner_if_selected() {
    if (std::get<0>(GetParam())) get_gateway(/*is_owner=*/true).process.crash_process();
  }
};

auto list_cluster_versions() { return testing::Values(kMinClusterVersion, kMaxClusterVersion); }
auto list_owner_parameters() { return testing::Combine(testing::Bool(), list_cluster_versions()); }

// After its target's restart, a replica with a gap is reported as damaged.
TEST_P(StaleDriveOwnerTest, GapsOfFailedAppendsDoNotPreventErasure) {
  append_chunks(1);
  const std::vector<Node*> holders = locate_trip();
  DriveFaults& faults = holders[0]->drives.front().get_faults();
  TaskScope scope;
  // The second append overtakes the first, which then fails.
  for (const Duration latency : {20ms, 0ms}) {
    faults.min_latency = faults.max_latency = latency;
    start_task(scope, [&]() -> Task<> {
      const uint64_t id = client.allocate_id();
      const Request put{.kind = RequestKind::kPut, .body = make_body(id, kChunkSize)};
      co_await client.execute_request({kMainBucket, std::to_string(id)}, put);
    });
    simulator.run_for(4ms);
  }
  faults.append_failure_probability = 1;
  run_until_probe("target.append_failed", [&](Process&) { faults = {}; });
  simulator.run_for(10s);
  run_until_probe("checkpoint.installed", [](Process&) {});

  for (Node* target : holders) target->process.crash_process();
  holders[0]->process.start_process();
  simulator.run_for(10s);  // The scrubber finds the gap.
  crash_owner_if_selected();
  fail_targets(*holders[1], *holders[2]);
  ASSERT_TRUE(run_task(cluster.get_admin_client().declare_lost(holders[1]->process.get_name())));
  expect_deletion_within(10s);
}

INSTANTIATE_TEST_SUITE_P(OwnerFails, StaleDriveOwnerTest, list_owner_parameters());

class UndiscoveredDamageTest : public StaleDriveOwnerTest {
 protected:
  static constexpr uint64_t kZoneHeaderOffset = 30;

  // Damages a byte of the trip's only remaining replica, which neither a client nor the scrubber reads afterwards.
  void expect_stale_drive_kept(uint64_t damaged_offset = kChunkSize / 2) {
    const std::vector<Node*> holders = locate_trip();
    SimulatedMedia& drive = holders[0]->drives.front();
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (drive.get_zone_table().get_written_bytes(zone_id) < 2 * kChunkSize) continue;
      durability.declare_zone_damaged(drive, zone_id);
      EXPECT_TRUE(drive.corrupt_byte(zone_id, damaged_offset));
    }
    crash_owner_if_selected();
    fail_targets(*holders[1], *holders[2]);
    expect_no_erasure_within(90s);
    if (get_cluster_version() == kMinClusterVersion) expect_stale_drive(*holders[2]);
  }
};

TEST_P(UndiscoveredDamageTest, InTheTailPreventsErasure) {
  append_chunks(3);
  expect_stale_drive_kept();
}

TEST_P(UndiscoveredDamageTest, BeforeTheCheckpointPreventsErasure) {
  append_chunks(3);
  simulator.run_for(60s);
  expect_stale_drive_kept();
}

// The replica is readable until its target restarts.
TEST_P(UndiscoveredDamageTest, InAZoneHeaderOfTheTailPreventsErasure) {
  append_chunks(3);
  expect_stale_drive_kept(kZoneHeaderOffset);
}

TEST_P(UndiscoveredDamageTest, InAZoneHeaderBeforeTheCheckpointPreventsErasure) {
  append_chunks(3);
  simulator.run_for(60s);
  expect_stale_drive_kept(kZoneHeaderOffset);
}

INSTANTIATE_TEST_SUITE_P(OwnerFails, UndiscoveredDamageTest, list_owner_parameters());

class TornFooterTest : public UndiscoveredDamageTest {
 protected:
  // Leaves the trip's first replica with intact records, and a footer that has a valid envelope and corrupt entries.
  void tear_footer_of_trip() {
    append_chunks(3);
    simulator.run_for(60s);
    Node& target = *locate_trip().front();
    target.process.crash_process();
    target.process.start_process();
    simulator.run_for(10s);  // It writes the footer, and finishes its first scrub.
    SimulatedMedia& drive = target.drives.front();
    const DriveGeometry geometry = drive.get_zone_table().get_geometry();
    for (ZoneId zone_id = 0; zone_id < geometry.zone_count; ++zone_id) {
      const uint64_t size = drive.get_zone_table().get_written_bytes(zone_id);
      if (size < 2 * kChunkSize) continue;
      EXPECT_TRUE(drive.corrupt_byte(zone_id, size - geometry.block_size + kRecordEnvelopeSize));
    }
  }
};

TEST_P(TornFooterTest, IntactRecordsPermitErasure) {
  tear_footer_of_trip();
  const std::vector<Node*> holders = locate_trip();
  crash_owner_if_selected();
  fail_targets(*holders[1], *holders[2]);
  run_until_probe("target.replica_damaged", [](Process&) {});
  simulator.run_for(10s);
  EXPECT_EQ(holders[2]->get_reported_state(holders[2]->drives.front()), pb::DRIVE_STATE_HEALTHY);
  expect_complete_trip();
  expect_deletion_within(1s);
}

TEST_P(TornFooterTest, DamagedRecordPreventsErasure) {
  tear_footer_of_trip();
  expect_stale_drive_kept();
}

INSTANTIATE_TEST_SUITE_P(OwnerFails, TornFooterTest, list_owner_parameters());

class UndetectedRollbackTest : public StaleDriveOwnerTest {
 protected:
  void expect_stale_drive_kept(const std::vector<Node*>& holders) {
    crash_owner_if_selected();
    fail_all_holders(holders);
    expect_no_erasure_within(90s);
    ASSERT_EQ(holders[0]->get_reported_state(holders[0]->drives.front()), pb::DRIVE_STATE_HEALTHY);
    expect_stale_drive(*holders[2]);
  }
};

// The drive that has rolled back lacks the trip's segment, as it would after a release.
TEST_P(UndetectedRollbackTest, AbsentReplicaOfALiveSegmentDoesNotPermitErasure) {
  const std::vector<Node*> holders = write_trip_after_recent_images();
  int move_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) { move_count += name == "gc.moves_committed" ? 1 : 0; };
  run_without_other_targets(holders, 3s);
  simulator.on_probe = nullptr;
  ASSERT_GT(move_count, 0);
  crash_with_controller(*holders[0]);
  simulator.run_for(60s);  // The next checkpoint goes to the other three targets.
  ASSERT_THAT(locate_trip(), testing::UnorderedElementsAreArray(holders));
  expect_stale_drive_kept(holders);
}

TEST_P(UndetectedRollbackTest, AbsentDeferredReplicaDoesNotPermitErasure) {
  const std::vector<Node*> holders = defer_trip_after_recent_images();
  simulator.run_for(60s);
  ASSERT_THAT(locate_trip(), testing::UnorderedElementsAreArray(holders));
  expect_stale_drive_kept(holders);
}

TEST_P(UndetectedRollbackTest, AbsentReplicaInTheTailDoesNotPermitErasure) {
  const uint64_t checkpoint_lsn = cluster.read_roots().front().checkpoint_lsn();
  const std::vector<Node*> holders = write_trip_after_recent_images();
  crash_with_controller(*holders[0]);
  holders[1]->process.crash_process();  // Two targets cannot store a checkpoint.
  simulator.run_for(10s);
  ASSERT_EQ(cluster.read_roots().front().checkpoint_lsn(), checkpoint_lsn);
  expect_stale_drive_kept(holders);
}

// A recovery whose rewrite fails resets dead zones.
TEST_F(StaleDriveTest, BlockedRecoveryKeepsADeadZoneThatHasTheLastCopy) {
  const std::vector<Node*> holders = defer_trip_after_recent_images();
  simulator.run_for(60s);
  put_object("latest", 1);
  get_gateway(/*is_owner=*/true).process.crash_process();
  fail_all_holders(holders);
  DriveFaults& faults = holders[2]->drives.front().get_faults();
  faults.append_failure_probability = 0.5;
  simulator.run_for(30s);
  faults = {};
  simulator.run_for(30s);
  expect_trip_on_drive(*holders[2]);
}

INSTANTIATE_TEST_SUITE_P(OwnerFails, UndetectedRollbackTest, list_owner_parameters());

class MovedTripTest : public StaleDriveTest {
 protected:
  explicit MovedTripTest(uint32_t cluster_version = kMaxClusterVersion)
      : StaleDriveTest(/*target_count=*/4, cluster_version, /*scrub_interval=*/24h) {}

  // GC moves the trip after the image. Of its new replicas, one is destroyed, and one may have damage that nothing has
  // read. Returns the target of the third, which is stale.
  Node& fail_targets_after_move(bool damages_last_copy) {
    put_object("filler", 4 * kChunkSize);
    append_chunks(1);
    const std::vector<Node*> old_holders = locate_trip();
    for (Node* target : old_holders) {
      target->process.crash_process();
      images.at(target) = target->drives.front().take_snapshot();
      target->process.start_process();
      simulator.run_for(3s);
    }
    EXPECT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
    run_until_probe("gc.release_committed", [](Process&) {});
    simulator.run_for(60s);
    std::vector<Node*> holders = locate_trip();
    std::iter_swap(std::ranges::find_first_of(holders, old_holders), holders.begin() + 2);
    SimulatedMedia& drive = holders[0]->drives.front();
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (!damages_last_copy || drive.get_zone_table().get_written_bytes(zone_id) < kChunkSize) continue;
      durability.declare_zone_damaged(drive, zone_id);
      EXPECT_TRUE(drive.corrupt_byte(zone_id, kChunkSize / 2));
    }
    // The recovery needs a third domain, and the drive is slow, so no repair reads the damage before the first resets.
    put_object("rewritten", 1);
    drive.get_faults().min_latency = drive.get_faults().max_latency = 200ms;
    get_gateway(/*is_owner=*/true).process.crash_process();
    fail_targets(*holders[1], *holders[2]);
    return *holders[2];
  }
};

// The parameter is the cluster version.
class DeadZoneTest : public MovedTripTest, public testing::WithParamInterface<uint32_t> {
 protected:
  DeadZoneTest() : MovedTripTest(GetParam()) {}
};

TEST_P(DeadZoneTest, LastIntactCopyIsKept) {
  Node& target = fail_targets_after_move(/*damages_last_copy=*/true);
  simulator.run_for(90s);
  expect_trip_on_drive(target);

  target.process.crash_process();
  target.process.start_process();
  simulator.run_for(90s);
  expect_trip_on_drive(target);
}

INSTANTIATE_TEST_SUITE_P(ClusterVersions, DeadZoneTest, list_cluster_versions());

class UnfinalizedMovedTripTest : public MovedTripTest {
 protected:
  UnfinalizedMovedTripTest() : MovedTripTest(get_required_version(Feature::kRetainedReplicas) - 1) {}
};

// A controller of release 0.4.0 may be active, and would never end a retention.
TEST_F(UnfinalizedMovedTripTest, ReadmittedDriveRetainsNoReplica) {
  const Node& target = fail_targets_after_move(/*damages_last_copy=*/false);
  ASSERT_TRUE(simulator.run_until(
      [&] { return target.get_reported_state(target.drives.front()) == pb::DRIVE_STATE_STALE; }, 10s));
  ASSERT_TRUE(simulator.run_until(
      [&] { return target.get_reported_state(target.drives.front()) == pb::DRIVE_STATE_HEALTHY; }, 30s));
  EXPECT_FALSE(target.target->make_report().drives(0).retains_old_replicas());
  run_until_probe("orphans.reset", [](Process&) {});
  expect_complete_trip();
}

TEST_F(MovedTripTest, DeadZonesAreResetOnceTheLastCopyHasBeenRead) {
  fail_targets_after_move(/*damages_last_copy=*/false);
  run_until_probe("target.retention_ended", [](Process&) {});
  run_until_probe("orphans.reset", [](Process&) {});
  expect_complete_trip();
}

TEST_F(MovedTripTest, DeadZonesAreResetOnceTheDamagedTripIsDeleted) {
  fail_targets_after_move(/*damages_last_copy=*/true);
  simulator.run_for(30s);
  const Request deletion{.kind = RequestKind::kDelete, .if_size = trip_size};
  const CallOptions options{.gateway = &get_gateway(/*is_owner=*/true)};  // The other gateway has crashed.
  EXPECT_EQ(run_task(client.execute_request(trip, deletion, options)).outcome, Outcome::kSucceeded);
  run_until_probe("target.retention_ended", [](Process&) {});
}

class UndecidedDeleteTest : public StaleDriveTest {
 protected:
  UndecidedDeleteTest() : StaleDriveTest(/*target_count=*/5) {}

  void set_links(const Node& target, LinkState state) {
    for (const Node& node : cluster.get_nodes()) {
      if (&node == &target) continue;
      cluster.get_network().set_link_state(node.process, target.process, state);
      cluster.get_network().set_link_state(target.process, node.process, state);
    }
  }

  // Makes the next record go to a segment on both targets that are not `holders`, and returns one of those.
  Node& choose_witness(const std::vector<Node*>& holders) {
    simulator.run_for(60s);
    std::vector<Node*> other_targets;
    for (int count = 0; count <= 100 && other_targets.size() < 2; ++count) {
      // The range may keep preferring the second holder to the other target in its failure domain.
      if (count == 100) set_links(*holders[1], LinkState::kDropping);
      put_object("latest", kChunkSize / 4);
      if (count == 100) {
        set_links(*holders[1], LinkState::kConnected);
        simulator.run_for(60s);
      }
      other_targets = locate_first_segment({kMainBucket, "latest"});
      std::erase_if(other_targets, [&](Node* node) { return std::ranges::count(holders, node) > 0; });
    }
    EXPECT_EQ(other_targets.size(), 2);
    EXPECT_THAT(locate_trip(), testing::UnorderedElementsAreArray(holders));
    // Every segment of the root then has a replica on the last target.
    return *other_targets.at(other_targets.at(0)->failure_domain == holders[1]->failure_domain ? 0 : 1);
  }

  void expect_readmission(const Node& target) {
    const auto is_stale = [&] { return target.get_reported_state(target.drives.front()) == pb::DRIVE_STATE_STALE; };
    ASSERT_TRUE(simulator.run_until(is_stale, 10s));
    ASSERT_TRUE(simulator.run_until([&] { return !is_stale(); }, 10s));
  }

  // Returns the partitioned target. It lacks the delete, so its return proves that the delete has not committed.
  Node& readmit_drive_during_delete() {
    const std::vector<Node*> holders = defer_trip_after_recent_images();
    Node& witness = choose_witness(holders);
    Node& owner = get_gateway(/*is_owner=*/true);
    set_links(witness, LinkState::kDropping);
    holders[1]->process.crash_process();
    const Request deletion{.kind = RequestKind::kDelete, .if_size = trip_size};
    EXPECT_FALSE(run_task(client.execute_request(trip, deletion, {&owner, 100ms})).is_definite());
    owner.process.crash_process();
    fail_all_holders(holders);
    expect_readmission(*holders[2]);
    return witness;
  }

  // Ends the partition between two recoveries, and returns the response to a GET of the trip.
  Response read_trip_after_failover(const Node& witness) {
    Node& next_owner = get_gateway(/*is_owner=*/false);
    get_gateway(/*is_owner=*/true).process.crash_process();
    set_links(witness, LinkState::kConnected);
    simulator.run_for(5s);
    next_owner.process.start_process();
    simulator.run_for(10s);
    return run_task(client.get_object(trip, {}, {.gateway = &next_owner}));
  }
};

TEST_F(UndecidedDeleteTest, RecoveryKeepsTheDeleteThatPermittedAReadmission) {
  const Response response = read_trip_after_failover(readmit_drive_during_delete());
  EXPECT_TRUE(response.has_error(ErrorCode::kNoSuchKey)) << response.error.value_or(Error()).message;
}

// The parameter is whether the partitioned target restarts before the rebuild, as the runbook demands.
class UndecidedDeleteRebuildTest : public UndecidedDeleteTest, public testing::WithParamInterface<bool> {
 protected:
  RebuildCommand command{cluster};
};

TEST_P(UndecidedDeleteRebuildTest, KeepsTheDelete) {
  Node& witness = readmit_drive_during_delete();
  for (Node& node : cluster.get_nodes()) {
    if (&node != &witness || GetParam()) cluster.cut_power(node);
  }
  set_links(witness, LinkState::kConnected);
  for (const Role role : {Role::kController, Role::kTarget}) {
    for (Node* node : cluster.get_nodes(role)) {
      if (!node->process.is_running()) node->process.start_process();
    }
  }
  simulator.run_for(5s);
  const Result<RebuildReport> report =
      command.run_command({.target_count = 5, .halts_cluster = true, .ignores_missing_targets = true});
  ASSERT_TRUE(report) << report.error().message;
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  simulator.run_for(20s);
  const Response response = run_task(client.get_object(trip, {}, {}));
  EXPECT_TRUE(response.has_error(ErrorCode::kNoSuchKey)) << response.error.value_or(Error()).message;
}

INSTANTIATE_TEST_SUITE_P(WitnessRestarts, UndecidedDeleteRebuildTest, testing::Bool());

using UndecidedRepairTest = UndecidedDeleteTest;

// The first target is replaced, and the other two fail before the record of its new replica has committed.
TEST_F(UndecidedRepairTest, RecoveryKeepsTheRepairThatHasTheLastCopy) {
  append_chunks(3);
  std::vector<Node*> holders = locate_trip();
  move_shared_domain_to_second(holders);
  destroy_target(*holders[0]);
  const Node& witness = choose_witness(holders);
  holders[0]->process.start_process();
  run_until_probe("repair.replica_copied", [&](Process&) { set_links(witness, LinkState::kDropping); });
  holders[1]->process.crash_process();
  holders[2]->process.crash_process();
  simulator.run_for(20ms);
  get_gateway(/*is_owner=*/true).process.crash_process();
  fail_targets(*holders[1], *holders[2]);
  expect_readmission(*holders[2]);
  const Response response = read_trip_after_failover(witness);
  EXPECT_EQ(response.observation.bytes.size(), trip_size) << response.error.value_or(Error()).message;
}

// After the readmission, recovery may need several attempts, which must all fit in the 10 s of a failover.
TEST_F(StaleDriveTest, RepeatedRecoveryAttemptsDoNotAwaitATargetThatIsDown) {
  append_chunks(2);
  const std::vector<Node*> holders = locate_trip();
  get_gateway(/*is_owner=*/true).process.crash_process();
  fail_targets(*holders[1], *holders[2]);

  std::vector<Duration> attempt_times;
  simulator.on_probe = [&](Process&, std::string_view name) {
    if (name == "recovery.sealed") attempt_times.push_back(simulator.get_time());
  };
  expect_deletion_within(10s);
  simulator.on_probe = nullptr;
  ASSERT_GE(attempt_times.size(), 3);
  for (size_t index = 1; index < attempt_times.size(); ++index)
    EXPECT_LT(attempt_times[index] - attempt_times[index - 1], 1s);
}

}  // namespace
}  // namespace zonestore::simulation
