// etcd is lost after a failover whose new owner has served, but could write neither a log record nor a checkpoint.
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "format/zone_header.h"
#include "protocol/target_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::SizeIs;

ClusterConfig make_config(size_t target_count) {
  ClusterConfig config{.target_count = target_count, .failure_domain_count = target_count};
  config.gateway.range.max_tail_age = 4s;
  return config;
}

class UnrecordedEpochTest : public RebuildTest {
 protected:
  explicit UnrecordedEpochTest(const ClusterConfig& config = make_config(3)) : RebuildTest(config) {}

  // Runs until the new owner has reset what it takes for garbage, or for long enough to do so.
  void lose_coordinator_after_resets() {
    bool has_released = false;
    simulator.on_probe = [&](Process&, std::string_view name) { has_released |= name == "gc.release_committed"; };
    if (simulator.run_until([&] { return has_released; }, 3s)) {
      fail_appends(targets);
      simulator.run_for(3s);
    }
    simulator.on_probe = nullptr;
    lose_coordinator();
  }

  // Takes every free zone with replicas that no range regards as its own.
  Task<> occupy_free_zones() {
    for (const Node* target : targets) {
      const std::string address = target->process.get_name() + ":1";
      while (true) {
        pb::AllocateZoneRequest allocation;
        allocation.set_target_id(compute_node_id(target->process.get_name()));
        pb::ReplicaHeader& header = *allocation.add_headers();
        header.set_replica_id(simulator.get_random().draw_bits());
        header.set_kind(pb::SEGMENT_KIND_CHECKPOINT);
        header.set_segment_id(header.replica_id());
        header.set_creator_epoch(1000);
        const auto allocated = co_await call_rpc(transport, address, kAllocateZone, allocation, 5s);
        if (!allocated) break;
        const pb::Replica& replica = allocated->message.allocations(0).replica();
        AppendRecordsRequest append{.replica = replica};
        append.records.add_record({});
        EXPECT_TRUE(co_await call_rpc(transport, address, kAppendRecords, append, 5s));
        pb::SealSegmentRequest seal;
        *seal.add_replicas() = replica;
        EXPECT_TRUE(co_await call_rpc(transport, address, kSealSegment, seal, 5s));
      }
    }
  }

  // Overwrites the first append in the current epoch's zones of that kind on one target. Their footers stay intact.
  void damage_zones(pb::SegmentKind kind, size_t target_index = 0) {
    SimulatedMedia& drive = targets[target_index]->drives.front();
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    size_t damaged_count = 0;
    for (ZoneId zone_id = 0; zone_id < image.zones.size(); ++zone_id) {
      auto& writes = image.zones[zone_id].writes;
      if (writes.size() < 3) continue;
      const pb::ReplicaHeader header = decode_zone_header(writes[0].data.view()).value().replica();
      if (header.kind() != kind || header.segment_epoch() != cluster.read_roots().at(0).epoch()) continue;
      writes[1].data = Buffer::copy_from(std::string(writes[1].data.size(), 'x'));
      durability.declare_zone_damaged(drive, zone_id);
      ++damaged_count;
    }
    ASSERT_GT(damaged_count, 0);
    drive.restore_snapshot(std::move(image));
  }

  // Version 0.1.0 stored a record without a payload in the root if it could not rewrite it.
  Task<> inline_last_record() {
    pb::RangeRoot root = cluster.read_roots().at(0);
    pb::InlineRecord& last = *root.add_inline_records();
    for (const pb::LogSegment& listing : root.log_segments()) {
      pb::ReadSummaryRequest request;
      *request.mutable_replica() =
          *std::ranges::find(listing.segment().replicas(), compute_node_id("target0"), &pb::Replica::target_id);
      const auto summary = co_await call_rpc(transport, "target0:1", kReadSummary, request, 5s);
      for (const pb::RecordHeader& header : summary.value().message.records()) {
        if (header.lsn() < last.lsn()) continue;
        last.set_lsn(header.lsn());
        last.set_metadata(header.metadata());
      }
    }
    for (pb::LogSegment& listing : *root.mutable_log_segments()) listing.set_last_lsn(last.lsn());
    root.set_committed_lsn(last.lsn());
    EXPECT_TRUE(cluster.get_coordinator_store().commit_transaction(
        {.writes = {{make_root_key(root.range_id()), root.SerializeAsString()}}}));
  }

