#include "protocol/range_methods.h"
#include "range/object_queries.h"
#include "simulation/tests/rebuild_fixture.h"
#include "simulation/workload/kept_workload.h"

namespace zonestore::simulation {
namespace {

using testing::ElementsAreArray;
using testing::IsEmpty;

class KeptObjectTest : public RebuildTest {
 protected:
  // The budget is about 1.3 MB of objects.
  explicit KeptObjectTest(ClusterConfig config = {}) : RebuildTest(enlarge_drives(std::move(config))) {}

  static ClusterConfig enlarge_drives(ClusterConfig config) {
    config.geometry = {.zone_count = 128, .zone_capacity_bytes = 512 << 10};
    return config;
  }

  // A HEAD reveals the writer, by which the model identifies a restored version.
  void create_trip(const std::string& key, uint64_t size) {
    const uint64_t id = client.allocate_id();
    const Request append{.kind = RequestKind::kAppend, .writer_id = id, .body = make_body(id, size)};
    ASSERT_EQ(run_task(client.execute_request({kMainBucket, key}, append)).outcome, Outcome::kSucceeded);
    run_task(client.execute_request({kMainBucket, key}, {}));
  }

  void delete_key(const std::string& key) {
    ASSERT_EQ(run_task(client.execute_request({kMainBucket, key}, {.kind = RequestKind::kDelete})).outcome,
              Outcome::kSucceeded);
  }

  KeptWorkload::KeptObjects list_kept_objects() { return run_task(kept.list_objects()).value(); }

  std::vector<std::string> list_kept_keys() {
    std::vector<std::string> keys;
    for (const pb::KeptObjectSummary& object : list_kept_objects()) keys.push_back(object.key());
    return keys;
  }

  Outcome restore_object(const pb::KeptObjectSummary& object) {
    return run_task(kept.restore_object(object, /*replaces_object=*/false)).outcome;
  }

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  // Returns the size of a trip that takes `fraction` of the budget.
  uint64_t compute_trip_size(double fraction) {
    simulator.run_for(3s);
    return static_cast<uint64_t>(fraction * static_cast<double>(get_status().capacity_bytes()) / 100 / kReplicaCount);
  }

  KeptWorkload kept{*this, kMainBucket};
};

class CollectedKeptObjectTest : public KeptObjectTest {
 protected:
  CollectedKeptObjectTest() : KeptObjectTest({.gateway{.maintenance{.gc_free_fraction = 1.2}}}) {}
};

TEST_F(CollectedKeptObjectTest, TripIsRestoredAfterGcAFailoverAndARebuild) {
  trip_size = kChunkSize;
  create_trip(trip.key, trip_size);
  for (int count = 0; count < 8; ++count) {
    append_chunks(1);
    put_object("garbage", 2 * kChunkSize);
  }
  delete_key(trip.key);
  delete_key("garbage");
  run_until_probe("gc.survivors_copied", [](Process&) {});
  simulator.run_for(10s);
  Node& owner = get_gateway(/*is_owner=*/true);
  owner.process.crash_process();
  owner.process.start_process();
  simulator.run_for(5s);
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(5s);
  ASSERT_EQ(restore_object(list_kept_objects().at(0)), Outcome::kSucceeded);
  append_chunks(1);
  expect_complete_trip();
}

TEST_F(KeptObjectTest, RequestsForAnEarlierDeletionDoNotAffectALaterOne) {
  create_trip(trip.key, 8);
  delete_key(trip.key);
  const pb::KeptObjectSummary first = list_kept_objects().at(0);
  EXPECT_EQ(restore_object(first), Outcome::kSucceeded);
  EXPECT_EQ(restore_object(first), Outcome::kSucceeded);
  EXPECT_TRUE(run_task(kept.purge_objects({first})));
  EXPECT_EQ(run_task(client.get_object(trip)).observation.bytes.size(), 8);
  delete_key(trip.key);
  EXPECT_EQ(restore_object(first), Outcome::kNotFound);
  EXPECT_TRUE(run_task(kept.purge_objects({first})));
  EXPECT_EQ(list_kept_objects().size(), 1);
}

TEST_F(KeptObjectTest, StagedAppendToAKeptTripDoesNotExtendItsSuccessor) {
  create_trip(trip.key, 8);
  const Request append{.kind = RequestKind::kAppend,
                       .body = make_body(client.allocate_id(), kMaxRequestPayloadSize + 1),
                       .append_offset = 8};
  Response response;
  TaskScope scope;
  start_task(scope,
             [&]() -> Task<> { response = co_await client.execute_request(trip, append, {.transfer_delay = 2s}); });
  simulator.run_for(3s);
  put_object(trip.key, 8);
  run_task(scope.join_tasks());
  EXPECT_EQ(response.outcome, Outcome::kNoEffect);
  EXPECT_EQ(run_task(client.get_object(trip)).observation.bytes.size(), 8);
}

class ShortDayKeptObjectTest : public KeptObjectTest {
 protected:
  static constexpr Duration kDayLength = 100s;

