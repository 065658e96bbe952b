#include <gtest/gtest.h>

#include <set>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr const char* kFullBucket = "full";

// The keys are long and the values short, so the records that delete them need more space than the reserve has.
class FullClusterTest : public testing::Test, public TestHarness {
 protected:
  FullClusterTest()
      : TestHarness(get_scenario_seed(), {.geometry{.zone_count = 96, .zone_capacity_bytes = 512 << 10}}) {
    run_task(create_bucket(kMainBucket));
    run_task(create_bucket(kFullBucket));
  }

  void TearDown() override {
    run_task(retry_until_success("free the deleted data", 60s, [&]() -> Task<Problem> {
      const Result<pb::ClusterStatus> status = co_await cluster.get_admin_client().get_status();
      if (!status) co_return status.error().message;
      if (status->live_bytes() < status->capacity_bytes() / 4) co_return std::nullopt;
      co_return fmt::format("live_bytes={}", status->live_bytes());
    }));
    const auto put_large_object = [&] { return put_object({kMainBucket, "key"}, 1 << 20); };
    EXPECT_EQ(run_task(retry_until_definite("write again", 10s, put_large_object)).outcome, Outcome::kSucceeded);
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  // Key order is unrelated to write order, so deletes empty no segment until the end.
  std::string make_key() { return fmt::format("{:x<1000}", cluster.get_client_process().generate_random()); }

  Task<Response> put_object(ObjectName name, size_t size) {
    return client.execute_request(std::move(name),
                                  {.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), size)});
  }

  static Task<> run_clients(int client_count, std::function<Task<>()> run_client) {
    TaskScope scope;
    for (int count = 0; count < client_count; ++count) scope.spawn(run_client());
    co_await scope.join_tasks();
  }
};

TEST_F(FullClusterTest, DeletesABucketOfAbandonedUploads) {
  run_task(run_clients(8, [&]() -> Task<> {
    while (true) {
      const ObjectName name{kFullBucket, fmt::format("{:01000}", client.allocate_id())};
      const Result<uint64_t> multipart_id = co_await client.create_multipart(name, {});
      if (has_error(multipart_id, ErrorCode::kNoSpace)) co_return;
      if (multipart_id) co_await client.upload_part(name, *multipart_id, 1, make_body(client.allocate_id(), 4000));
    }
  }));
  run_task(retry_until_definite("delete the bucket", 10s,
                                [&] { return client.execute_bucket_request(kFullBucket, RequestKind::kDelete); }));
}

TEST_F(FullClusterTest, DeletesEveryObjectInABurst) {
  std::set<std::string> keys;
  run_task(run_clients(8, [&]() -> Task<> {
    while (true) {
      const Response response = co_await put_object({kFullBucket, *keys.insert(make_key()).first}, 4000);
      if (response.has_error(ErrorCode::kNoSpace)) co_return;
    }
  }));
  run_task(run_clients(128, [&]() -> Task<> {
    while (!keys.empty()) {
      const ObjectName name{kFullBucket, keys.extract(keys.begin()).value()};
      co_await retry_until_definite("delete an object", 10s,
                                    [&] { return client.execute_request(name, {.kind = RequestKind::kDelete}); });
    }
  }));
}

}  // namespace
}  // namespace zonestore::simulation
