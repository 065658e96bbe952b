#include "cluster/node_id.h"
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::IsEmpty;

constexpr Duration kPutInterval = 20ms;
constexpr LinkDefects kBlackHole{.max_message_bytes = 1400};

// Links drop large messages or lose packets, or a process stalls, while clients write through every gateway.
class LinkFailureTest : public HighFillTest {
 protected:
  explicit LinkFailureTest(size_t gateway_count = 3)
      : HighFillTest(make_small_config(/*target_count=*/6, {.zone_count = 256, .zone_capacity_bytes = 512 << 10},
                                       gateway_count)) {
    simulator.run_for(4s);  // Every target has joined.
    run_task(fill_cluster(0.01));
    expect_prompt_writes(2s, kPutInterval);
  }

  void TearDown() override {
    EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  void set_defects(const Node& node, std::initializer_list<Role> peer_roles, LinkDefects defects) {
    for (const Role role : peer_roles) {
      for (const Node* peer : cluster.get_nodes(role)) {
        cluster.get_network().set_link_defects(node.process, peer->process, defects);
        cluster.get_network().set_link_defects(peer->process, node.process, defects);
      }
    }
  }

  // Returns the nodes that were not up at any of the checks.
  std::set<std::string> write_and_list_failed_nodes(Duration duration) {
    std::set<std::string> names;
    TaskScope load;
    cluster.get_client_process().deliver_input([&] { load.spawn(overwrite_objects(duration, kPutInterval)); });
    do {
      simulator.run_for(250ms);
      const pb::ClusterStatus status = get_status();
      for (const auto& node : status.nodes()) {
        if (node.state() != "up") names.insert(node.name());
      }
    } while (!load.empty());
    return names;
  }

  void expect_exclusion(std::initializer_list<const Node*> nodes) {
    std::set<std::string> names;
    for (const Node* node : nodes) names.insert(node->process.get_name());
    EXPECT_EQ(write_and_list_failed_nodes(20s), names);
    EXPECT_FALSE(names.contains(get_gateway(/*is_owner=*/true).process.get_name()));
  }

  // Pauses `node` for `pause_duration` after every 50 ms.
  void stall_repeatedly(Node& node, Duration pause_duration, int count) {
    if (count == 0) return;
    node.process.pause_process();
    simulator.schedule_event(pause_duration, [&node] { node.process.resume_process(); });
    simulator.schedule_event(pause_duration + 50ms,
                             [=, this, &node] { stall_repeatedly(node, pause_duration, count - 1); });
  }
};

TEST_F(LinkFailureTest, OwnerThatLosesLargeMessagesToTargetsIsExcludedUntilTheRepair) {
  const Node& owner = get_gateway(/*is_owner=*/true);
  set_defects(owner, {Role::kTarget}, kBlackHole);
  expect_exclusion({&owner});
  EXPECT_EQ(get_status().failover_count(), 1);
  set_defects(owner, {Role::kTarget}, {});
  simulator.run_for(4s);
  EXPECT_THAT(write_and_list_failed_nodes(2s), IsEmpty());
}

// The cross-check ends while the gateway is silent. It then reports its failed links before any other link has a
// result.
TEST_F(LinkFailureTest, ExcludedGatewayThatMissesHeartbeatsBlamesNoPeer) {
  const Node& owner = get_gateway(/*is_owner=*/true);
  set_defects(owner, {Role::kGateway}, kBlackHole);
  set_defects(owner, {Role::kTarget}, {.packet_loss_probability = 0.1});
  expect_exclusion({&owner});
  for (const Duration silence : {1s, 2s, 3s, 4s}) {
    set_defects(owner, {Role::kController}, {.max_message_bytes = 1});
    simulator.run_for(silence);
    set_defects(owner, {Role::kController}, {});
    EXPECT_THAT(write_and_list_failed_nodes(4s), testing::ElementsAre(owner.process.get_name()));
  }
  EXPECT_EQ(get_status().failover_count(), 1);
}

TEST_F(LinkFailureTest, TwoOfThreeGatewaysLoseLargeMessages) {
  const Node& owner = get_gateway(/*is_owner=*/true);
  const Node& other = get_gateway(/*is_owner=*/false);
  for (const Node* gateway : {&owner, &other}) set_defects(*gateway, {Role::kGateway, Role::kTarget}, kBlackHole);
  expect_exclusion({&owner, &other});
}

TEST_F(LinkFailureTest, TargetThatLosesLargeMessagesIsExcluded) {
  const Node& target = *cluster.get_nodes(Role::kTarget).front();
  set_defects(target, {Role::kGateway, Role::kTarget}, kBlackHole);
  expect_exclusion({&target});
  EXPECT_EQ(get_status().failover_count(), 0);
}

// The gateway and the target on the controller's host have the lowest ids, so the controller samples them first.
TEST_F(LinkFailureTest, ControllerThatReachesOnlyItsOwnHostIsReplaced) {
  const std::string name = get_status().controller_name();
  const auto get_name = [](const Node* node) { return node->process.get_name(); };
  const auto get_id = [&](const Node* node) { return compute_node_id(get_name(node)); };
  const std::array host{*std::ranges::find(cluster.get_nodes(Role::kController), name, get_name),
                        std::ranges::min(cluster.get_nodes(Role::kGateway), {}, get_id),
                        std::ranges::min(cluster.get_nodes(Role::kTarget), {}, get_id)};
  // Assignments pass, because their failure would reveal the fault.
  for (const Node* node : host)
    set_defects(*node, {Role::kController, Role::kGateway, Role::kTarget}, {.max_message_bytes = 9000});
  for (const Node* first : host) {
    for (const Node* second : host) cluster.get_network().set_link_defects(first->process, second->process, {});
  }
  run_task(overwrite_objects(8s, kPutInterval));
  EXPECT_NE(get_status().controller_name(), name);
}

TEST_F(LinkFailureTest, LowLossOnEveryLinkExcludesNobody) {
  for (const Node* gateway : cluster.get_nodes(Role::kGateway))
    set_defects(*gateway, {Role::kGateway, Role::kTarget, Role::kController}, {.packet_loss_probability = 0.02});
  EXPECT_THAT(write_and_list_failed_nodes(20s), IsEmpty());
}

TEST_F(LinkFailureTest, GatewayThatStallsRepeatedlyBlamesNoPeer) {
  Node& owner = get_gateway(/*is_owner=*/true);
  stall_repeatedly(owner, 700ms, /*count=*/26);
  EXPECT_THAT(write_and_list_failed_nodes(20s), testing::IsSubsetOf({owner.process.get_name()}));
}

class StallingControllerTest : public LinkFailureTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(PauseMs, StallingControllerTest, testing::Values(500, 1000, 1500, 1850));

TEST_P(StallingControllerTest, PausedOwnerFailsOverInTime) {
  const std::string name = get_status().controller_name();
  const Duration pause_duration = GetParam() * 1ms;
  for (Node* controller : cluster.get_nodes(Role::kController)) {
    if (controller->process.get_name() == name)
      stall_repeatedly(*controller, pause_duration, static_cast<int>(15s / pause_duration));
  }
  simulator.run_for(100ms);
  get_gateway(/*is_owner=*/true).process.pause_process();
  run_task(overwrite_objects(12s, kPutInterval));
  RecordProperty("longest_wait_ms", static_cast<int>(longest_wait / 1ms));
}

// The parameter is whether the loss spares the links to the controllers.
class LossyGatewayTest : public LinkFailureTest, public testing::WithParamInterface<bool> {
 protected:
  LossyGatewayTest() : LinkFailureTest(/*gateway_count=*/2) {}
};

INSTANTIATE_TEST_SUITE_P(SparesControllers, LossyGatewayTest, testing::Bool());

TEST_P(LossyGatewayTest, OnlyItIsExcluded) {
  const Node& owner = get_gateway(/*is_owner=*/true);
  set_defects(owner, {Role::kGateway, Role::kTarget}, {.packet_loss_probability = 0.4});
  if (!GetParam()) set_defects(owner, {Role::kController}, {.packet_loss_probability = 0.4});
  expect_exclusion({&owner});
}

}  // namespace
}  // namespace zonestore::simulation
