#include "range/object_queries.h"
#include "simulation/tests/scenario_fixture.h"
#include "simulation/workload/service_calls.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kDayLength = 100s;

// Work takes no virtual time, so a scan that does not yield expires the first and the last key at the same instant.
class BoundedScanTest : public ScenarioTest {
 protected:
  BoundedScanTest() : ScenarioTest({.gateway_count = 1, .gateway{.maintenance{.lifecycle{.day_length = kDayLength}}}}) {
    min_expiry_age = 0s;
  }

  uint64_t create_upload(std::string key) {
    return run_task(client.create_multipart({kMainBucket, std::move(key)}, {})).value();
  }

  void delete_many_trips() {
    for (size_t index = 0; index <= 2 * kMaxSkippedKeyCount; ++index) {
      const ObjectName name{kMainBucket, fmt::format("deleted-{}", index)};
      const Request append{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 1)};
      ASSERT_EQ(run_task(client.execute_request(name, append)).outcome, Outcome::kSucceeded);
      ASSERT_EQ(run_task(client.execute_request(name, {.kind = RequestKind::kDelete})).outcome, Outcome::kSucceeded);
    }
  }

  void put_first_and_last_object() {
    for (const char* key : {"a", "z"}) {
      const uint64_t id = client.allocate_id();
      Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 1)};
      request.tags = {.id = id, .matches_expiry_rule = true};
      ASSERT_EQ(run_task(client.execute_request({kMainBucket, key}, request)).outcome, Outcome::kSucceeded);
    }
  }

  // Starts the expiration once everything is due, and returns the time between the first two executions of the probe.
  Duration measure_probe_interval(std::string_view probe_name, Task<Result<void>> start_expiration) {
    simulator.run_for(kDayLength);
    EXPECT_TRUE(run_task(std::move(start_expiration)));
    std::vector<TimePoint> times;
    simulator.on_probe = [&](Process& process, std::string_view name) {
      if (name == probe_name) times.push_back(process.get_time());
    };
    const bool has_expired = simulator.run_until([&] { return times.size() >= 2; }, 30s);
    simulator.on_probe = nullptr;
    return has_expired ? times[1] - times[0] : Duration();
  }
};

TEST_F(BoundedScanTest, ExpirationYieldsAmongDeletedTrips) {
  delete_many_trips();
  put_first_and_last_object();
  EXPECT_GE(measure_probe_interval("lifecycle.object_expired", client.enable_expiry(kMainBucket)), 20ms);
}

TEST_F(BoundedScanTest, ExpirationYieldsAmongRulesWithoutObjects) {
  put_first_and_last_object();
  const auto add_rules = [](pb::BucketSettings& settings) {
    std::vector<std::string> prefixes = {"a", "z"};
    for (int index = 0; index < 998; ++index) prefixes.push_back(fmt::format("empty-{}/", index));
    for (const std::string& prefix : prefixes)
      (*settings.add_lifecycle_rules() = make_expiry_rule()).set_prefix(prefix);
  };
  const auto update_bucket = [&](GatewayThread thread) {
    return thread.service.update_bucket(kMainBucket, add_rules, nullptr);
  };
  EXPECT_GE(measure_probe_interval("lifecycle.object_expired", cluster.call_gateway<void>(update_bucket)), 70ms);
}

TEST_F(BoundedScanTest, ExpirationYieldsAmongThePartsOfOneUpload) {
  const uint64_t upload_id = create_upload("key");
  for (uint32_t number = 1; number <= 1000; ++number)
    ASSERT_TRUE(run_task(client.upload_part({kMainBucket, "key"}, upload_id, number, make_body(number, 1))));
  create_upload("key");
  ASSERT_EQ(run_task(client.list_multipart_uploads(kMainBucket))->entries.size(), 2);
  EXPECT_GE(measure_probe_interval("lifecycle.upload_aborted", client.enable_expiry(kMainBucket)), 20ms);
}