  void store_delete_on_first_target(std::string key) {
    // A gateway that has not yet loaded the bucket would not forward the request.
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) expect_complete_trip({.gateway = gateway});
    for (Node* target : targets.subspan(1)) target->process.pause_process();
    ASSERT_FALSE(delete_object(std::move(key)).is_definite());
  }

  void open_root_with_inlined_delete() {
    put_object("large", 1 << 20);
    simulator.run_for(5s);
    store_delete_on_first_target("large");
    // A replica that has restarted cannot prove that the delete is uncommitted.
    for (Node* node : {&get_gateway(/*is_owner=*/false), &get_gateway(/*is_owner=*/true), targets[1], targets[2]})
      node->process.crash_process();
    fail_appends(targets, /*probability=*/0);
    for (Node* target : targets) target->process.start_process();
    simulator.run_for(2s);
    run_task(inline_last_record());
    fail_appends(targets);
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
    run_until_probe("recovery.root_installed", [](Process&) {});
    ASSERT_EQ(cluster.read_roots().at(0).inline_records_size(), 1);
  }

  std::span<Node* const> targets = cluster.get_nodes(Role::kTarget);
  SimulatedTransport transport{cluster.get_network(), cluster.get_client_process(), "test:1"};
};

// The rebuild cannot tell the partly stored PUT from an acknowledged one, so no DELETE may have succeeded after it.
TEST_F(UnrecordedEpochTest, DroppedPutDoesNotFollowTheDeleteOfItsMissingKey) {
  append_chunks(1);
  const auto set_links = [&](LinkState state) {
    for (const Node* target : targets.subspan(1))
      cluster.get_network().set_link_state(get_gateway(/*is_owner=*/true).process, target->process, state);
  };
  set_links(LinkState::kDropping);
  const ObjectName name{kMainBucket, "dropped"};
  const uint64_t id = client.allocate_id();
  const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
  ASSERT_FALSE(
      run_task(client.execute_request(name, put, {.gateway = &get_gateway(/*is_owner=*/true), .timeout = 15ms}))
          .is_definite());
  fail_appends(targets);
  set_links(LinkState::kConnected);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    gateway->process.crash_process();
    gateway->process.start_process();
  }
  simulator.run_for(3s);
  ASSERT_EQ(run_task(client.get_object(name)).outcome, Outcome::kNotFound);
  EXPECT_FALSE(delete_object(name.key).is_definite());
  lose_coordinator();
  expect_rebuild();
  run_task(read_all_objects(10s));
}

TEST_F(UnrecordedEpochTest, DeleteSurvivesFailoverWithoutFreeZones) {
  put_object("deleted", 1000);
  put_object("kept", 1000);
  get_gateway(/*is_owner=*/true).process.crash_process();
  simulator.run_for(1s);
  get_gateway(/*is_owner=*/false).process.start_process();
  run_task(occupy_free_zones());
  simulator.run_for(1s);
  ASSERT_EQ(delete_object("deleted").outcome, Outcome::kSucceeded);
  get_gateway(/*is_owner=*/true).process.crash_process();
  lose_coordinator_after_resets();
  expect_rebuild();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(1));
}

TEST_F(UnrecordedEpochTest, InlinedDeleteOfAStoredRootTakesEffect) {
  open_root_with_inlined_delete();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(0));
  fail_appends(targets, /*probability=*/0);
  EXPECT_TRUE(simulator.run_until([&] { return cluster.read_roots().at(0).inline_records().empty(); }, 30s));
  get_gateway(/*is_owner=*/true).process.crash_process();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(0));
}

TEST_F(UnrecordedEpochTest, ObjectIsIntactIfTheOnlyCopyOfItsInlinedDeleteIsLost) {
  open_root_with_inlined_delete();
  lose_coordinator_after_resets();
  destroy_target(*targets[0]);
  targets[0]->process.start_process();
  simulator.run_for(2s);
  options.declares_loss = true;
  expect_rebuild();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(1));
}

TEST_F(UnrecordedEpochTest, SkipsManifestWhoseOnlyCopyIsDamaged) {
  append_chunks(3);
  simulator.run_for(10s);
  fail_appends(targets.subspan(1));
  get_gateway(/*is_owner=*/true).process.crash_process();
  run_until_probe("segment_writer.append_failed", [&](Process&) {});
  get_gateway(/*is_owner=*/true).process.pause_process();
  simulator.run_for(100ms);
  damage_zones(pb::SEGMENT_KIND_CHECKPOINT);
  lose_coordinator();
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(UnrecordedEpochTest, UsesTheLastIntactCopyOfTheNewestCheckpoint) {
  append_chunks(3);
  simulator.run_for(10s);
  get_gateway(/*is_owner=*/true).process.crash_process();
  simulator.run_for(10s);
  for (const size_t target_index : {0, 1}) damage_zones(pb::SEGMENT_KIND_CHECKPOINT, target_index);
  lose_coordinator();
  expect_rebuild();
  expect_complete_trip();
}

TEST_F(UnrecordedEpochTest, ObservedDeleteOutlivesTheOnlyCopyThatARebuildFound) {
  put_object("deleted", 1000);
  store_delete_on_first_target("deleted");
  lose_coordinator();
  expect_rebuild();
  ASSERT_THAT(run_task(read_all_objects(10s)), SizeIs(0));

  destroy_target(*targets[0]);
  lose_coordinator();
  targets[0]->process.start_process();
  options.declares_loss = true;
  expect_rebuild();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(0));
}

