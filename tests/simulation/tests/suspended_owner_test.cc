#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kDayLength = 60s;
constexpr Duration kSuspension = 30s;
// The date from another gateway is in whole seconds, and early by the age of its heartbeats.
constexpr Duration kMinExpiryAge = kDayLength - 2s;

// The owner's host is suspended, which stops both of its clocks, while no controller can move its range.
class SuspendedOwnerTest : public ScenarioTest {
 protected:
  explicit SuspendedOwnerTest(bool gateways_share_host = false)
      : ScenarioTest({.gateways_share_host = gateways_share_host,
                      .gateway{.maintenance{.lifecycle{.interval = 1s, .day_length = kDayLength}}}}) {
    min_expiry_age = kMinExpiryAge - kSuspension;
    EXPECT_TRUE(run_task(client.enable_expiry(kMainBucket)));
    append_chunks(1);
    simulator.run_for(2s);
  }

  // Returns the outcome of a GET just before the object is due.
  Outcome put_after_suspension_and_get(bool is_sent_to_owner, bool suspends_both_gateways = false) {
    std::vector<Process*> suspended{&get_gateway(/*is_owner=*/true).process};
    if (suspends_both_gateways) suspended.push_back(&get_gateway(/*is_owner=*/false).process);
    Node& receiver = get_gateway(is_sent_to_owner);
    for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
    simulator.run_for(1s);
    for (Process* process : suspended) {
      process->stop_clock();
      process->pause_process();
    }
    simulator.run_for(kSuspension);
    for (Process* process : suspended) {
      process->set_wall_clock_offset(-kSuspension);
      process->restart_clock();
      process->resume_process();
    }

    const uint64_t id = client.allocate_id();
    Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
    request.tags = {.id = id, .matches_expiry_rule = true};
    run_task(retry_until_definite("put an object", 10s,
                                  [&] { return client.execute_request(trip, request, {.gateway = &receiver}); }));
    for (Process* process : suspended) process->set_wall_clock_offset(0s);
    for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.start_process();
    simulator.run_for(kMinExpiryAge);
    const Outcome outcome = run_task(client.get_object(trip)).outcome;
    simulator.run_for(10s);
    EXPECT_EQ(run_task(client.get_object(trip)).outcome, Outcome::kNotFound);
    return outcome;
  }
};

TEST_F(SuspendedOwnerTest, ForwardedWriteDoesNotExpireEarly) {
  EXPECT_EQ(put_after_suspension_and_get(/*is_sent_to_owner=*/false), Outcome::kSucceeded);
}

TEST_F(SuspendedOwnerTest, DirectWriteDoesNotExpireEarly) {
  EXPECT_EQ(put_after_suspension_and_get(/*is_sent_to_owner=*/true), Outcome::kSucceeded);
}

// The gateways have different addresses.
class SharedHostTest : public SuspendedOwnerTest {
 protected:
  SharedHostTest() : SuspendedOwnerTest(/*gateways_share_host=*/true) {}
};

TEST_F(SharedHostTest, ForwardedWriteDoesNotExpireEarly) {
  EXPECT_EQ(put_after_suspension_and_get(/*is_sent_to_owner=*/false, /*suspends_both_gateways=*/true),
            Outcome::kSucceeded);
}

TEST_F(SharedHostTest, SenderThatCannotConfirmTheTimeBecomesUnready) {
  Node& forwarder = get_gateway(/*is_owner=*/false);
  ASSERT_EQ(append_chunk({.gateway = &forwarder}).outcome, Outcome::kSucceeded);
  for (const Node* target : cluster.get_nodes(Role::kTarget))
    cluster.get_network().set_link_state(forwarder.process, target->process, LinkState::kDropping);
  EXPECT_EQ(append_chunk({.gateway = &forwarder}).outcome, Outcome::kNoEffect);
  EXPECT_EQ(forwarder.gateway_threads.front()->get_object_service().get_unready_reason(), kIsolatedGatewayReason);
}

using ForwardedWriteTest = ScenarioTest;

TEST_F(ForwardedWriteTest, NeedsNoLinkFromTheSenderToTargets) {
  append_chunks(1);
  Node& forwarder = get_gateway(/*is_owner=*/false);
  ASSERT_EQ(append_chunk({.gateway = &forwarder}).outcome, Outcome::kSucceeded);
  for (const Node* target : cluster.get_nodes(Role::kTarget))
    cluster.get_network().set_link_state(forwarder.process, target->process, LinkState::kDropping);
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(append_chunk({.gateway = &forwarder}).outcome, Outcome::kSucceeded);
    simulator.run_for(1s);
  }
}

}  // namespace
}  // namespace zonestore::simulation