TEST_F(BoundedScanTest, ListingsOfManyPartsArePacedAndTheirExcessIsRefused) {
  const uint64_t small_upload_id = create_upload("small");
  const uint64_t upload_id = create_upload("key");
  for (uint32_t number = 1; number <= 2000; ++number)
    ASSERT_TRUE(run_task(client.upload_part({kMainBucket, "key"}, upload_id, number, make_body(number, 1))));
  const auto list_parts = [&](GatewayThread thread) -> Task<Result<void>> {
    ZS_CO_TRY(co_await thread.service.list_parts({kMainBucket, "key"}, upload_id));
    co_return {};
  };
  std::vector<Task<Result<void>>> listings;
  while (listings.size() < 100) listings.push_back(cluster.call_gateway<void>(list_parts));
  const auto list_small_upload = [&](GatewayThread thread) -> Task<Result<void>> {
    ZS_CO_TRY(co_await thread.service.list_parts({kMainBucket, "small"}, small_upload_id));
    co_return {};
  };
  listings.push_back(cluster.call_gateway<void>(list_small_upload));
  std::vector<Result<void>> results = run_task(when_all(std::move(listings)));
  EXPECT_TRUE(results.back()) << "the listing of a small upload was refused";
  results.pop_back();
  const auto is_refused = [](const Result<void>& result) { return has_error(result, ErrorCode::kOverloaded); };
  EXPECT_GT(std::ranges::count_if(results, is_refused), 0);
  EXPECT_GT(std::ranges::count_if(results, &Result<void>::has_value), 10);
}

TEST_F(BoundedScanTest, BurstOfListingsYields) {
  std::vector<TimePoint> times;
  simulator.on_probe = [&](Process& process, std::string_view name) {
    if (name == "query.listing_started") times.push_back(process.get_time());
  };
  std::vector<Task<Result<ListPage>>> listings;
  put_first_and_last_object();
  while (listings.size() < 100) listings.push_back(client.list_objects({.bucket = kMainBucket}));
  run_task(when_all(std::move(listings)));
  simulator.on_probe = nullptr;
  ASSERT_EQ(times.size(), 100);
  // That is one iteration of a simulated event loop.
  for (size_t index = 1; index < times.size(); ++index) ASSERT_GE(times[index] - times[index - 1], 20us);
}

TEST_F(BoundedScanTest, ListingContinuesAfterManyAbortedUploads) {
  create_upload("a");
  for (size_t index = 0; index <= 2 * kMaxSkippedKeyCount; ++index) {
    const std::string key = fmt::format("aborted-{}", index);
    ASSERT_TRUE(run_task(client.abort_multipart({kMainBucket, key}, create_upload(key))));
  }
  create_upload("z");
  create_upload("z");
  EXPECT_EQ(run_task(client.list_multipart_uploads(kMainBucket))->entries.size(), 3);
}

TEST_F(BoundedScanTest, ListingReportsProgressAmongDeletedTrips) {
  delete_many_trips();
  put_first_and_last_object();
  int report_count = 0;
  Result<void> report_result;
  const auto report_progress = [&]() -> Task<Result<void>> {
    ++report_count;
    co_return report_result;
  };
  const ListQuery query{.bucket = kMainBucket, .report_progress = report_progress};
  EXPECT_EQ(run_task(client.list_objects(query))->entries.size(), 2);
  EXPECT_EQ(report_count, 2);
  report_result = make_error(ErrorCode::kConnectionLost, "the client has closed the connection");
  EXPECT_FALSE(run_task(client.list_objects(query)));
  EXPECT_EQ(report_count, 3);
}

struct LargeDeletionTest : ScenarioTest {
  static constexpr uint64_t kChunksPerTrip = 10;

  LargeDeletionTest()
      : ScenarioTest({.gateway_count = 1, .gateway{.range{.dropped_chunks_per_yield = 2 * kChunksPerTrip}}}) {}
};

TEST_F(LargeDeletionTest, LogYieldsBetweenTheDeletionsOfOneRound) {
  std::map<TimePoint, int> deletion_counts;
  std::vector<Task<Result<void>>> deletions;
  while (deletions.size() < 30) {
    const ObjectName name{kMainBucket, fmt::format("trip-{}", deletions.size())};
    for (uint64_t offset = 0; offset < kChunksPerTrip; ++offset) {
      const Request append{
          .kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 1), .append_offset = offset};
      ASSERT_EQ(run_task(client.execute_request(name, append)).outcome, Outcome::kSucceeded);
    }
    deletions.push_back(cluster.call_gateway<void>([&, name](GatewayThread thread) -> Task<Result<void>> {
      pb::WriteConditions conditions;
      conditions.set_if_size(kChunksPerTrip);  // Otherwise the trip is kept, and no chunk is dropped.
      ZS_CO_TRY(co_await thread.service.delete_object(name, conditions));
      ++deletion_counts[thread.runtime.get_time()];
      co_return {};
    }));
  }
  for (const Result<void>& result : run_task(when_all(std::move(deletions)))) ASSERT_TRUE(result);
  EXPECT_THAT(deletion_counts, testing::Each(testing::Pair(testing::_, testing::Le(2))));
  EXPECT_LT(deletion_counts.rbegin()->first - deletion_counts.begin()->first, 100ms);
}

}  // namespace
}  // namespace zonestore::simulation
