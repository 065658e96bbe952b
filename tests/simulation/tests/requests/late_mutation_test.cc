#include "gateway/mutation_fence.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// A DELETE is delayed on its way through `forwarder`, while its client continues through `owner`.
class LateMutationTest : public ScenarioTest {
 protected:
  explicit LateMutationTest(const ClusterConfig& config = {}) : ScenarioTest(config) {
    append_chunks(1);
    simulator.run_for(2s);
    owner = &get_gateway(/*is_owner=*/true);
    forwarder = &get_gateway(/*is_owner=*/false);
    expect_complete_trip({.gateway = owner});  // Both then have the bucket in their caches.
    expect_complete_trip({.gateway = forwarder});
  }

  // The default timeout models a proxy that keeps the connection open after its client has given up.
  void start_delete(Duration timeout = 15s) {
    start_task(scope, [this, timeout]() -> Task<> {
      response = co_await client.execute_request(trip, {.kind = RequestKind::kDelete}, {forwarder, timeout});
    });
  }

  void append_through(Node* gateway) { ASSERT_EQ(append_chunk({.gateway = gateway}).outcome, Outcome::kSucceeded); }

  void crash_controllers() {
    for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
    cluster.get_coordinator_store().has_quorum = false;
  }

  void set_forwarding_link(LinkState state) {
    cluster.get_network().set_link_state(forwarder->process, owner->process, state);
  }

  void delay_delete_by_pause(Duration duration) {
    forwarder->process.pause_process();
    start_delete();
    simulator.run_for(duration);
    append_through(owner);
    forwarder->process.restart_clock();
    forwarder->process.resume_process();
  }

  void suspend_owner(Duration duration) {
    owner->process.stop_clock();
    owner->process.pause_process();
    simulator.run_for(duration);
    owner->process.restart_clock();
    owner->process.resume_process();
  }

  void set_all_links(const Node* gateway, LinkState state) {
    for (Node& node : cluster.get_nodes()) {
      if (&node != gateway) cluster.get_network().set_link_state(gateway->process, node.process, state);
    }
  }

  void hold_put_in_isolation(Node* gateway) {
    append_through(gateway);
    crash_controllers();
    set_all_links(gateway, LinkState::kBuffering);
    start_task(scope, [this, gateway]() -> Task<> {
      const uint64_t id = client.allocate_id();
      const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 1)};
      response = co_await client.execute_request(trip, put, {gateway});
    });
    simulator.run_for(1s);
  }

  void expect_no_effect() {
    simulator.run_for(2s);
    EXPECT_TRUE(scope.empty());
    EXPECT_FALSE(response.is_definite());
    append_through(forwarder);
    expect_complete_trip();
  }

  Node* owner = nullptr;
  Node* forwarder = nullptr;
  Response response;
  TaskScope scope;
};

TEST_F(LateMutationTest, PausedGatewayNoticesItsStallWithoutController) {
  crash_controllers();
  delay_delete_by_pause(1s);
  expect_no_effect();
}

TEST_F(LateMutationTest, SuspendedGatewayNoticesThatItsClockStopped) {
  append_through(forwarder);
  crash_controllers();
  forwarder->process.stop_clock();
  delay_delete_by_pause(1s);
  expect_no_effect();
}

TEST_F(LateMutationTest, OwnerRejectsTheRevokedIncarnationOfSuspendedGateway) {
  forwarder->process.crash_process();  // It then has no reading of the owner's clock.
  forwarder->process.start_process();
  simulator.run_for(1s);
  forwarder->process.stop_clock();
  delay_delete_by_pause(3s);
  expect_no_effect();
}

TEST_F(LateMutationTest, IsolatedGatewayDoesNotConfirmItsForwardedMutation) {
  append_through(forwarder);
  crash_controllers();
  set_forwarding_link(LinkState::kBuffering);
  start_delete();
  simulator.run_for(1s);
  append_through(owner);
  set_forwarding_link(LinkState::kConnected);
  expect_no_effect();
}

TEST_F(LateMutationTest, GatewayNoticesItsIsolationWhileItForwardsAPut) {
  hold_put_in_isolation(forwarder);
  append_through(owner);
  set_all_links(forwarder, LinkState::kConnected);
  expect_no_effect();
}

TEST_F(LateMutationTest, WriteThatAnIsolatedOwnerHasLoggedDoesNotUndoALaterOne) {
  constexpr uint64_t kLaterSize = 7;
  hold_put_in_isolation(owner);
  set_all_links(owner, LinkState::kConnected);
  const uint64_t id = client.allocate_id();
  const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kLaterSize)};
  run_task(retry_until_definite("replace the trip", 10s, [&] { return client.execute_request(trip, put, {owner}); }));
  simulator.run_for(2s);
  EXPECT_TRUE(scope.empty());
  trip_size = kLaterSize;
  expect_complete_trip();
}

// At this version a query of the time precedes each write.
class FirstVersionLateMutationTest : public LateMutationTest {
 protected:
  FirstVersionLateMutationTest() : LateMutationTest({.cluster_version = kMinClusterVersion}) {}
};

TEST_F(FirstVersionLateMutationTest, OwnerNoticesItsIsolationWhileAWriteAwaitsTheTime) {
  hold_put_in_isolation(owner);
  set_all_links(owner, LinkState::kConnected);
  expect_no_effect();
}

TEST_F(LateMutationTest, DelayedMutationIsRefusedAfterItsClientTimedOut) {
  append_through(forwarder);
  set_forwarding_link(LinkState::kBuffering);
  start_delete(400ms);
  simulator.run_for(450ms);
  append_through(owner);
  set_forwarding_link(LinkState::kConnected);
  expect_no_effect();
}

TEST_F(LateMutationTest, DelayedMutationExecutesWhileItsClientWaits) {
  append_through(forwarder);
  set_forwarding_link(LinkState::kBuffering);
  start_delete();
  simulator.run_for(450ms);
  set_forwarding_link(LinkState::kConnected);
  simulator.run_for(100ms);
  EXPECT_EQ(response.outcome, Outcome::kSucceeded);
}

TEST_F(LateMutationTest, SuspendedOwnerRefusesADelayedMutation) {
  append_through(forwarder);
  crash_controllers();
  set_forwarding_link(LinkState::kBuffering);
  start_delete(400ms);
  suspend_owner(2s);
  append_through(owner);
  set_forwarding_link(LinkState::kConnected);
  expect_no_effect();
}

TEST_F(LateMutationTest, OwnerRefusesAMutationThatIsDelayedAsLongAsItsEarlierSuspension) {
  append_through(forwarder);
  crash_controllers();
  suspend_owner(2s);
  set_forwarding_link(LinkState::kBuffering);
  start_delete(400ms);
  simulator.run_for(1900ms);
  append_through(owner);
  set_forwarding_link(LinkState::kConnected);
  expect_no_effect();
}

TEST_F(LateMutationTest, ShortStallRefusesNothing) {
  delay_delete_by_pause(500ms);
  simulator.run_for(100ms);
  EXPECT_EQ(response.outcome, Outcome::kSucceeded);
}

TEST_F(LateMutationTest, CheckerRejectsEffectAfterMuchLaterMutation) {
  const std::string key = make_history_key(trip);
  history.complete_operation(history.begin_operation(key, {.kind = RequestKind::kDelete}), Outcome::kUnknown);
  simulator.run_for(kMaxMutationDelay + 1ms);
  append_chunks(1);
  history.record_read(key, history.take_timestamp(), Outcome::kNotFound);
  expected_violation = testing::HasSubstr("not linearizable");
}

}  // namespace
}  // namespace zonestore::simulation
