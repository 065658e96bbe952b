#include <gmock/gmock.h>

#include "simulation/faults/lasting_fault_generator.h"
#include "simulation/runner/lasting_harness.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr SteadyWorkloadConfig kReadsOnly{.vehicle_count = 0};

ClusterConfig make_config(size_t gateway_count, size_t target_count, uint64_t zone_bytes = 1 << 20) {
  return {.controller_count = 3,
          .gateway_count = gateway_count,
          .target_count = target_count,
          .failure_domain_count = target_count,
          .geometry = {.zone_count = 64, .zone_capacity_bytes = zone_bytes},
          .controller = {.balancer = {.min_thread_load = INFINITY}}};
}

// One range, the default timeouts, and faults that last while clients keep sending requests.
class LastingFaultTest : public testing::Test, public LastingHarness {
 protected:
  explicit LastingFaultTest(const ClusterConfig& config = make_config(3, 6), const SteadyWorkloadConfig& workload = {})
      : LastingHarness(get_scenario_seed(), config, workload, get_scenario_trace_level()) {
    fill_cluster(/*fill_bytes=*/0);
    start_clients(steady_workload.run_clients());
    EXPECT_TRUE(liveness.wait_until_healthy());
  }

  void TearDown() override {
    heal_and_read();
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  std::vector<Node*> list_peers(const Node& node, std::initializer_list<Role> roles) {
    std::vector<Node*> peers;
    for (Node& peer : cluster.get_nodes()) {
      if (&peer != &node && std::ranges::count(roles, peer.role) > 0) peers.push_back(&peer);
    }
    return peers;
  }

  void cut_links(Node& node, std::initializer_list<Role> roles) {
    faults.start_fault({.kind = FaultKind::kLinkDown, .node = &node, .peers = list_peers(node, roles)});
  }
  void cut_etcd_link(Node& node) {
    faults.start_fault({.kind = FaultKind::kLinkDown, .node = &node, .affects_etcd_link = true});
  }
  Node& get_owner() { return get_gateway(/*is_owner=*/true); }

  void expect_no_violation(Duration duration = 60s) {
    liveness.observe_cluster(duration);
    EXPECT_EQ(liveness.format_violations(), "");
  }
};

template <size_t kGatewayCount, size_t kTargetCount, bool kHasWrites = true>
class SizedTest : public LastingFaultTest {
 protected:
  SizedTest()
      : LastingFaultTest(make_config(kGatewayCount, kTargetCount), kHasWrites ? SteadyWorkloadConfig() : kReadsOnly) {}
};
using LastingFaultThreeTargetTest = SizedTest<3, 3>;
using LastingFaultReadOnlyTest = SizedTest<3, 3, /*kHasWrites=*/false>;

TEST_F(LastingFaultTest, CoreServesWithoutAGatewayAControllerAndTwoTargets) {
  for (Node* node : {&get_owner(), find_active_controller(cluster), cluster.get_nodes(Role::kTarget)[0],
                     cluster.get_nodes(Role::kTarget)[1]})
    faults.start_fault({.kind = FaultKind::kPowerLoss, .node = node});
  // The default grace period postpones the repair.
  for (const char* name : {"target0", "target1"}) {
    simulator.run_for(10s);
    EXPECT_TRUE(run_task(cluster.get_admin_client().declare_lost(name)));
  }
  expect_no_violation();
}

// These two leave the failure model, or hide faults from the checker, to test the checker itself.
TEST_F(LastingFaultTest, ReportNamesTheRequestTheRangeAndTheFaults) {
  for (Node* controller : cluster.get_nodes(Role::kController)) cut_etcd_link(*controller);
  const std::string owner_name = get_owner().process.get_name();
  faults.start_fault({.kind = FaultKind::kCrash, .node = &get_owner()});
  liveness.observe_cluster(60s);
  EXPECT_THAT(liveness.format_violations(),
              AllOf(HasSubstr("request_wait: "), HasSubstr("owner=" + owner_name + " (faulty)"),
                    HasSubstr("link_down of controller0 with etcd"), HasSubstr("crash of " + owner_name)));
}

TEST_F(LastingFaultTest, CheckerReportsCopiesThatTheStatusDoesNotMiss) {
  Node& target = *locate_first_segment({kMainBucket, "v0/old"}).front();
  faults.start_fault({.kind = FaultKind::kPause, .node = &target});
  target.process.resume_process();
  liveness.observe_cluster(30s);
  EXPECT_THAT(liveness.format_violations(), AllOf(HasSubstr("repair: "), HasSubstr("status_ok: "),
                                                  HasSubstr("status_names: "), Not(HasSubstr("request_wait: "))));
}

TEST_F(LastingFaultTest, OwnerWithoutEtcdLosesItsRange) {
  cut_etcd_link(get_owner());
  expect_no_violation();
}

class LastingFaultSmallWriteTest : public LastingFaultTest {
 protected:
  LastingFaultSmallWriteTest()
      : LastingFaultTest(make_config(3, 6, /*zone_bytes=*/4 << 20),
                         {.chunk_size = 1 << 20, .append_interval = 200ms, .small_write_interval = 300ms}) {}
};

TEST_F(LastingFaultSmallWriteTest, SmallWritesHideTheStallOfAnOwnerWithoutEtcd) {
  cut_etcd_link(get_owner());
  EXPECT_KNOWN_ISSUE("bugs/small-writes-hide-a-stall.md", expect_no_violation(),
                     "etcd has not confirmed new log segments");
}

TEST_F(LastingFaultReadOnlyTest, ReadsCauseNoFailover) {
  cut_etcd_link(get_owner());
  restart_nodes({cluster.get_nodes(Role::kTarget).front()}, /*downtime=*/500ms);
  EXPECT_KNOWN_ISSUE("bugs/reads-cause-no-failover.md", expect_no_violation(), "reaches neither its targets nor etcd");
}

TEST_F(LastingFaultTest, ClosingRangeNeverFailsOver) {
  Node& owner = get_owner();
  faults.start_fault({.kind = FaultKind::kDrain, .node = &owner});
  simulator.on_probe = [&](Process& /*process*/, std::string_view name) {
    if (name == "close.log_drained") cut_etcd_link(owner);
  };
  EXPECT_KNOWN_ISSUE("bugs/closing-range-never-fails-over.md", expect_no_violation(), "is moving to another owner");
  simulator.on_probe = nullptr;
}

TEST_F(LastingFaultThreeTargetTest, OwnerWithoutEtcdKeepsAnUnreadableRange) {
  faults.start_fault({.kind = FaultKind::kCrash, .node = cluster.get_nodes(Role::kTarget).front()});
  simulator.run_for(5s);
  cut_etcd_link(get_owner());
  EXPECT_KNOWN_ISSUE("bugs/owner-without-etcd-keeps-unreadable-range.md", expect_no_violation(),
                     "reaches neither its targets nor etcd");
}

class LastingFaultBusyThreeTargetTest : public LastingFaultTest {
 protected:
  LastingFaultBusyThreeTargetTest()
      : LastingFaultTest(make_config(3, 3), {.chunk_size = 4 << 10, .append_interval = 10ms}) {}
};

// In one partition of ten, the target is excluded before the range's stall has timed out.
TEST_F(LastingFaultBusyThreeTargetTest, PartitionedTargetCausesAFailoverThatStopsReads) {
  for (int count = 0; count < 6 && liveness.format_violations().empty(); ++count) {
    cut_links(*cluster.get_nodes(Role::kTarget).front(), {Role::kGateway});
    simulator.run_for(15s);
    faults.heal_faults();
    retrying_client.set_core_complete(true);  // The writes were not promised until now.
    liveness.wait_until_healthy();
  }
  EXPECT_KNOWN_ISSUE("bugs/needless-failover-stops-reads.md", EXPECT_EQ(liveness.format_violations(), ""),
                     "last write still needs three copies");
}

class LastingFaultLargeZoneTest : public LastingFaultTest {
 protected:
  LastingFaultLargeZoneTest() : LastingFaultTest(make_config(3, 3, /*zone_bytes=*/16 << 20), kReadsOnly) {}
};

// The gateways return last, because a request that waits for the target's first scan is answered from that scan.
TEST_F(LastingFaultLargeZoneTest, DamagedZoneBlocksTheRecovery) {
  run_task(steady_workload.fill_cluster(/*fill_bytes=*/8 << 20));
  set_read_time(800ms);
  damage_logs_and_cut_power(*cluster.get_nodes(Role::kTarget).front());
  restart_nodes(cluster.get_nodes(Role::kGateway), /*downtime=*/40s);
  liveness.wait_until_healthy();
  EXPECT_KNOWN_ISSUE("bugs/damaged-zone-blocks-recovery.md", EXPECT_EQ(liveness.format_violations(), ""),
                     "may be only on targets that have not answered");
}

TEST_F(LastingFaultReadOnlyTest, StatusHidesAHungDrive) {
  faults.start_fault({.kind = FaultKind::kDriveHang, .node = cluster.get_nodes(Role::kTarget).front()});
  EXPECT_KNOWN_ISSUE("bugs/status-hides-a-hung-drive.md", expect_no_violation(), "no problem names target0");
}

class LastingFaultSmallObjectTest : public LastingFaultTest {
 protected:
  LastingFaultSmallObjectTest()
      : LastingFaultTest(make_config(2, 6, /*zone_bytes=*/256 << 10),
                         {.small_write_interval = 200ms, .read_interval = 2s, .unchecked_read_interval = 0s}) {}
};

TEST_F(LastingFaultSmallObjectTest, IdleSealsStopReadsWithoutEtcd) {
  faults.start_fault({.kind = FaultKind::kEtcdOutage});
  EXPECT_KNOWN_ISSUE("bugs/idle-seals-stop-reads-without-etcd.md",
                     expect_no_violation(TargetConfig().idle_seal_timeout + 10min),
                     "reaches neither its targets nor etcd");
}

class LastingFaultHighRateTest : public LastingFaultTest {
 protected:
  LastingFaultHighRateTest()
      : LastingFaultTest(make_config(2, 6, /*zone_bytes=*/256 << 10), {.append_interval = 50ms}) {}
};

TEST_F(LastingFaultHighRateTest, WritesContinueWithAnUnheardTarget) {
  cut_links(*cluster.get_nodes(Role::kTarget).front(), {Role::kController});
  restart_nodes({find_active_controller(cluster)}, /*downtime=*/500ms);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    simulator.run_for(3s);
    restart_nodes({gateway}, /*downtime=*/500ms);
  }
  expect_no_violation();
}

