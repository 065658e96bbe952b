
#include "cluster/node_id.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using Nodes = std::vector<Node*>;

// Each failure domain has two targets. The parameter says whether the faulty
// gateway owns the trip.
class GatewayReadinessTest : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kThreadCount = 2;

  explicit GatewayReadinessTest(size_t gateway_count = 3, size_t failure_domain_count = 3,
                                const BalancerConfig& balancer = {})
      : ScenarioTest({.controller_count = 3,
                      .gateway_count = gateway_count,
                      .gateway_thread_count = kThreadCount,
                      .target_count = 2 * failure_domain_count,
                      .failure_domain_count = failure_domain_count,
                      .controller{.balancer = balancer}}) {
    append_chunks(3);
    simulator.run_for(5s);
    faulty = &get_gateway(/*is_owner=*/GetParam());
    for (Node* gateway : gateways) {
      start_task(readers, [this, gateway]() -> Task<> {
        while (!is_load_stopped) {
          // Like a load balancer, the client sends nothing to an unready gateway.
          if (count_unready_threads(*gateway) == 0)
            co_await client.get_object(trip, {}, {.gateway = gateway, .timeout = 2s});
          co_await cluster.get_client_process().sleep_for(200ms);
        }
      });
    }
  }

  void TearDown() override {
    is_load_stopped = true;
    EXPECT_TRUE(simulator.run_until([&] { return readers.empty(); }, 30s));
    ScenarioTest::TearDown();
  }

  static size_t count_unready_threads(const Node& gateway) {
    if (!gateway.process.is_running()) return 0;
    return std::ranges::count_if(gateway.gateway_threads, [](GatewayNode* thread) {
      return thread->get_object_service().get_unready_reason().has_value();
    });
  }

  // `faulty` may be null.
  bool is_connected_gateway_unready() const {
    return std::ranges::any_of(gateways,
                               [&](Node* node) { return node != faulty && count_unready_threads(*node) > 0; });
  }

  void set_link_states(const Nodes& nodes, const Nodes& peers, LinkState state) {
    for (const Node* peer : peers) {
      if (std::ranges::count(nodes, peer) > 0) continue;
      for (const Node* node : nodes) {
        cluster.get_network().set_link_state(node->process, peer->process, state);
        cluster.get_network().set_link_state(peer->process, node->process, state);
      }
    }
  }

  void disconnect_from_etcd(const Nodes& nodes) {
    for (const Node* node : nodes)
      cluster.get_coordinator_store().disconnected_processes.insert(node->process.get_name());
  }

  void isolate_nodes(const Nodes& nodes) {
    for (const Nodes& peers : {gateways, targets, controllers}) set_link_states(nodes, peers, LinkState::kDropping);
    disconnect_from_etcd(nodes);
  }

  Nodes list_targets(size_t failure_domain) const {
    Nodes nodes = targets;
    std::erase_if(nodes, [&](const Node* node) { return node->failure_domain != failure_domain; });
    return nodes;
  }

  static void crash_nodes(const Nodes& nodes) {
    for (Node* node : nodes) node->process.crash_process();
  }

  void wait_for_unready_threads(size_t expected_count, Duration timeout) {
    const auto has_expected_count = [&] { return count_unready_threads(*faulty) == expected_count; };
    ASSERT_TRUE(simulator.run_until([&] { return has_expected_count() || is_connected_gateway_unready(); }, timeout));
    EXPECT_FALSE(simulator.run_until([&] { return !has_expected_count() || is_connected_gateway_unready(); }, 20s));
    EXPECT_FALSE(is_connected_gateway_unready());
  }

  void expect_unready_until_reconnected() {
    wait_for_unready_threads(kThreadCount, 6s);
    for (Node& node : cluster.get_nodes()) {
      for (const Nodes& peers : {gateways, targets, controllers})
        set_link_states({&node}, peers, LinkState::kConnected);
    }
    cluster.get_coordinator_store().disconnected_processes.clear();
    wait_for_unready_threads(0, 4s);
  }

  void expect_all_ready() {
    faulty = nullptr;
    EXPECT_FALSE(simulator.run_until([&] { return is_connected_gateway_unready(); }, 20s));
  }

  const Nodes gateways = cluster.get_nodes(Role::kGateway);
  const Nodes targets = cluster.get_nodes(Role::kTarget);
  const Nodes controllers = cluster.get_nodes(Role::kController);
  Node* faulty = nullptr;
  bool is_load_stopped = false;
  TaskScope readers;
};