TEST_F(UnrecordedEpochTest, DropsUncommittedRecordWhoseOnlyCopyIsDamaged) {
  append_chunks(3);
  fail_appends(targets.subspan(1));
  Node& owner = get_gateway(/*is_owner=*/true);
  // Without etcd, the owner cannot release the segments of its failed rounds.
  cluster.get_coordinator_store().has_quorum = false;
  ASSERT_FALSE(append_chunk({.gateway = &owner, .timeout = 100ms}).is_definite());
  damage_zones(pb::SEGMENT_KIND_LOG);
  cluster.get_coordinator_store().has_quorum = true;
  lose_coordinator();
  expect_rebuild();
  expect_complete_trip();
}

class UninstalledManifestTest : public UnrecordedEpochTest {
 protected:
  UninstalledManifestTest() : UnrecordedEpochTest(make_config(4)) {}
};

TEST_F(UninstalledManifestTest, IsSkippedIfRecoveryHasRewrittenItsRecord) {
  simulator.run_for(5s);
  append_chunks(3);
  // It is the only record of the second log segment, and no later record reports it as committed.
  put_object("last", kChunkSize);
  const Node& silent_target = *locate_first_segment({kMainBucket, "last"}).front();
  const Process& next_owner = get_gateway(/*is_owner=*/false).process;
  run_until_probe("checkpoint.manifest_written", [&](Process& owner) {
    owner.crash_process();
    cluster.get_network().set_link_state(next_owner, silent_target.process, LinkState::kDropping);
  });
  run_until_probe("recovery.records_rewritten", [&](Process&) {
    fail_appends(targets);
    cluster.get_network().set_link_state(next_owner, silent_target.process, LinkState::kConnected);
  });
  lose_coordinator_after_resets();
  expect_rebuild();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(2));
}

class DroppedMoveTest : public UnrecordedEpochTest {
 protected:
  DroppedMoveTest() : UnrecordedEpochTest(make_collecting_config()) {}

  static ClusterConfig make_collecting_config() {
    ClusterConfig config = make_config(3);
    config.gateway.maintenance.gc_free_fraction = 8;
    return config;
  }

  // Leaves the object as the only live data of a full log segment.
  void put_survivor(std::string key) {
    put_object(std::move(key), 1000);
    put_object("filler", 4 * kChunkSize);
    ASSERT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
  }
};

TEST_F(DroppedMoveTest, KeepsDestinationThatTheTableListsAsEmpty) {
  // These keys fill the first two copy batches of the destination.
  std::vector<std::string> first_keys;
  while (first_keys.size() < 64) put_object(first_keys.emplace_back(fmt::format("{:01000}", first_keys.size())), 900);
  put_survivor("second");
  // It keeps the log segment that receives the move.
  put_object("third", kChunkSize);

  // Their chunks die while they are copied, so the first record lists the destination as empty.
  run_until_request(kCopyRecords.id);
  TaskScope scope;
  for (const std::string& key : first_keys) {
    start_task(scope, [&]() -> Task<> {
      co_await client.execute_request({kMainBucket, key}, {.kind = RequestKind::kDelete},
                                      {.gateway = &get_gateway(/*is_owner=*/true)});
    });
  }
  run_until_probe("gc.moves_committed", [](Process&) {});
  run_until_probe("gc.survivors_copied", [&](Process&) { fail_appends(targets.first(1)); });
  simulator.run_for(10ms);
  fail_appends(targets);
  get_gateway(/*is_owner=*/true).process.crash_process();
  run_until_probe("recovery.uncommitted_records_dropped", [](Process&) {});
  lose_coordinator_after_resets();
  expect_rebuild();
  EXPECT_THAT(run_task(read_all_objects(10s)), SizeIs(2));
}

}  // namespace
}  // namespace zonestore::simulation