class LastingFaultBalancerTest : public LastingFaultTest {
 protected:
  LastingFaultBalancerTest() : LastingFaultTest(make_balancing_config(), {.vehicle_count = 4, .chunk_size = 4 << 10}) {}

  static ClusterConfig make_balancing_config() {
    ClusterConfig config = make_config(3, 6);
    config.controller.balancer.min_thread_load = 1;
    return config;
  }
};

TEST_F(LastingFaultBalancerTest, RangesAlternateBetweenUncallableGateways) {
  const std::vector<Node*> gateways = list_peers(get_owner(), {Role::kGateway});
  for (Node* gateway : gateways) faults.start_fault({.kind = FaultKind::kDrain, .node = gateway});
  simulator.run_for(10s);
  faults.heal_faults();
  for (Node* gateway : gateways) {
    faults.start_fault({.kind = FaultKind::kFirewall,
                        .node = gateway,
                        .peers = cluster.get_nodes(Role::kController),
                        .direction = Direction::kInbound});
  }
  EXPECT_KNOWN_ISSUE("bugs/ranges-alternate-between-uncallable-gateways.md", expect_no_violation(240s),
                     "state=recovering");
}

TEST_F(LastingFaultHighRateTest, HeldGatewayOutlastsTheUsableOne) {
  Node& healed_gateway = get_gateway(/*is_owner=*/false);
  for (int count = 0; count < 5; ++count) {
    simulator.run_for(count == 0 ? 0s : 20s);
    cut_links(healed_gateway, {Role::kGateway, Role::kTarget});
    simulator.run_for(5s);
    faults.heal_faults();
  }
  simulator.run_for(2s);
  cut_etcd_link(get_owner());
  EXPECT_KNOWN_ISSUE("bugs/held-gateway-outlasts-usable-ones.md", expect_no_violation(), "etcd has not confirmed");
}

