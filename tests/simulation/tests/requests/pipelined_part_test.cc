#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr uint32_t kPartCount = 32;

class PipelinedPartTest : public ScenarioTest {
 protected:
  Task<Result<WriteResponse>> upload_part(uint32_t part_number, Buffer part) {
    return client.upload_part(name, multipart_id, part_number, std::move(part));
  }

  // Starts the parts from number 2 on.
  void start_other_parts(TaskScope& scope, uint64_t size, Duration interval) {
    for (uint32_t part_number = 2; part_number <= kPartCount; ++part_number) {
      start_task(scope, [this, part_number, size, interval]() -> Task<> {
        co_await cluster.get_client_process().sleep_for(part_number * interval);
        success_count += co_await upload_part(part_number, make_body(client.allocate_id(), size)) ? 1 : 0;
      });
    }
  }

  const ObjectName name{kMainBucket, "object"};
  Request request{.kind = RequestKind::kPut, .writer_id = client.allocate_id()};
  const uint64_t multipart_id = run_task(client.create_multipart(name, request)).value();
  uint32_t success_count = 0;
};

TEST_F(PipelinedPartTest, ConcurrentPartsShareRounds) {
  simulator.run_for(1s);
  ASSERT_TRUE(run_task(upload_part(1, make_body(client.allocate_id(), 1000))));
  Duration start_time = simulator.get_time();
  ASSERT_TRUE(run_task(upload_part(1, make_body(client.allocate_id(), 1000))));
  const Duration part_duration = simulator.get_time() - start_time;
  start_time = simulator.get_time();
  TaskScope scope;
  start_other_parts(scope, 1000, /*interval=*/0s);
  ASSERT_TRUE(simulator.run_until([&] { return success_count == kPartCount - 1; }, 10s));
  EXPECT_LT(simulator.get_time() - start_time, kPartCount / 4 * part_duration);
}

TEST_F(PipelinedPartTest, CompletionDropsPartsThatAreStillCommitting) {
  request.body.append(make_body(client.allocate_id(), 1000));
  ASSERT_TRUE(run_task(upload_part(1, request.body.flatten())));
  TaskScope scope;
  start_other_parts(scope, kChunkSize, /*interval=*/200us);
  ASSERT_TRUE(simulator.run_until([&] { return success_count > 0; }, 10s));
  ASSERT_EQ(run_task(client.complete_multipart(name, multipart_id, request)).outcome, Outcome::kSucceeded);
  simulator.run_for(10s);
  EXPECT_LT(run_task(cluster.get_admin_client().get_status()).value().user_bytes(), kChunkSize);
}

}  // namespace
}  // namespace zonestore::simulation
