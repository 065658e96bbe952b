#include "cluster/node_id.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::Contains;

// Some links fail while every process runs.
class PartialPartitionTest : public ScenarioTest {
 protected:
  explicit PartialPartitionTest(size_t gateway_count = 3)
      : ScenarioTest({.controller_count = 3, .gateway_count = gateway_count}) {
    append_chunks(3);
    simulator.run_for(5s);
    const std::string name = fetch_status().controller_name();
    for (Node* node : cluster.get_nodes(Role::kController)) {
      if (node->process.get_name() == name) controller = node;
    }
  }

  pb::ClusterStatus fetch_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  std::vector<std::string> list_problem_codes() {
    std::vector<std::string> codes;
    const pb::ClusterStatus status = fetch_status();
    for (const pb::ClusterStatus::Problem& problem : status.problems()) codes.push_back(problem.code());
    return codes;
  }

  void partition_node(const Node& node, std::span<Node* const> peers) {
    for (const Node* peer : peers) {
      cluster.get_network().set_link_state(node.process, peer->process, LinkState::kDropping);
      cluster.get_network().set_link_state(peer->process, node.process, LinkState::kDropping);
    }
  }

  // Each write may wait for `timeout`.
  void expect_writes(Node& gateway, Duration timeout, uint64_t body_size = 100) {
    for (int count = 0; count < 30; ++count) {
      const Duration start_time = simulator.get_time();
      run_task(retry_until_definite("write an object", timeout, [&] {
        const uint64_t id = client.allocate_id();
        const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, body_size)};
        return client.execute_request({kMainBucket, fmt::format("object-{}", id)}, request, {.gateway = &gateway});
      }));
      ASSERT_LT((simulator.get_time() - start_time) / 1ms, timeout / 1ms);
      simulator.run_for(1s);
    }
  }

  Node* controller = nullptr;
};

TEST_F(PartialPartitionTest, ControllerWithoutLinksToSomeTargetsResignsAndDeclaresNoneDown) {
  simulator.on_probe = [](Process&, std::string_view name) { EXPECT_NE(name, "controller.heartbeat_timeout"); };
  partition_node(*controller, std::span(cluster.get_nodes(Role::kTarget)).first(4));
  expect_writes(get_gateway(/*is_owner=*/true), 1s);
  EXPECT_NE(fetch_status().controller_name(), controller->process.get_name());
  EXPECT_EQ(fetch_status().health(), "ok");
}

TEST_F(PartialPartitionTest, LastControllerDeclaresNoTargetDownThatGatewaysReach) {
  for (Node* node : cluster.get_nodes(Role::kController)) {
    if (node != controller) node->process.crash_process();
  }
  partition_node(*controller, std::span(cluster.get_nodes(Role::kTarget)).first(4));
  simulator.run_for(10s);
  const std::vector<std::string> codes = list_problem_codes();
  EXPECT_THAT(codes, testing::Not(Contains("target_down")));
  EXPECT_THAT(codes, Contains("controller_unreachable"));
}

// On TCP, a connection through a link that drops packets fails after 3 s, with the error code of a refused one.
TEST_F(PartialPartitionTest, FailedConnectionDeclaresNoTargetDownThatGatewaysReach) {
  const Node& target = *cluster.get_nodes(Role::kTarget).front();
  partition_node(target, cluster.get_nodes(Role::kController));
  simulator.run_for(3s);
  for (const Node* node : cluster.get_nodes(Role::kController))
    cluster.get_network().set_link_state(node->process, target.process, LinkState::kRefusing);
  simulator.run_for(5s);
  EXPECT_THAT(list_problem_codes(), testing::ElementsAre("controller_unreachable"));
  cluster.get_nodes(Role::kTarget).front()->process.crash_process();
  simulator.run_for(2s);
  EXPECT_THAT(list_problem_codes(), Contains("target_down"));
}

