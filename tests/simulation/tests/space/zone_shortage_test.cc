#include "base/probe.h"
#include "cluster/node_id.h"
#include "protocol/target_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// Every segment needs `full_target`.
class ZoneShortageTest : public RebuildTest {
 protected:
  ZoneShortageTest() : RebuildTest({.target_count = 3, .failure_domain_count = 3}) {}

  void limit_free_zones(size_t zone_count) {
    full_target.process.crash_process();
    disable_empty_zones(full_target, zone_count);
    full_target.process.start_process();
  }

  // Reserves zones, for replicas that no range regards as its own, until `floor` are left.
  Task<> reserve_zones(pb::ZoneClass zone_class, uint32_t floor) {
    pb::AllocateZoneRequest request;
    request.set_target_id(compute_node_id(full_target.process.get_name()));
    request.mutable_zone()->set_zone_class(zone_class);
    request.mutable_zone()->set_floor(floor);
    request.add_headers()->set_creator_epoch(1000);
    for (bool is_granted = true; is_granted;) {
      request.mutable_headers(0)->set_replica_id(simulator.get_random().draw_bits());
      is_granted =
          (co_await call_rpc(transport, full_target.process.get_name() + ":1", kAllocateZone, request, 5s)).has_value();
    }
  }

  // Among those of the root's epoch.
  Task<> reset_first_checkpoint_segment(const Node* skipped_target = nullptr) {
    const uint64_t epoch = cluster.read_roots().at(0).epoch();
    const auto get_rank = [&](const pb::ReportZonesResponse::Entry& entry) {
      const pb::ReplicaHeader& header = entry.header();
      return std::pair(header.kind() != pb::SEGMENT_KIND_CHECKPOINT || header.segment_epoch() != epoch,
                       header.segment_id());
    };
    for (const Node* target : cluster.get_nodes(Role::kTarget)) {
      if (target == skipped_target) continue;
      const std::string address = target->process.get_name() + ":1";
      const auto report = co_await call_rpc(transport, address, kReportZones, {}, 5s);
      pb::ResetZoneRequest reset;
      *reset.add_replicas() = std::ranges::min(report.value().message.entries(), {}, get_rank).replica();
      EXPECT_TRUE(co_await call_rpc(transport, address, kResetZone, reset, 5s));
    }
  }

  SimulatedTransport transport{cluster.get_network(), cluster.get_client_process(), "test:1"};
  Node& full_target = *cluster.get_nodes(Role::kTarget).front();
  DriveFaults& drive_faults = full_target.drives.front().get_faults();
};

// The damaged records alone do not fit in one zone, and copying only them would free no segment.
TEST_F(ZoneShortageTest, OneFreeZoneSufficesToRewriteRecordsOfManySegments) {
  append_chunks(60);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  damage_full_zones(full_target, /*byte_count=*/4);
  limit_free_zones(1);
  simulator.run_for(3 * ClusterConfig().target.scrub_interval);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  run_until_probe("recovery.whole_segment_rewritten", [](Process&) {});
  expect_complete_trip();
}

TEST_F(ZoneShortageTest, CheckerReportsAGrantBelowTheFloor) {
  run_task(reserve_zones(pb::ZONE_CLASS_DATA, /*floor=*/0));
  expected_violation = testing::HasSubstr("granted ZONE_CLASS_DATA with free_zone_count=5, below its floor");
}

TEST_F(ZoneShortageTest, WriteWithoutReservedSpaceGetsNoLsn) {
  put_object("deleted", 1000);
  run_task(reserve_zones(pb::ZONE_CLASS_OVERFLOW, /*floor=*/5));
  const Request put{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 1 << 20)};
  EXPECT_EQ(run_task(client.execute_request({kMainBucket, "large"}, put)).outcome, Outcome::kNoEffect);
  EXPECT_EQ(delete_object("deleted").outcome, Outcome::kSucceeded);
}

