#include "protocol/target_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// One target per failure domain, and an object that is alone in its segments. A GET reads one batch ahead.
// With the parameter, the owner restarts after the delete, so the GET has only its lease, and no RetainedChunks.
class ReadLeaseTest : public RebuildTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kObjectSize = 16 * kChunkSize;

  explicit ReadLeaseTest(size_t target_count = 4)
      : RebuildTest({.gateway_count = 3,
                     .target_count = target_count,
                     .failure_domain_count = target_count,
                     .gateway{.read_ahead_bytes = 0, .chunk_cache_bytes = 0}}) {
    // A restart increments the drive's generation, which exposes the earlier image as stale.
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      target->process.crash_process();
      images.emplace(target, target->drives.front().take_snapshot());
      target->process.start_process();
      simulator.run_for(3s);
    }
    put_object("filler", kObjectSize);
    put_object(object.key, kObjectSize);
    EXPECT_EQ(delete_object("filler").outcome, Outcome::kSucceeded);
    simulator.run_for(60s);  // A checkpoint removes the segments from the root.
    holders = locate_first_segment(object);
  }

  // Starts a GET that waits for `transfer_delay` before each batch, and deletes its object.
  void delete_during_get(Duration transfer_delay) {
    start_task(get_scope, [this, transfer_delay]() -> Task<> {
      const CallOptions options{
          .gateway = &reader_gateway, .timeout = 1h, .transfer_delay = transfer_delay, .retains_version = true};
      get_response = co_await client.get_object(object, {}, options);
    });
    simulator.run_for(1s);
    EXPECT_EQ(delete_object(object.key).outcome, Outcome::kSucceeded);
    if (GetParam()) {
      Node& owner = get_gateway(/*is_owner=*/true);
      owner.process.crash_process();
      owner.process.start_process();
    }
    simulator.run_for(3s);
  }

  void expect_complete_get() {
    run_task(get_scope.join_tasks());
    EXPECT_EQ(get_response.error.value_or(Error()).message, "");
    EXPECT_EQ(get_response.observation.bytes.size(), kObjectSize);
  }

  // The third holder returns stale, the second is destroyed, and the owner fails. Its last append needs a third copy,
  // so the recovery stalls until the stale drive is erased.
  void expect_writes_after_stale_drive() {
    append_chunks(1);
    get_gateway(/*is_owner=*/true).process.crash_process();
    destroy_target(*holders[1]);
    holders[2]->process.crash_process();
    SimulatedMedia& drive = holders[2]->drives.front();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(images.at(holders[2])); });
    holders[2]->process.start_process();
    run_task(retry_until_definite("delete the trip", 20s,
                                  [&] { return client.execute_request(trip, {.kind = RequestKind::kDelete}); }));
  }

  std::map<const Node*, SimulatedMedia::Snapshot> images;
  const ObjectName object{kMainBucket, "object"};
  Node& reader_gateway = get_gateway(/*is_owner=*/false);
  std::vector<Node*> holders;  // Of the object's first segment.
  Response get_response;
  TaskScope get_scope;
};

TEST_P(ReadLeaseTest, LeasedSegmentWithLostReplicasDoesNotPreventErasure) {
  delete_during_get(/*transfer_delay=*/10min);
  for (Node* target : {holders[0], holders[1]}) {
    destroy_target(*target);
    target->process.start_process();
    simulator.run_for(2s);
    run_task(wait_for_redundancy(60s));
    run_task(wait_for_settled_replacements(60s));
  }
  expect_writes_after_stale_drive();
}

TEST_P(ReadLeaseTest, LeasedSegmentWithADamagedReplicaDoesNotPreventErasure) {
  delete_during_get(/*transfer_delay=*/10min);
  damage_full_zones(*holders[0], /*byte_count=*/20);
  simulator.run_for(60s);  // The scrubber finds the damage.
  run_task(wait_for_redundancy(60s));
  expect_writes_after_stale_drive();
}

TEST_P(ReadLeaseTest, LeaseOutlastsTheRestartOfATarget) {
  delete_during_get(/*transfer_delay=*/20s);
  holders[0]->process.crash_process();
  simulator.run_for(5s);
  holders[0]->process.start_process();
  expect_complete_get();
}

TEST_P(ReadLeaseTest, GetOfADeletedObjectRetriesUnavailableTargets) {
  delete_during_get(/*transfer_delay=*/5s);
  simulator.run_for(4s);  // The first batch has been returned.
  int refused_count = 0;
  const Duration end_time = simulator.get_time() + 9s;  // 2 s after the client asks for the third.
  const auto previous_filter =
      std::exchange(cluster.get_network().filter_request, [&](uint16_t method_id, const RpcMessage&) -> Result<void> {
        if (method_id != kReadExtents.id || simulator.get_time() >= end_time) return {};
        ++refused_count;
        return make_error(ErrorCode::kUnavailable, "injected read failure");
      });
  expect_complete_get();
  EXPECT_GT(refused_count, 0);
  cluster.get_network().filter_request = previous_filter;
}

// On kObjectChanged, the S3 layer opens the current version.
TEST_P(ReadLeaseTest, LostReplicaBeforeTheFirstByteIsRepairedOrReportsTheChangedObject) {
  delete_during_get(/*transfer_delay=*/20s);
  destroy_target(*holders[0]);
  holders[0]->process.start_process();
  if (GetParam()) {
    run_task(get_scope.join_tasks());
    EXPECT_TRUE(get_response.has_error(ErrorCode::kObjectChanged)) << get_response.error.value_or(Error()).message;
  } else {
    expect_complete_get();
  }
}

INSTANTIATE_TEST_SUITE_P(, ReadLeaseTest, testing::Bool());

class ReadLeaseDrainTest : public ReadLeaseTest {
 protected:
  ReadLeaseDrainTest() : ReadLeaseTest(/*target_count=*/6) {}
};

// The pause stands for any wait between the owner's answer and the targets', such as that in the ReadWindow.
TEST_P(ReadLeaseDrainTest, GetFollowsMovedChunksAfterALongWait) {
  start_task(get_scope, [this]() -> Task<> {
    get_response =
        co_await client.get_object(object, {}, {.gateway = &reader_gateway, .timeout = 1h, .transfer_delay = 60s});
  });
  for (Node* target : holders) ASSERT_TRUE(run_task(cluster.get_admin_client().drain_node(target->process.get_name())));
  simulator.run_for(59s);
  run_until_request(kReadExtents.id);
  reader_gateway.process.pause_process();
  simulator.run_for(kRequestHoldTimeout + 100ms);
  reader_gateway.process.resume_process();
  expect_complete_get();
}

TEST_P(ReadLeaseDrainTest, RebuildNeedsNoRemovedTargetOfALeasedSegment) {
  append_chunks(1);
  delete_during_get(/*transfer_delay=*/10min);
  AdminClient& admin = cluster.get_admin_client();
  for (Node* target : holders) ASSERT_TRUE(run_task(admin.drain_node(target->process.get_name())));
  simulator.run_for(60s);
  for (Node* target : holders) {
    ASSERT_TRUE(run_task(admin.remove_node(target->process.get_name())));
    destroy_target(*target);
  }
  simulator.run_for(1s);  // The drives get the new list of targets.
  lose_coordinator();
  options.target_count -= holders.size();
  ASSERT_EQ(get_rebuild_error(), "");
  expect_complete_trip();
}

INSTANTIATE_TEST_SUITE_P(, ReadLeaseDrainTest, testing::Bool());

}  // namespace
}  // namespace zonestore::simulation
