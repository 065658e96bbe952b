#include "cluster/coordinator_keys.h"
#include "protocol/forwarding.h"
#include "protocol/keys.h"
#include "simulation/tests/rebuild_fixture.h"
#include "simulation/workload/service_calls.h"

namespace zonestore::simulation {
namespace {

// Only requests record a bucket's definition, and the workers' rules are at most 2 s old.
class BucketChangeTest : public RebuildTest {
 protected:
  explicit BucketChangeTest(size_t gateway_count = 2)
      : RebuildTest({.gateway_count = gateway_count,
                     .gateway{.bucket_refresh_interval = 1h, .maintenance{.lifecycle{.interval = 2s}}}}) {
    min_expiry_age = 0s;
  }

  // With `has_rule`, the objects of put_expiring_object() are due at once.
  Task<Result<void>> update_rules(bool has_rule, Node* gateway = nullptr) {
    const auto modify = [has_rule](pb::BucketSettings& settings) {
      settings.clear_lifecycle_rules();
      if (has_rule) (*settings.add_lifecycle_rules() = make_expiry_rule()).set_expiration_date_ms(0);
    };
    return cluster.call_gateway<void>(
        [modify](GatewayThread thread) { return thread.service.update_bucket(kMainBucket, modify, nullptr); }, gateway);
  }

  Task<Result<int>> count_rules(Node* gateway = nullptr) {
    return cluster.call_gateway<int>(
        [](GatewayThread thread) -> Task<Result<int>> {
          ZS_CO_ASSIGN(const auto bucket, co_await thread.service.get_bucket(kMainBucket));
          co_return bucket->settings().lifecycle_rules_size();
        },
        gateway);
  }

  void put_expiring_object(std::string key) {
    const uint64_t id = client.allocate_id();
    Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 1)};
    request.tags = {.id = id, .matches_expiry_rule = true};
    ASSERT_EQ(run_task(client.execute_request({kMainBucket, std::move(key)}, request)).outcome, Outcome::kSucceeded);
  }

  Outcome get_outcome(std::string key) { return run_task(client.get_object({kMainBucket, std::move(key)})).outcome; }

  // Pauses the gateway between the last check of its request and the transaction, until the client has given up.
  Node& stall_bucket_request(RequestKind kind) {
    Node& stalled = get_gateway(/*is_owner=*/false);
    start_task(scope, [this, kind, &stalled]() -> Task<> {
      co_await client.execute_bucket_request(kTemporaryBucket, kind, {&stalled, 500ms});
    });
    run_until_probe("bucket.change_checked", [](Process& process) { process.pause_process(); });
    simulator.run_for(2s);
    return stalled;
  }

  Outcome send_bucket_request(RequestKind kind) {
    return run_task(client.execute_bucket_request(kTemporaryBucket, kind, {&get_gateway(/*is_owner=*/true)})).outcome;
  }

  TaskScope scope;
};

TEST_F(BucketChangeTest, StalledCreationDoesNotUndoALaterDeletion) {
  Node& stalled = stall_bucket_request(RequestKind::kPut);
  ASSERT_EQ(send_bucket_request(RequestKind::kPut), Outcome::kSucceeded);
  ASSERT_EQ(send_bucket_request(RequestKind::kDelete), Outcome::kSucceeded);
  stalled.process.resume_process();
  simulator.run_for(3s);
  EXPECT_EQ(send_bucket_request(RequestKind::kRead), Outcome::kNotFound);
}

TEST_F(BucketChangeTest, SlowClockDoesNotDateARecreatedBucket) {
  ASSERT_EQ(send_bucket_request(RequestKind::kPut), Outcome::kSucceeded);
  const int64_t start_ms = get_gateway(/*is_owner=*/true).process.get_unix_time_ms();
  ASSERT_EQ(send_bucket_request(RequestKind::kDelete), Outcome::kSucceeded);
  Node& slow = get_gateway(/*is_owner=*/false);
  slow.process.set_wall_clock_offset(-60s);
  ASSERT_EQ(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kPut, {&slow})).outcome,
            Outcome::kSucceeded);
  const auto get_bucket = [](GatewayThread thread) { return thread.service.get_bucket(kTemporaryBucket); };
  EXPECT_GE(run_task(cluster.call_gateway<std::shared_ptr<const pb::Bucket>>(get_bucket)).value()->created_ms(),
            start_ms);
}

TEST_F(BucketChangeTest, StalledDeletionDoesNotFollowALaterCreation) {
  ASSERT_EQ(send_bucket_request(RequestKind::kPut), Outcome::kSucceeded);
  Node& stalled = stall_bucket_request(RequestKind::kDelete);
  ASSERT_EQ(send_bucket_request(RequestKind::kPut), Outcome::kPreconditionFailed);  // S3 clients get 200.
  stalled.process.resume_process();
  simulator.run_for(3s);
  EXPECT_EQ(send_bucket_request(RequestKind::kRead), Outcome::kSucceeded);
}

TEST_F(BucketChangeTest, DeletedRuleSparesLaterObjects) {
  // The pass over these lasts longer than the following requests.
  for (int index = 0; index < 2000; ++index) put_expiring_object(fmt::format("earlier-{}", index));
  ASSERT_TRUE(run_task(update_rules(/*has_rule=*/true)));
  run_until_probe("lifecycle.object_expired", [](Process&) {});
  ASSERT_TRUE(run_task(update_rules(/*has_rule=*/false)));
  put_expiring_object("later");
  simulator.run_for(10s);
  EXPECT_EQ(get_outcome("later"), Outcome::kSucceeded);
}