  ShortDayKeptObjectTest() : KeptObjectTest({.gateway{.maintenance{.lifecycle{.day_length = kDayLength}}}}) {}
};

TEST_F(ShortDayKeptObjectTest, OpenTripIsKeptAtAnyAgeAndAClosedOneForADay) {
  for (const char* key : {"closed", "open"}) create_trip(key, 8);
  const Request close{.kind = RequestKind::kAppend, .append_offset = 8, .is_final = true};
  ASSERT_EQ(run_task(client.execute_request({kMainBucket, "closed"}, close)).outcome, Outcome::kSucceeded);
  simulator.run_for(kDayLength + 5s);
  for (const char* key : {"closed", "open"}) delete_key(key);
  simulator.run_for(kDayLength - 5s);
  EXPECT_THAT(list_kept_keys(), ElementsAreArray({"open"}));
  simulator.run_for(10s);
  EXPECT_THAT(list_kept_keys(), IsEmpty());
}

TEST_F(KeptObjectTest, DeletedBucketLeaksNoZone) {
  create_trip(trip.key, 10 * kChunkSize);
  delete_key(trip.key);
  simulator.run_for(60s);
  ASSERT_TRUE(durability.find_leaked_zone());
  ASSERT_EQ(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).outcome, Outcome::kSucceeded);
  simulator.run_for(60s);
  EXPECT_EQ(durability.find_leaked_zone(), std::nullopt);
}

class SingleRangeKeptObjectTest : public KeptObjectTest {
 protected:
  SingleRangeKeptObjectTest() : KeptObjectTest({.gateway_count = 1}) {}
};

TEST_F(SingleRangeKeptObjectTest, ListingsContinueAmongTheVersionsOfOneKey) {
  run_task(kept.set_keep_duration(kPermanentKeepDuration));
  for (size_t count = 0; count < kMaxSkippedKeyCount + 11; ++count) put_object("file", 0);
  delete_key("file");
  ASSERT_TRUE(run_task(client.create_multipart({kMainBucket, "file"}, {})));
  int continuation_count = 0;
  const auto count_continuation = [&]() -> Task<Result<void>> {
    ++continuation_count;
    co_return {};
  };
  const Result<ListPage> uploads = run_task(cluster.call_gateway<ListPage>([&](GatewayThread thread) {
    return thread.service.list_multipart_uploads({.bucket = kMainBucket, .report_progress = count_continuation});
  }));
  EXPECT_EQ(uploads.value().entries.size(), 1);
  EXPECT_EQ(continuation_count, 1);

  KeptWorkload::KeptObjects objects = list_kept_objects();
  ASSERT_EQ(objects.size(), kMaxSkippedKeyCount + 11);
  objects.pop_back();
  ASSERT_TRUE(run_task(kept.purge_objects(objects)));
  EXPECT_TRUE(
      run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).has_error(ErrorCode::kBucketNotEmpty));
}

