#include <gtest/gtest.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr double kMaxEmptyFill = 0.02;

// Trips with long keys and tiny bodies, whose tombstones take almost as much of the index as the trips did.
class DeletedTripsTest : public testing::Test, public TestHarness {
 protected:
  explicit DeletedTripsTest(uint32_t zone_count = 24, const ControllerConfig& controller = {})
      : TestHarness(get_scenario_seed(/*default_seed=*/3),
                    {.gateway_count = 1,
                     .target_count = 3,
                     .failure_domain_count = 3,
                     .geometry{.zone_count = zone_count, .zone_capacity_bytes = 256 << 10},
                     .controller = controller},
                    get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
  }

  void TearDown() override { EXPECT_EQ(simulator.get_violation().value_or(""), ""); }

  static Task<> run_clients(std::function<Task<>()> run_client) {
    TaskScope scope;
    for (int count = 0; count < 8; ++count) scope.spawn(run_client());
    co_await scope.join_tasks();
  }

  // Like devices that start new trips, the clients repeat no key.
  void fill_cluster(size_t max_trip_count = SIZE_MAX) {
    Duration success_time = simulator.get_time();
    run_task(run_clients([&]() -> Task<> {
      while (names.size() < max_trip_count) {
        names.push_back({kMainBucket, fmt::format("{:x<1000}", simulator.get_random().draw_bits())});
        const Request append{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 10)};
        const Response response = co_await client.execute_request(names.back(), append);
        if (response.has_error(ErrorCode::kNoSpace)) co_return;
        if (!response.error) success_time = simulator.get_time();
        if (simulator.get_time() < success_time + 15s) continue;
        ADD_FAILURE() << "neither a success nor kNoSpace for 15 s: " << response.error.value_or(Error()).message;
        co_return;
      }
    }));
  }

  void delete_trips() {
    run_task(run_clients([&]() -> Task<> {
      while (!names.empty()) {
        const ObjectName name = std::move(names.back());
        names.pop_back();
        co_await retry_until_definite("delete a trip", 10s,
                                      [&] { return client.execute_request(name, {.kind = RequestKind::kDelete}); });
      }
    }));
  }

  void recreate_bucket() {
    ASSERT_EQ(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).outcome, Outcome::kSucceeded);
    Process& owner = get_gateway(/*is_owner=*/true).process;
    owner.crash_process();
    owner.start_process();
    simulator.run_for(40s);
    run_task(create_bucket(kMainBucket));
  }

  Response start_append_only_trip(const ObjectName& name) {
    const Request append{
        .kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 10), .forbids_recreation = true};
    return run_task(client.execute_request(name, append));
  }

  double get_fill() { return run_task(cluster.get_admin_client().get_status()).value().fill(); }

  std::vector<ObjectName> names;
};

TEST_F(DeletedTripsTest, AppendsSucceedOrGet507) {
  for (int round = 0; round < 6 && !HasFailure(); ++round) {
    for (int count = 0; count < 2 && !HasFailure(); ++count) {
      fill_cluster();
      simulator.run_for(500ms);
    }
    delete_trips();
  }
}

TEST_F(DeletedTripsTest, DeleteBucketFreesTombstones) {
  fill_cluster();
  delete_trips();
  simulator.run_for(40s);
  ASSERT_GT(get_fill(), kMaxEmptyFill);
  ASSERT_EQ(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).outcome, Outcome::kSucceeded);
  Process& owner = get_gateway(/*is_owner=*/true).process;
  owner.crash_process();
  owner.start_process();
  simulator.run_for(40s);
  EXPECT_LE(get_fill(), kMaxEmptyFill);
}

TEST_F(DeletedTripsTest, TombstonesGuardARecreatedBucketAfterMerges) {
  fill_cluster(/*max_trip_count=*/20);
  const std::vector<ObjectName> deleted_names = names;
  delete_trips();
  recreate_bucket();
  fill_cluster(/*max_trip_count=*/500);
  for (const ObjectName& name : deleted_names)
    EXPECT_TRUE(start_append_only_trip(name).has_error(ErrorCode::kPermissionDenied));
  EXPECT_EQ(start_append_only_trip({kMainBucket, "new"}).outcome, Outcome::kSucceeded);
}

