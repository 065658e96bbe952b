#include <gtest/gtest.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr const char* kDeletedBucket = "abandoned";

class BucketDeletionTest : public testing::Test, public TestHarness {
 protected:
  BucketDeletionTest()
      : TestHarness(get_scenario_seed(), {.geometry{.zone_count = 256, .zone_capacity_bytes = 256 << 10}}) {
    run_task(create_bucket(kMainBucket));
    run_task(create_bucket(kDeletedBucket));
  }

  // Long keys make the records that drop the uploads large.
  Task<> add_uploads_until_full() {
    while (true) {
      const ObjectName name{kDeletedBucket, fmt::format("{:01000}", client.allocate_id())};
      const Result<uint64_t> multipart_id = co_await client.create_multipart(name, {});
      if (has_error(multipart_id, ErrorCode::kNoSpace)) co_return;
      if (multipart_id) co_await client.upload_part(name, *multipart_id, 1, make_body(client.allocate_id(), 4000));
    }
  }

  Task<> fill_cluster() {
    TaskScope writers;
    for (int count = 0; count < 8; ++count) writers.spawn(add_uploads_until_full());
    co_await writers.join_tasks();
  }
};

TEST_F(BucketDeletionTest, FreesAClusterThatIsFullOfUploads) {
  run_task(fill_cluster());
  run_task(retry_until_definite("delete the bucket", 10s,
                                [&] { return client.execute_bucket_request(kDeletedBucket, RequestKind::kDelete); }));
  run_task(retry_until_success("free the parts", 60s, [&]() -> Task<Problem> {
    const Result<pb::ClusterStatus> status = co_await cluster.get_admin_client().get_status();
    if (!status) co_return status.error().message;
    if (status->live_bytes() < status->capacity_bytes() / 10) co_return std::nullopt;
    co_return fmt::format("live_bytes={}", status->live_bytes());
  }));
  const Response response = run_task(retry_until_definite("write to another bucket", 10s, [&] {
    return client.execute_request({kMainBucket, "key"},
                                  {.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 1 << 20)});
  }));
  EXPECT_EQ(response.outcome, Outcome::kSucceeded);
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