class KeptTripEvictionTest : public KeptObjectTest {
 protected:
  explicit KeptTripEvictionTest(ClusterConfig config = {.gateway_count = 1}) : KeptObjectTest(std::move(config)) {}

  // A scan of the range's kept objects then takes many steps.
  void keep_many_objects() {
    run_task(kept.set_keep_duration(kPermanentKeepDuration));
    for (int count = 0; count < 16'000; ++count) put_object("file", 0);
    run_task(kept.set_keep_duration(0s));
  }

  void keep_trip(const std::string& key, uint64_t size) {
    create_trip(key, size);
    delete_key(key);
  }
};

TEST_F(KeptTripEvictionTest, OutageOfTargetsEvictsNothing) {
  keep_trip(trip.key, compute_trip_size(0.9));
  for (Node* target : cluster.get_nodes(Role::kTarget)) target->process.crash_process();
  simulator.run_for(5s);
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    target->process.start_process();
    simulator.run_for(3s);
  }
  EXPECT_THAT(list_kept_keys(), ElementsAreArray({trip.key}));
}

TEST_F(KeptTripEvictionTest, RestartedGatewayEvictsWhileATargetIsDown) {
  const uint64_t size = compute_trip_size(0.45);
  const uint64_t oversized_size = compute_trip_size(1.2);
  simulator.run_for(5s);
  cluster.get_nodes(Role::kTarget).back()->process.crash_process();
  simulator.run_for(3s);
  Process& gateway = cluster.get_nodes(Role::kGateway).front()->process;
  gateway.crash_process();
  gateway.start_process();
  simulator.run_for(3s);
  for (const char* key : {"first", "second", "third"}) keep_trip(key, size);
  keep_trip("oversized", oversized_size);
  simulator.run_for(3s);
  EXPECT_THAT(list_kept_keys(), ElementsAreArray({"second", "third"}));
}

TEST_F(KeptTripEvictionTest, PurgeAndRestoreReduceTheReportedBytesAtOnce) {
  keep_many_objects();
  for (const bool restores : {false, true}) {
    keep_trip(trip.key, compute_trip_size(0.6));
    simulator.run_for(5s);
    EXPECT_GT(get_status().kept_trip_bytes(), 0);
    const KeptWorkload::KeptObjects objects = list_kept_objects();
    const pb::KeptObjectSummary object = *std::ranges::find(objects, trip.key, &pb::KeptObjectSummary::key);
    EXPECT_TRUE(restores ? restore_object(object) == Outcome::kSucceeded
                         : run_task(kept.purge_objects({object})).has_value());
    simulator.run_for(1s);
    EXPECT_EQ(get_status().kept_trip_bytes(), 0);
  }
}

// One paused target stalls the log, and the range stays with its owner.
class ThreeTargetKeptTripTest : public KeptTripEvictionTest {
 protected:
  ThreeTargetKeptTripTest()
      : KeptTripEvictionTest({.gateway_count = 1, .target_count = 3, .failure_domain_count = 3}) {}
};

TEST_F(ThreeTargetKeptTripTest, FailedEvictionIsRepeated) {
  keep_many_objects();
  const uint64_t size = compute_trip_size(0.6);
  keep_trip("first", size);
  create_trip("second", size);
  simulator.run_for(10s);
  keep_trip("small", 8);  // If that starts a scan, the next one falls within the stall.
  simulator.run_for(300ms);
  delete_key("second");
  Process& target = cluster.get_nodes(Role::kTarget).front()->process;
  target.pause_process();
  // A log without work is not stalled, and would accept the eviction.
  TaskScope scope;
  start_task(scope, [&]() -> Task<> {
    co_await client.execute_request({kMainBucket, "file"}, {.kind = RequestKind::kDelete});
  });
  simulator.run_for(8s);
  target.resume_process();
  run_task(scope.join_tasks());
  simulator.run_for(5s);
  const std::vector<std::string> keys = list_kept_keys();
  EXPECT_EQ(std::ranges::count(keys, "first"), 0);
  EXPECT_EQ(std::ranges::count(keys, "second"), 1);
}