TEST_P(GatewayReadinessTest, UnreadyWithoutAnyLink) {
  isolate_nodes({faulty});
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, UnreadyWithoutAnyLinkWhileControllersAreDown) {
  crash_nodes(controllers);
  isolate_nodes({faulty});
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, UnreadyWithOnlyItsFailureDomainAndTheActiveController) {
  const std::string name = run_task(cluster.get_admin_client().get_status()).value().controller_name();
  Nodes nodes = list_targets(faulty->failure_domain);
  nodes.push_back(faulty);
  nodes.push_back(*std::ranges::find(controllers, name, [](const Node* node) { return node->process.get_name(); }));
  isolate_nodes(nodes);
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, UnreadyWithoutTargets) {
  set_link_states({faulty}, targets, LinkState::kDropping);
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, UnreadyWithoutOtherGateways) {
  set_link_states({faulty}, gateways, LinkState::kDropping);
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, UnreadyWithoutTheOwnerWhileControllersAreDown) {
  Node& owner = get_gateway(/*is_owner=*/true);
  faulty = &get_gateway(/*is_owner=*/false);
  crash_nodes(controllers);
  set_link_states({faulty}, GetParam() ? Nodes{&owner} : gateways, LinkState::kDropping);
  simulator.run_for(4s);
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, UnreadyWithoutLinksToControllers) {
  set_link_states({faulty}, controllers, LinkState::kDropping);
  expect_unready_until_reconnected();
}

TEST_P(GatewayReadinessTest, ReadyIfNoGatewayReachesControllers) {
  set_link_states(gateways, controllers, LinkState::kDropping);
  expect_all_ready();
}

TEST_P(GatewayReadinessTest, ReadyWithoutControllersEtcdOneGatewayAndOneDomain) {
  crash_nodes(controllers);
  disconnect_from_etcd(gateways);
  crash_nodes(list_targets(faulty->failure_domain));
  cluster.cut_power(*faulty);
  expect_all_ready();
}

TEST_P(GatewayReadinessTest, ReadyWithOneOfThreeDomains) {
  if (GetParam()) crash_nodes(controllers);
  for (Node* target : targets) {
    if (target->failure_domain != 0) target->process.pause_process();
  }
  expect_all_ready();
}

TEST_P(GatewayReadinessTest, ReadyIfNoGatewayReachesTargets) {
  set_link_states(gateways, targets, LinkState::kDropping);
  expect_all_ready();
}

TEST_P(GatewayReadinessTest, ReadyDuringAndAfterPauseOfOneGateway) {
  Process& process = faulty->process;
  process.pause_process();
  expect_all_ready();
  process.resume_process();
  expect_all_ready();
}

TEST_P(GatewayReadinessTest, LastGatewayIsReady) {
  set_link_states({faulty}, gateways, LinkState::kDropping);
  wait_for_unready_threads(kThreadCount, 6s);
  for (Node* gateway : gateways) {
    if (gateway != faulty) gateway->process.crash_process();
  }
  wait_for_unready_threads(0, 4s);
}

// Every gateway owns a range, and all controllers are down.
class ManyOwnerReadinessTest : public GatewayReadinessTest {
 protected:
  ManyOwnerReadinessTest()
      : GatewayReadinessTest(3, 3, {.split_index_bytes = 1, .merge_index_bytes = 0, .required_segments_per_range = 1}) {
    for (int index = 0; index < 8; ++index) put_object(std::to_string(index), 1);
    simulator.run_for(120s);
    const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
    std::set<std::string> owners;
    for (const pb::ClusterStatus::Range& range : status.ranges()) owners.insert(range.owner());
    EXPECT_EQ(owners.size(), gateways.size());
    crash_nodes(controllers);
  }
};

TEST_P(ManyOwnerReadinessTest, UnreadyWithoutOtherGateways) {
  set_link_states({faulty}, gateways, LinkState::kDropping);
  simulator.run_for(4s);
  expect_unready_until_reconnected();
}

TEST_P(ManyOwnerReadinessTest, ReadyIfNoGatewayReachesAnother) {
  for (Node* gateway : gateways) set_link_states({gateway}, gateways, LinkState::kDropping);
  simulator.run_for(10s);
  expect_all_ready();
}

class TwoGatewayReadinessTest : public GatewayReadinessTest {
 protected:
  TwoGatewayReadinessTest() : GatewayReadinessTest(2) {}
};

TEST_P(TwoGatewayReadinessTest, OnlyTheOwnerStaysReadyWithoutTheirLink) {
  set_link_states({faulty}, gateways, LinkState::kDropping);
  simulator.run_for(5s);
  faulty = &get_gateway(/*is_owner=*/false);
  expect_unready_until_reconnected();
}

TEST_P(TwoGatewayReadinessTest, UnreadyWithoutTargets) {
  set_link_states({faulty}, targets, LinkState::kDropping);
  expect_unready_until_reconnected();
}

