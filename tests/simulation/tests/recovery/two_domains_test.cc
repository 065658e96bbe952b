#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// One of three failure domains is down, so no record commits.
class TwoDomainsTest : public ScenarioTest {
 protected:
  TwoDomainsTest() : ScenarioTest({.target_count = 3, .failure_domain_count = 3}) {
    append_chunks(1);
    put_object("other", 1000);
  }

  void SetUp() override { target.process.crash_process(); }
  virtual void end_fault() { target.process.start_process(); }

  void expect_reads_until_target_returns() {
    for (int count = 0; count < 60; ++count) {
      simulator.run_for(1s);
      const Response response = run_task(client.get_object(trip, {}, {}));
      ASSERT_EQ(response.observation.bytes.size(), trip_size) << response.error.value_or(Error()).message;
    }
    end_fault();
    simulator.run_for(5s);
    append_chunks(1);
  }

  Node& target = *cluster.get_nodes(Role::kTarget).front();
};

TEST_F(TwoDomainsTest, ReadsContinueAfterADelete) {
  simulator.run_for(3s);
  EXPECT_NE(delete_object("other").outcome, Outcome::kSucceeded);
  expect_reads_until_target_returns();
}

TEST_F(TwoDomainsTest, ReadsContinueAfterAWriteThatMetTheFailure) {
  const uint64_t id = client.allocate_id();
  const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 1000)};
  EXPECT_NE(run_task(client.execute_request({kMainBucket, "other"}, put)).outcome, Outcome::kSucceeded);
  expect_reads_until_target_returns();
}

TEST_F(TwoDomainsTest, RetryDoesNotQueueBehindAnUncommittedRecord) {
  EXPECT_FALSE(delete_object("other").is_definite());
  simulator.run_for(3s);
  const Response retry = run_task(client.execute_request({kMainBucket, "other"}, {.kind = RequestKind::kDelete}));
  EXPECT_THAT(retry.error.value_or(Error()).message, testing::HasSubstr("writes are refused"));
}

TEST_F(TwoDomainsTest, OwnerAnswersItsOwnClientsUncommittedMutations) {
  const CallOptions options{.gateway = &get_gateway(/*is_owner=*/true), .timeout = 60s};
  TaskScope scope;
  // The second one waits for the key's lock.
  for (int count = 0; count < 2; ++count) {
    start_task(scope, [&]() -> Task<> {
      const Response response =
          co_await client.execute_request({kMainBucket, "other"}, {.kind = RequestKind::kDelete}, options);
      EXPECT_FALSE(response.is_definite());
    });
  }
  simulator.run_for(10s);
  EXPECT_TRUE(scope.empty());
}

// The target keeps sending heartbeats, and reports its only drive as failed only after drive_timeout.
class HungDriveTest : public TwoDomainsTest {
 protected:
  void SetUp() override { target.drives.front().get_faults().is_paused = true; }
  void end_fault() override { target.drives.front().get_faults().is_paused = false; }
};

TEST_F(HungDriveTest, ReadsContinueAfterADelete) {
  EXPECT_NE(delete_object("other").outcome, Outcome::kSucceeded);
  expect_reads_until_target_returns();
}

}  // namespace
}  // namespace zonestore::simulation
