#include "range/object_queries.h"
#include "simulation/tests/scenario_fixture.h"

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

  // Starts the expiration once everything is due, and returns the time between the first two executions of the probe.
  Duration measure_probe_interval(std::string_view probe_name) {
    simulator.run_for(kDayLength);
    EXPECT_TRUE(run_task(client.enable_expiry(kMainBucket)));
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
  for (size_t index = 0; index <= 2 * kMaxSkippedKeyCount; ++index) {
    const ObjectName name{kMainBucket, fmt::format("deleted-{}", index)};
    const Request append{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 1)};
    ASSERT_EQ(run_task(client.execute_request(name, append)).outcome, Outcome::kSucceeded);
    ASSERT_EQ(run_task(client.execute_request(name, {.kind = RequestKind::kDelete})).outcome, Outcome::kSucceeded);
  }
  for (const char* key : {"a", "z"}) {
    const uint64_t id = client.allocate_id();
    Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 1)};
    request.tags = {.id = id, .matches_expiry_rule = true};
    ASSERT_EQ(run_task(client.execute_request({kMainBucket, key}, request)).outcome, Outcome::kSucceeded);
  }
  EXPECT_GE(measure_probe_interval("lifecycle.object_expired"), 20ms);
}

TEST_F(BoundedScanTest, ExpirationYieldsAmongThePartsOfOneUpload) {
  const uint64_t upload_id = create_upload("key");
  for (uint32_t number = 1; number <= 1000; ++number)
    ASSERT_TRUE(run_task(client.upload_part({kMainBucket, "key"}, upload_id, number, make_body(number, 1))));
  create_upload("key");
  ASSERT_EQ(run_task(client.list_multipart_uploads(kMainBucket))->entries.size(), 2);
  EXPECT_GE(measure_probe_interval("lifecycle.upload_aborted"), 20ms);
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

}  // namespace
}  // namespace zonestore::simulation