TEST_F(DeletedTripsTest, FreedTombstonesStopAppendOnlyCredentialsInARecreatedBucket) {
  fill_cluster();
  const ObjectName deleted_name = names.front();
  delete_trips();
  simulator.run_for(40s);
  recreate_bucket();
  EXPECT_TRUE(start_append_only_trip(deleted_name).has_error(ErrorCode::kNoSpace));
  const Response response = start_append_only_trip({kMainBucket, "new"});
  EXPECT_KNOWN_ISSUE("bugs/recreated-bucket-forgets-trips.md", EXPECT_EQ(response.error.value_or(Error()).message, ""),
                     "DeleteBucket has freed the keys");
}

class SplitDeletedTripsTest : public DeletedTripsTest {
 protected:
  SplitDeletedTripsTest()
      : DeletedTripsTest(/*zone_count=*/200, {.balancer{.split_index_bytes = 600 << 10,
                                                        .merge_index_bytes = 0,
                                                        .required_segments_per_range = 32,
                                                        .min_segments_per_range = 32,
                                                        .active_segments_per_range = 0}}) {}

  void put_object_in_last_range() {
    fill_cluster(/*max_trip_count=*/3000);
    delete_trips();
    const uint64_t id = client.allocate_id();
    const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
    ASSERT_EQ(run_task(client.execute_request({kMainBucket, "~last"}, put)).outcome, Outcome::kSucceeded);
    simulator.run_for(40s);
    ASSERT_GE(cluster.read_roots().size(), 3);
  }
};

TEST_F(SplitDeletedTripsTest, InterruptedDeleteBucketFreesTheTombstonesOfEveryRange) {
  fill_cluster(/*max_trip_count=*/3000);
  delete_trips();
  simulator.run_for(40s);
  ASSERT_GE(run_task(cluster.get_admin_client().get_status()).value().ranges_size(), 3);
  const double initial_fill = get_fill();
  simulator.on_probe = [](Process& process, std::string_view name) {
    if (name == "bucket.removed") process.crash_process();
  };
  EXPECT_FALSE(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).is_definite());
  cluster.get_nodes(Role::kGateway).front()->process.start_process();
  simulator.run_for(60s);
  EXPECT_LE(get_fill(), initial_fill / 10);
}

TEST_F(SplitDeletedTripsTest, RefusedDeleteBucketLeavesNoRangeClosed) {
  put_object_in_last_range();
  ASSERT_TRUE(
      run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).has_error(ErrorCode::kBucketNotEmpty));
  cluster.get_coordinator_store().has_quorum = false;
  EXPECT_EQ(run_task(client.get_object({kMainBucket, "!first"})).outcome, Outcome::kNotFound);
}

TEST_F(SplitDeletedTripsTest, OutageOfEtcdDuringDeleteBucketLeavesANonEmptyBucketOpen) {
  put_object_in_last_range();
  bool& has_quorum = cluster.get_coordinator_store().has_quorum;
  simulator.on_probe = [&](Process&, std::string_view name) { has_quorum &= name != "bucket.closed"; };
  run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete));
  has_quorum = false;
  EXPECT_EQ(run_task(client.get_object({kMainBucket, "!first"})).outcome, Outcome::kNotFound);
}

TEST_F(SplitDeletedTripsTest, DeleteBucketDuringASplitFreesTheTombstones) {
  bool is_splitting = false;
  simulator.on_probe = [&](Process&, std::string_view name) { is_splitting |= name == "controller.ranges_closed"; };
  Process& controller = cluster.get_nodes(Role::kController).front()->process;
  fill_cluster(/*max_trip_count=*/1);
  controller.crash_process();
  fill_cluster(/*max_trip_count=*/3000);
  delete_trips();
  controller.start_process();
  ASSERT_TRUE(simulator.run_until([&] { return is_splitting; }, 60s));
  simulator.on_probe = nullptr;
  ASSERT_EQ(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).outcome, Outcome::kSucceeded);
  simulator.run_for(60s);
  EXPECT_LE(get_fill(), kMaxEmptyFill / 5);
}

TEST_F(DeletedTripsTest, TombstonesOfALiveBucketKeepTheirSpace) {
  fill_cluster();
  delete_trips();
  simulator.run_for(40s);
  const double fill = get_fill();
  EXPECT_LT(fill, 0.3);  // The records of the trips are freed.
  EXPECT_KNOWN_ISSUE("bugs/tombstones-keep-cluster-full.md", EXPECT_LE(fill, kMaxEmptyFill), "kMaxEmptyFill");
}

}  // namespace
}  // namespace zonestore::simulation