class SplitKeptObjectTest : public KeptObjectTest {
 protected:
  SplitKeptObjectTest()
      : KeptObjectTest({.controller{
            .balancer{.split_index_bytes = 4 << 10, .merge_index_bytes = 0, .min_segments_per_range = 16}}}) {}

  // Returns keys in all ranges.
  std::vector<std::string> create_trips_in_several_ranges(uint64_t size) {
    std::vector<std::string> keys;
    for (int index = 0; index < 40; ++index) {
      keys.push_back(fmt::format("{:02}{:x<400}", index, ""));
      create_trip(keys.back(), size);
    }
    EXPECT_TRUE(simulator.run_until([&] { return cluster.read_roots().size() >= 4; }, 300s));
    return keys;
  }
};

TEST_F(SplitKeptObjectTest, OldestTripsOfTheWholeClusterAreEvicted) {
  constexpr uint64_t kSize = 100'000;
  const std::vector<std::string> keys = create_trips_in_several_ranges(kSize);
  for (const std::string& key : keys) {
    delete_key(key);
    simulator.run_for(2s);
  }
  const uint64_t capacity_bytes = run_task(cluster.get_admin_client().get_status())->capacity_bytes();
  const auto kept_count = static_cast<ptrdiff_t>(capacity_bytes / 100 / (kReplicaCount * (kSize + 1000)));
  EXPECT_THAT(list_kept_keys(), ElementsAreArray(keys.end() - kept_count, keys.end()));
}

TEST_F(SplitKeptObjectTest, SettingAppliesToEveryRangeAfterSplitsAndARebuild) {
  run_task(kept.set_keep_duration(kPermanentKeepDuration));
  const std::vector<std::string> keys = create_trips_in_several_ranges(/*size=*/100'000);
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(5s);
  for (const std::string& key : keys) delete_key(key);
  simulator.run_for(10s);
  EXPECT_EQ(list_kept_keys(), keys);
}

// Deletes trips as fast as it writes them, like the load generator.
class ChurnKeptObjectTest : public KeptObjectTest {
 protected:
  void replace_trips() {
    for (int count = 0; count < 200; ++count) {
      create_trip(trip.key, kChunkSize);
      delete_key(trip.key);
      simulator.run_for(10ms);
    }
    simulator.run_for(1s);
  }

  void fill_cluster() {
    for (int index = 0; get_status().fill() < 0.81; ++index) {
      ASSERT_NO_FATAL_FAILURE(put_object(std::to_string(index), 5 * kMaxRecordPayloadSize));
      simulator.run_for(300ms);
    }
  }
};

TEST_F(ChurnKeptObjectTest, RefusedDeletionsEvictNothing) {
  create_trip("deleted", 8);
  create_trip(trip.key, compute_trip_size(0.5));
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  delete_key("deleted");
  pb::WriteConditions conditions;
  conditions.set_if_generation(0);
  for (int count = 0; count < 30; ++count) {
    const Result<void> result = run_task(cluster.call_gateway<void>(
        [&](GatewayThread thread) { return thread.service.delete_object(trip, conditions); }));
    ASSERT_TRUE(has_error(result, ErrorCode::kPreconditionFailed));
  }
  simulator.run_for(2s);
  EXPECT_THAT(list_kept_keys(), ElementsAreArray({"deleted"}));
}

TEST_F(ChurnKeptObjectTest, FastTurnoverKeepsNothingOnlyAtAHighFill) {
  replace_trips();
  EXPECT_FALSE(list_kept_keys().empty());
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  EXPECT_FALSE(list_kept_keys().empty());
  replace_trips();
  EXPECT_THAT(list_kept_keys(), IsEmpty());
  simulator.run_for(30s);
  create_trip(trip.key, kChunkSize);
  delete_key(trip.key);
  EXPECT_EQ(list_kept_keys().size(), 1);
}

}  // namespace
}  // namespace zonestore::simulation