// There are more domains than a gateway samples, and more targets than it reports.
class ManyDomainReadinessTest : public GatewayReadinessTest {
 protected:
  static constexpr size_t kDomainCount = 24;

  ManyDomainReadinessTest() : GatewayReadinessTest(3, kDomainCount) {}

  Nodes list_third_of_targets() const {
    Nodes nodes = targets;
    std::erase_if(nodes, [](const Node* node) { return node->failure_domain >= kDomainCount / 3; });
    return nodes;
  }
};

TEST_P(ManyDomainReadinessTest, UnreadyWithOnlyAThirdOfTheDomains) {
  Nodes nodes = list_third_of_targets();
  nodes.push_back(faulty);
  isolate_nodes(nodes);
  expect_unready_until_reconnected();
}

TEST_P(ManyDomainReadinessTest, UnreadyWithoutTargets) {
  set_link_states({faulty}, targets, LinkState::kDropping);
  expect_unready_until_reconnected();
}

TEST_P(ManyDomainReadinessTest, ReadyWithoutEtcdAndAThirdOfTheDomains) {
  disconnect_from_etcd(controllers);
  disconnect_from_etcd(gateways);
  crash_nodes(list_third_of_targets());
  expect_all_ready();
}

class ReadinessKnownIssueTest : public GatewayReadinessTest {
 protected:
  ReadinessKnownIssueTest() : GatewayReadinessTest(/*gateway_count=*/3, /*failure_domain_count=*/7) {}
};

TEST_P(ReadinessKnownIssueTest, UnreadyWithoutControllersEtcdAndMostDomainsAlthoughReadsSucceed) {
  const Nodes replica_targets = locate_trip();
  crash_nodes(controllers);
  disconnect_from_etcd(gateways);
  for (Node* target : targets) {
    if (std::ranges::count(replica_targets, target->failure_domain, &Node::failure_domain) == 0)
      target->process.crash_process();
  }
  simulator.run_for(20s);
  for (Node* gateway : gateways) {
    expect_complete_trip({.gateway = gateway});
    EXPECT_KNOWN_ISSUE("bugs/partitioned-gateway-stays-ready.md", EXPECT_EQ(count_unready_threads(*gateway), 0),
                       "Which is: 2");
  }
}

INSTANTIATE_TEST_SUITE_P(IsOwner, ReadinessKnownIssueTest, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(IsOwner, ManyOwnerReadinessTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(IsOwner, ManyDomainReadinessTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(IsOwner, GatewayReadinessTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(IsOwner, TwoGatewayReadinessTest, testing::Bool());

// Half of the gateways lose their links to the other nodes of the role in the parameter.
class PartitionedThreadsTest : public ScenarioTest, public testing::WithParamInterface<Role> {
 protected:
  PartitionedThreadsTest() : ScenarioTest({.gateway_count = 4, .gateway_thread_count = 8}) {}
};

INSTANTIATE_TEST_SUITE_P(PeerRole, PartitionedThreadsTest, testing::Values(Role::kTarget, Role::kGateway));

TEST_P(PartitionedThreadsTest, RangeTriesOneThreadOfEachGateway) {
  append_chunks(3);
  simulator.run_for(5s);
  // Of equally loaded gateways, the controller prefers the lowest id.
  Nodes gateways = cluster.get_nodes(Role::kGateway);
  std::ranges::sort(gateways, {}, [&](const Node* node) {
    return std::pair(node != &get_gateway(/*is_owner=*/true), compute_node_id(node->process.get_name()));
  });
  const Nodes peers = GetParam() == Role::kTarget ? cluster.get_nodes(Role::kTarget) : Nodes{gateways[2], gateways[3]};
  for (const Node* gateway : {gateways[0], gateways[1]}) {
    for (const Node* peer : peers) {
      cluster.get_network().set_link_state(gateway->process, peer->process, LinkState::kDropping);
      cluster.get_network().set_link_state(peer->process, gateway->process, LinkState::kDropping);
    }
  }
  const uint64_t epoch = cluster.read_roots().at(0).epoch();
  TaskScope readers;
  for (Node* gateway : gateways) {
    start_task(readers, [this, gateway]() -> Task<> {
      for (int count = 0; count < 100; ++count) {
        const uint64_t id = client.allocate_id();
        const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)};
        co_await client.execute_request({kMainBucket, std::to_string(id)}, request,
                                        {.gateway = gateway, .timeout = 500ms});
        co_await cluster.get_client_process().sleep_for(200ms);
      }
    });
  }
  run_task(readers.join_tasks());
  EXPECT_LE(cluster.read_roots().at(0).epoch(), epoch + 2);
  expect_complete_trip({.gateway = &get_gateway(/*is_owner=*/true)});
}

}  // namespace
}  // namespace zonestore::simulation