TEST_F(ZoneShortageTest, PayloadThatLostItsZoneDoesNotBlockDeletes) {
  put_object("deleted", 1000);
  run_task(reserve_zones(pb::ZONE_CLASS_OVERFLOW, /*floor=*/5));
  drive_faults.append_failure_probability = 1;
  ASSERT_FALSE(append_chunk({.timeout = 100ms}).is_definite());
  drive_faults.append_failure_probability = 0;
  run_until_probe("log.overflow_exhausted", [](Process&) {});
  const auto send_delete = [&] {
    return client.execute_request({kMainBucket, "deleted"}, {.kind = RequestKind::kDelete});
  };
  EXPECT_EQ(run_task(retry_until_definite("delete an object", 2s, send_delete)).outcome, Outcome::kSucceeded);
}

// A failed append retires a log segment without chunks, so the DELETE waits for a checkpoint, which needs etcd.
TEST_F(ZoneShortageTest, ReadsNeedNoEtcdWhileTheLogWaitsForACheckpoint) {
  append_chunks(2);
  put_object("deleted", 0);
  put_object("empty", 0);
  limit_free_zones(5);
  simulator.run_for(2s);
  ASSERT_EQ(delete_object("empty").outcome, Outcome::kSucceeded);
  cluster.get_coordinator_store().has_quorum = false;
  drive_faults.append_failure_probability = 1;
  ASSERT_FALSE(delete_object("deleted").is_definite());
  drive_faults.append_failure_probability = 0;
  run_until_probe("log.waits_for_zones", [](Process&) {});
  expect_complete_trip();
}

// The first segment holds the index blocks and a copy of the manifest, and two more hold a copy each. Only the first
// is reset, as by an owner that crashes while it discards them.
TEST_F(ZoneShortageTest, RebuildRejectsEveryCopyOfADiscardedManifest) {
  append_chunks(3);
  get_gateway(/*is_owner=*/true).process.crash_process();
  run_until_probe("checkpoint.run_written", [&](Process&) { drive_faults.append_failure_probability = 1; });
  run_until_probe("segment_writer.append_failed", [](Process&) {});
  run_until_probe("segment_writer.append_failed", [&](Process&) { drive_faults.append_failure_probability = 0; });
  run_until_probe("checkpoint.manifest_written", [](Process& owner) { owner.crash_process(); });
  run_task(reset_first_checkpoint_segment());
  for (Node& node : cluster.get_nodes()) node.process.start_process();

  lose_coordinator();
  const auto& rejection_count = get_probe_counts().at("rebuild.manifest_rejected");
  const uint64_t previous_rejection_count = rejection_count;
  expect_rebuild();
  EXPECT_GE(rejection_count - previous_rejection_count, 2);
  expect_complete_trip();
}

// The request to reset the third replica is lost, and that target fails after the rebuild.
TEST_F(ZoneShortageTest, RebuildAvoidsADiscardedCheckpointWithOneCopy) {
  append_chunks(3);
  get_gateway(/*is_owner=*/true).process.crash_process();
  run_until_probe("checkpoint.manifest_written", [](Process& owner) { owner.crash_process(); });
  run_task(reset_first_checkpoint_segment(/*skipped_target=*/&full_target));
  lose_coordinator();
  expect_rebuild();
  destroy_target(full_target);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  expect_complete_trip();
}

// The log that precedes an installed checkpoint may be gone, so its remaining copy must be used.
TEST_F(ZoneShortageTest, RebuildUsesAnInstalledCheckpointWithOneCopy) {
  for (int index = 0; index < 20; ++index) put_object(std::to_string(index), 0);
  append_chunks(3);
  get_gateway(/*is_owner=*/true).process.crash_process();
  run_until_probe("checkpoint.installed", [](Process&) {});
  simulator.run_for(10s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    SimulatedMedia& drive = target->drives.front();
    for (ZoneId zone_id = 0; zone_id < ClusterConfig().geometry.zone_count; ++zone_id)
      durability.declare_zone_damaged(drive, zone_id);
  }
  run_task(reset_first_checkpoint_segment(/*skipped_target=*/&full_target));
  lose_coordinator();
  const auto& use_count = get_probe_counts().at("rebuild.partly_reset_checkpoint_used");
  const uint64_t previous_use_count = use_count;
  expect_rebuild();
  EXPECT_GT(use_count, previous_use_count);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
