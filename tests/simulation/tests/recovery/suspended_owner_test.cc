#include "protocol/controller_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kDayLength = 60s;
constexpr Duration kSuspension = 30s;
// The date from another gateway is in whole seconds, and early by the age of its heartbeats.
constexpr Duration kMinExpiryAge = kDayLength - 2s;

// The owner's host is suspended, which stops both of its clocks, while no controller can move its range.
class SuspensionTest : public ScenarioTest {
 protected:
  SuspensionTest(uint32_t cluster_version, bool gateways_share_host)
      : ScenarioTest({.cluster_version = cluster_version,
                      .gateways_share_host = gateways_share_host,
                      .gateway{.maintenance{.lifecycle{.interval = 1s, .day_length = kDayLength}}}}) {
    min_expiry_age = kMinExpiryAge - kSuspension;
    EXPECT_TRUE(run_task(client.enable_expiry(kMainBucket)));
    append_chunks(1);
    simulator.run_for(2s);
    owner = &get_gateway(/*is_owner=*/true);
    forwarder = &get_gateway(/*is_owner=*/false);
  }

  void suspend_gateways(const std::vector<Node*>& gateways) {
    for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
    simulator.run_for(1s);
    for (Node* gateway : gateways) {
      gateway->process.stop_clock();
      gateway->process.pause_process();
    }
    simulator.run_for(kSuspension);
    for (Node* gateway : gateways) {
      gateway->process.set_wall_clock_offset(-kSuspension);
      gateway->process.restart_clock();
      gateway->process.resume_process();
    }
  }

  void end_faults() {
    for (Node* gateway : {owner, forwarder}) gateway->process.set_wall_clock_offset(0s);
    for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.start_process();
  }

  Request make_expiring_request(RequestKind kind) {
    const uint64_t id = client.allocate_id();
    return {.kind = kind, .writer_id = id, .body = make_body(id, 100), .tags = {.id = id, .matches_expiry_rule = true}};
  }

  void send_request(const Request& request, Node* receiver) {
    const Response response = run_task(retry_until_definite(
        "write an object", 10s, [&] { return client.execute_request(object, request, {.gateway = receiver}); }));
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
  }

  void expect_timely_expiry() {
    simulator.run_for(kMinExpiryAge);
    EXPECT_EQ(run_task(client.get_object(object)).outcome, Outcome::kSucceeded);
    simulator.run_for(10s);
    EXPECT_EQ(run_task(client.get_object(object)).outcome, Outcome::kNotFound);
  }

  void put_and_expect_timely_expiry(Node* receiver) {
    send_request(make_expiring_request(RequestKind::kPut), receiver);
    end_faults();
    expect_timely_expiry();
  }

  const ObjectName object{kMainBucket, "object"};
  Node* owner = nullptr;
  Node* forwarder = nullptr;
};

class SuspendedOwnerTest : public SuspensionTest, public testing::WithParamInterface<uint32_t> {
 protected:
  explicit SuspendedOwnerTest(bool gateways_share_host = false) : SuspensionTest(GetParam(), gateways_share_host) {}
};

INSTANTIATE_TEST_SUITE_P(ClusterVersions, SuspendedOwnerTest, testing::Values(kMinClusterVersion, kMaxClusterVersion));

TEST_P(SuspendedOwnerTest, ForwardedWriteDoesNotExpireEarly) {
  suspend_gateways({owner});
  put_and_expect_timely_expiry(forwarder);
}

TEST_P(SuspendedOwnerTest, DirectWriteDoesNotExpireEarly) {
  suspend_gateways({owner});
  put_and_expect_timely_expiry(owner);
}

TEST_P(SuspendedOwnerTest, OverwriteDoesNotExpireEarly) {
  send_request(make_expiring_request(RequestKind::kPut), owner);
  suspend_gateways({owner});
  put_and_expect_timely_expiry(owner);
}

// The gateways have different addresses.
class SharedHostTest : public SuspendedOwnerTest {
 protected:
  SharedHostTest() : SuspendedOwnerTest(/*gateways_share_host=*/true) {}
};

INSTANTIATE_TEST_SUITE_P(ClusterVersions, SharedHostTest, testing::Values(kMinClusterVersion, kMaxClusterVersion));

TEST_P(SharedHostTest, ForwardedWriteDoesNotExpireEarly) {
  suspend_gateways({owner, forwarder});
  put_and_expect_timely_expiry(forwarder);
}

class ClockQueryTest : public SuspensionTest {
 protected:
  ClockQueryTest() : SuspensionTest(kMinClusterVersion, /*gateways_share_host=*/true) {}
};

TEST_F(ClockQueryTest, SenderThatCannotConfirmTheTimeBecomesUnready) {
  ASSERT_EQ(append_chunk({.gateway = forwarder}).outcome, Outcome::kSucceeded);
  for (const Node* target : cluster.get_nodes(Role::kTarget))
    cluster.get_network().set_link_state(forwarder->process, target->process, LinkState::kDropping);
  EXPECT_EQ(append_chunk({.gateway = forwarder}).outcome, Outcome::kNoEffect);
  EXPECT_EQ(forwarder->gateway_threads.front()->get_object_service().get_unready_reason(), kIsolatedGatewayReason);
}

class DateCorrectionTest : public SuspensionTest {
 protected:
  DateCorrectionTest() : SuspensionTest(kMaxClusterVersion, /*gateways_share_host=*/true) {}
};

TEST_F(DateCorrectionTest, WriteWithRunningClocksQueriesNoTarget) {
  int query_count = 0;
  cluster.get_network().on_idempotent_request = [&](uint16_t method_id, Simulator::Action) {
    query_count += method_id == kProbeNode.id ? 1 : 0;
  };
  append_chunks(20);
  cluster.get_network().on_idempotent_request = nullptr;
  EXPECT_EQ(query_count, 0);
}

TEST_F(DateCorrectionTest, RetryCorrectsTheDateIfTheSenderHasFailed) {
  suspend_gateways({owner, forwarder});
  simulator.run_for(1s);
  const Request request = make_expiring_request(RequestKind::kAppend);
  TaskScope scope;
  start_task(scope, [&]() -> Task<> { co_await client.execute_request(object, request, {.gateway = forwarder}); });
  run_until_probe("gateway.date_queried_after_write", [](Process& process) { process.pause_process(); });
  forwarder->process.crash_process();
  forwarder->process.start_process();
  end_faults();
  send_request(request, owner);
  expect_timely_expiry();
}

// The retry of a completion is acknowledged by a read of the object, which corrects no date.
TEST_F(DateCorrectionTest, CompletionOfAnUploadIsNeverStoredWithAnEarlyDate) {
  const Request request = make_expiring_request(RequestKind::kPut);
  const uint64_t multipart_id = run_task(client.create_multipart(object, request)).value();
  ASSERT_TRUE(run_task(client.upload_part(object, multipart_id, /*part_number=*/1, make_body(request.writer_id, 100))));
  suspend_gateways({owner, forwarder});
  simulator.run_for(1s);
  simulator.on_probe = [](Process& process, std::string_view name) {
    if (name == "gateway.date_queried_after_write") process.pause_process();
  };
  run_task(client.complete_multipart(object, multipart_id, request));
  simulator.on_probe = nullptr;
  for (Node* gateway : {owner, forwarder}) {
    gateway->process.crash_process();
    gateway->process.start_process();
  }
  end_faults();
  simulator.run_for(kDayLength - kSuspension + 15s);
  EXPECT_EQ(run_task(client.get_object(object)).outcome, Outcome::kSucceeded);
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