TEST_F(BucketChangeTest, ExpirationInProgressDoesNotFollowTheDeletionOfItsRule) {
  put_expiring_object("due");
  ASSERT_TRUE(run_task(update_rules(/*has_rule=*/true)));
  Node& other = get_gateway(/*is_owner=*/false);
  // etcd answers the worker's read of the rule at once, but the answer arrives late.
  bool is_answer_delayed = false;
  cluster.get_coordinator_store().get_read_delay = [&](const std::string& key) -> Duration {
    return key == make_bucket_key(kMainBucket) && !std::exchange(is_answer_delayed, true) ? 1s : 0s;
  };
  ASSERT_TRUE(simulator.run_until([&] { return is_answer_delayed; }, 10s));
  cluster.get_coordinator_store().get_read_delay = nullptr;
  simulator.run_for(10ms);
  ASSERT_TRUE(run_task(update_rules(/*has_rule=*/false, &other)));
  ASSERT_EQ(get_outcome("due"), Outcome::kSucceeded);
  simulator.run_for(10s);
  EXPECT_EQ(get_outcome("due"), Outcome::kSucceeded);
}

// With one gateway, no split separates the object from the deleted trips.
class SingleRangeBucketTest : public BucketChangeTest {
 protected:
  SingleRangeBucketTest() : BucketChangeTest(/*gateway_count=*/1) {}
};

TEST_F(SingleRangeBucketTest, ObjectsExpireAfterARefusedDeletionOfTheirBucket) {
  // A request to close the bucket would succeed for these deleted trips, before it finds the object.
  for (int index = 0; index < 4200; ++index) {
    const ObjectName name{kMainBucket, fmt::format("deleted-{}", index)};
    const Request append{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 1)};
    ASSERT_EQ(run_task(client.execute_request(name, append)).outcome, Outcome::kSucceeded);
    ASSERT_EQ(run_task(client.execute_request(name, {.kind = RequestKind::kDelete})).outcome, Outcome::kSucceeded);
  }
  put_expiring_object("due");
  ASSERT_TRUE(run_task(update_rules(/*has_rule=*/true)));
  ASSERT_TRUE(
      run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).has_error(ErrorCode::kBucketNotEmpty));
  simulator.run_for(10s);
  EXPECT_EQ(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).outcome, Outcome::kSucceeded);
}

TEST_F(BucketChangeTest, RebuildKeepsAnUnacknowledgedChangeThatAClientHasSeen) {
  ASSERT_TRUE(run_task(update_rules(/*has_rule=*/true)));
  for (int count = 0; count < 20; ++count) ASSERT_EQ(run_task(count_rules()), 1);  // Through each gateway.
  const std::string definition = read_value(make_bucket_key(kMainBucket));
  Node& interrupted = get_gateway(/*is_owner=*/false);
  start_task(scope, [&]() -> Task<> { co_await update_rules(/*has_rule=*/false, &interrupted); });
  ASSERT_TRUE(simulator.run_until([&] { return read_value(make_bucket_key(kMainBucket)) != definition; }, 1s));
  interrupted.process.crash_process();
  ASSERT_EQ(run_task(count_rules(&get_gateway(/*is_owner=*/true))), 0);
  interrupted.process.start_process();
  lose_coordinator();
  expect_rebuild();
  expect_complete_trip();
  EXPECT_EQ(run_task(count_rules()), 0);
}

using BucketCacheTest = ScenarioTest;

TEST_F(BucketCacheTest, ConcurrentListingsShareReadsAndDefinitions) {
  const size_t& read_count = cluster.get_coordinator_store().prefix_read_counts[kBucketKeyPrefix];
  const size_t initial_read_count = read_count;
  const auto count_definitions = [](GatewayThread thread) -> Task<Result<size_t>> {
    std::set<std::shared_ptr<const pb::Bucket>> definitions;
    TaskScope listings;
    for (int count = 0; count < 100; ++count)
      listings.spawn([&]() -> Task<> { definitions.insert((co_await thread.service.list_buckets()).value().at(0)); });
    co_await listings.join_tasks();
    definitions.insert((co_await thread.service.list_buckets()).value().at(0));
    co_return definitions.size();
  };
  EXPECT_EQ(run_task(cluster.call_gateway<size_t>(count_definitions)), 1);
  EXPECT_LT(read_count - initial_read_count, 10);
}

TEST_F(BucketCacheTest, RefreshDoesNotWaitForUnfinishedDeletions) {
  CoordinatorStore& store = cluster.get_coordinator_store();
  CoordinatorTransaction cleanups;
  for (uint64_t bucket_id = 1; bucket_id <= 5000; ++bucket_id) {
    cleanups.writes = {{fmt::format("{}{:016x}", kBucketCleanupKeyPrefix, bucket_id), make_index_key(bucket_id, "a")}};
    ASSERT_TRUE(store.commit_transaction(cleanups));
  }
  simulator.run_for(2500ms);
  ASSERT_FALSE(
      run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kPut, {&get_gateway(/*is_owner=*/false)}))
          .error);
  simulator.run_for(2500ms);
  ASSERT_FALSE(store.read_prefix(kBucketCleanupKeyPrefix).empty());
  for (GatewayNode* thread : get_gateway(/*is_owner=*/true).gateway_threads)
    EXPECT_NE(thread->get_object_service().find_cached_bucket(kTemporaryBucket), nullptr);
}

}  // namespace
}  // namespace zonestore::simulation