TEST_F(LastingFaultTest, ControllerThatMissesLargeRepliesOfEtcdKeepsItsTerm) {
  faults.start_fault({.kind = FaultKind::kMtuBlackHole,
                      .node = find_active_controller(cluster),
                      .affects_etcd_link = true,
                      .direction = Direction::kInbound});
  faults.start_fault({.kind = FaultKind::kCrash, .node = &get_owner()});
  EXPECT_KNOWN_ISSUE("bugs/controller-misses-large-etcd-replies.md", expect_no_violation(), "state=unassigned");
}

TEST_F(LastingFaultTest, ShortTermsDelayATakeover) {
  for (int count = 0; count < 6; ++count) {
    faults.start_fault({.kind = FaultKind::kPause, .node = find_active_controller(cluster)});
    simulator.run_for(4s);
    faults.heal_faults();
    simulator.run_for(6s);
  }
  cut_links(*find_active_controller(cluster), {Role::kGateway, Role::kTarget});
  faults.start_fault({.kind = FaultKind::kCrash, .node = &get_owner()});
  EXPECT_KNOWN_ISSUE("bugs/short-terms-delay-takeover.md", expect_no_violation(), "request_wait");
}

TEST_F(LastingFaultTest, ControllerInACrashLoopKeepsTheLeadership) {
  Node& controller = *find_active_controller(cluster);
  faults.start_fault(
      {.kind = FaultKind::kCrash, .node = &controller, .active_duration = 100ms, .inactive_duration = 1s});
  faults.start_fault({.kind = FaultKind::kPause, .node = &get_owner()});
  EXPECT_KNOWN_ISSUE("bugs/crash-looping-controller-keeps-term.md", expect_no_violation(),
                     "controller=" + controller.process.get_name());
}

}  // namespace
}  // namespace zonestore::simulation
