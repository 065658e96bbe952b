#include "cluster/coordinator_keys.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using ElectionTest = ControllerFixture;

class OffsetRuntime : public Runtime {
 public:
  explicit OffsetRuntime(Runtime& inner) : inner_(inner) {}

  TimePoint get_time() const override { return inner_.get_time() + offset; }
  int64_t get_unix_time_ms() const override { return inner_.get_unix_time_ms(); }
  uint64_t generate_random() override { return inner_.generate_random(); }
  void add_timer(Timer& timer) override {
    timer.deadline -= offset;
    inner_.add_timer(timer);
  }

  Duration offset{};

 private:
  Runtime& inner_;
};

TEST_F(ElectionTest, ClockJumpDoesNotEndRestartGracePeriod) {
  start_cluster({.range_count = 3});
  kill_node("controller-0");
  kill_node("target-1");
  OffsetRuntime runtime(runtime_);
  const ControllerNode controller({runtime, make_environment("controller-0").transport, coordinator_}, config_);
  runtime_.run_for(2s);
  runtime.offset = 1h;
  runtime_.run_for(5s);
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1")), ReplicaState::kUnreachable);
  EXPECT_EQ(get_status().failover_count(), 0);
}

TEST_F(ElectionTest, ConcurrentControllersCreateOneCluster) {
  start_cluster({.controller_count = 5});
  EXPECT_EQ(read_roots().size(), 1);
  EXPECT_EQ(std::ranges::count_if(controllers_, [](const auto& entry) { return entry.second->is_active(); }), 1);
  EXPECT_EQ(targets_["target-0"]->get_membership().get_identity().cluster_id, get_status().cluster_id());
}

TEST_F(ElectionTest, NewControllerChangesNeitherOwnersNorTopology) {
  start_cluster({.controller_count = 3, .range_count = 3});
  const auto epochs = read_epochs();
  const uint64_t topology_version = get_view().get_topology_version();
  kill_node(get_active_controller());
  EXPECT_TRUE(wait_until([&] { return !get_active_controller().empty(); }, 1200ms));
  runtime_.run_for(60s);
  EXPECT_EQ(read_epochs(), epochs);
  EXPECT_EQ(get_view().get_topology_version(), topology_version);
  EXPECT_EQ(get_status().health(), "ok");
  EXPECT_EQ(get_status().controller_term(), 2);
}

TEST_F(ElectionTest, SurvivesLossOfControllerGatewayAndTwoTargets) {
  start_cluster({.controller_count = 3, .range_count = 3});
  kill_node(get_active_controller());
  for (const char* name : {"gateway-1", "target-0", "target-1"}) kill_node(name);
  EXPECT_TRUE(wait_until([&] { return !has_route_to("gateway-1"); }, 2s));
}

TEST_F(ElectionTest, ControllerThatHearsFewNodesResignsWithoutFailover) {
  start_cluster({.controller_count = 3, .range_count = 3});
  const auto epochs = read_epochs();
  const uint64_t topology_version = get_view().get_topology_version();
  const std::string isolated = get_active_controller();
  network_.select_fault = [&](const std::string& source, const std::string& destination, uint16_t) {
    const bool is_connected = source == "gateway-0:0" || destination == "gateway-0:0";
    return (source == isolated || destination == isolated) && !is_connected ? Fault::kDropRequest : Fault::kNone;
  };
  runtime_.run_for(60s);
  EXPECT_NE(get_active_controller(), isolated);
  EXPECT_EQ(read_epochs(), epochs);
  EXPECT_EQ(get_view().get_topology_version(), topology_version);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(ElectionTest, FailsOverWhenMostNodesReallyStop) {
  start_cluster({.gateway_count = 9, .target_count = 3, .controller_count = 3, .range_count = 9});
  for (int index = 1; index < 9; ++index) {
    kill_node(fmt::format("gateway-{}", index));
    network_.set_fault(fmt::format("gateway-{}:0", index), Fault::kDropRequest);
  }
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-0") == 9; }, 6s));
}

TEST_F(ElectionTest, HaltsWhenEtcdIsRestoredFromSnapshot) {
  start_cluster({.range_count = 3});
  const CoordinatorState snapshot = coordinator_.get_state();
  runtime_.run_for(10s);
  kill_node("controller-0");
  kill_node("gateway-1");
  coordinator_.get_state() = snapshot;
  start_controller("controller-0");
  EXPECT_TRUE(wait_until([&] { return !get_view().get_halt_reason().empty(); }, 2s));
  EXPECT_THAT(get_problem_codes(), testing::Contains("halted"));
}

TEST_F(ElectionTest, StandbyThatRunsThroughARebuildTakesOver) {
  start_cluster({.gateway_count = 1, .target_count = 3, .range_count = 1});
  const CoordinatorState snapshot = coordinator_.get_state();
  start_controller("controller-1");
  runtime_.run_for(60s);
  for (const char* name : {"controller-0", "gateway-0", "target-0", "target-1", "target-2"}) kill_node(name);
  coordinator_.get_state() = snapshot;
  start_controller("controller-0");
  for (const char* name : {"target-0", "target-1", "target-2"}) start_target(name);
  start_gateway("gateway-0");
  runtime_.run_for(3s);
  coordinator_.get_state().entries.erase(kHaltKey);  // The last step of a rebuild.
  runtime_.run_for(5s);

  kill_node("controller-0");
  runtime_.run_for(10s);
  EXPECT_EQ(coordinator_.get_entry(kHaltKey).value, "");
  ASSERT_EQ(coordinator_.get_entry(std::string(kControllerKeyPrefix) + "controller-1").value, "controller-1");
  EXPECT_EQ(get_status().controller_name(), "controller-1");
}

TEST_F(ElectionTest, DoesNotCreateClusterInErasedEtcd) {
  start_cluster({});
  coordinator_.get_state() = {};
  EXPECT_TRUE(wait_until([&] { return !targets_["target-0"]->get_membership().get_halt_reason().empty(); }, 3s));
  EXPECT_EQ(coordinator_.get_entry(kClusterKey).revision, 0);
  EXPECT_TRUE(read_roots().empty());
}

}  // namespace
}  // namespace zonestore