TEST_F(PartialPartitionTest, ControllerWithoutLinksToGatewaysResigns) {
  Node& survivor = get_gateway(/*is_owner=*/false);
  partition_node(*controller, cluster.get_nodes(Role::kGateway));
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_writes(survivor, 10s);
}

TEST_F(PartialPartitionTest, GatewaysWithoutLinksToTargetsCannotOutvoteTheConnectedOne) {
  Node* connected = &get_gateway(/*is_owner=*/false);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    if (gateway == connected) continue;
    partition_node(*gateway, cluster.get_nodes(Role::kTarget));
    partition_node(*gateway, std::span(&connected, 1));
  }
  TaskScope readers;
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    start_task(readers, [this, gateway]() -> Task<> {
      for (int count = 0; count < 20; ++count) {
        co_await client.get_object(trip, {}, {.gateway = gateway, .timeout = 1s});
        co_await cluster.get_client_process().sleep_for(200ms);
      }
    });
  }
  expect_writes(*connected, 10s);
  EXPECT_THAT(list_problem_codes(), testing::Not(Contains("target_unreachable")));
  run_task([&]() -> Task<> { co_await readers.join_tasks(); }());
}

class GatewaysWithoutEtcdTest : public PartialPartitionTest {
 protected:
  GatewaysWithoutEtcdTest() : PartialPartitionTest(5) {}

  // Returns the only gateway besides the owner that still reaches etcd.
  Node& disconnect_idle_gateways() {
    Node& owner = get_gateway(/*is_owner=*/true);
    // Among idle gateways, the controller chooses the one with the highest id last.
    Node& connected = *std::ranges::max(cluster.get_nodes(Role::kGateway), {}, [&](const Node* gateway) {
      return gateway == &owner ? 0 : compute_node_id(gateway->process.get_name());
    });
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
      if (gateway != &owner && gateway != &connected)
        cluster.get_coordinator_store().disconnected_processes.insert(gateway->process.get_name());
    }
    return connected;
  }
};

TEST_F(GatewaysWithoutEtcdTest, FailoverAvoidsThem) {
  Node& connected = disconnect_idle_gateways();
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_writes(connected, 10s);
  EXPECT_THAT(list_problem_codes(), Contains("etcd_unreachable"));
}

TEST_F(GatewaysWithoutEtcdTest, OwnerAmongThemLosesItsRangeWhenItStalls) {
  Node& connected = disconnect_idle_gateways();
  cluster.get_coordinator_store().disconnected_processes.insert(get_gateway(/*is_owner=*/true).process.get_name());
  simulator.run_for(5s);
  expect_writes(connected, 5s, /*body_size=*/8 * kChunkSize);
  EXPECT_EQ(&get_gateway(/*is_owner=*/true), &connected);
}

class TwoGatewayPartitionTest : public PartialPartitionTest, public testing::WithParamInterface<bool> {
 protected:
  TwoGatewayPartitionTest() : PartialPartitionTest(2) {}
};

TEST_P(TwoGatewayPartitionTest, GatewayWithoutEtcdDoesNotOutvoteTheOther) {
  Node& faulty = get_gateway(/*is_owner=*/GetParam());
  Node& healthy = get_gateway(/*is_owner=*/!GetParam());
  cluster.get_coordinator_store().disconnected_processes.insert(faulty.process.get_name());
  partition_node(faulty, std::array{&healthy});
  // Each gateway suspects the other once it has forwarded a request.
  for (Node* gateway : {&faulty, &healthy, &faulty}) {
    std::ignore =
        run_task(client.execute_request({kMainBucket, "absent"}, {.kind = RequestKind::kRead}, {.gateway = gateway}));
  }
  expect_writes(healthy, 10s, /*body_size=*/8 * kChunkSize);
}

INSTANTIATE_TEST_SUITE_P(IsOwner, TwoGatewayPartitionTest, testing::Bool());

}  // namespace
}  // namespace zonestore::simulation
