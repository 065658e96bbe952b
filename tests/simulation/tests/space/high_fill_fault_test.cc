#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kFaultDuration = 25s;  // Exceeds the restart grace period.

struct Fault {
  const char* name;
  // Starts the fault if `is_active`, and otherwise ends it.
  void (*set_state)(SimulatedCluster& cluster, bool is_active);
  Duration duration = kFaultDuration;
  bool stops_writes = false;   // The failure model promises no writes until it ends.
  double fill_fraction = 0.8;  // Zones hold 16 objects and 5% unusable space, so 0.8 fills 85% of the zones.
  bool erases_drives = false;  // Of the targets that it stops.
};

class HighFillFaultTest : public HighFillTest, public testing::WithParamInterface<Fault> {};

TEST_P(HighFillFaultTest, NoWriteWaitsLongerThanTenSeconds) {
  constexpr Duration kWarmupDuration = 25s;
  constexpr Duration kRecoveryDuration = 12s;
  const Fault& fault = GetParam();
  run_task(fill_cluster(fault.fill_fraction));
  simulator.schedule_event(kWarmupDuration, [&] {
    if (fault.stops_writes) outage_end_time = simulator.get_time() + fault.duration;
    fault.set_state(cluster, true);
    if (fault.erases_drives) erase_stopped_targets();
  });
  simulator.schedule_event(kWarmupDuration + fault.duration, [&] { fault.set_state(cluster, false); });
  run_task(overwrite_objects(kWarmupDuration + fault.duration + kRecoveryDuration));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(no_space_count, 0);
  run_task(wait_for_redundancy(30s));
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

Node& get_node(SimulatedCluster& cluster, Role role, size_t index = 0) { return *cluster.get_nodes(role).at(index); }

void set_paused(Node& node, bool is_paused) {
  is_paused ? node.process.pause_process() : node.process.resume_process();
}

void set_powered_off(SimulatedCluster& cluster, Node& node, bool is_off) {
  is_off ? cluster.cut_power(node) : node.process.start_process();
}

void pause_node_of_each_role(SimulatedCluster& cluster, bool is_active) {
  for (const Role role : {Role::kGateway, Role::kTarget, Role::kController})
    set_paused(get_node(cluster, role), is_active);
}

void slow_drives(SimulatedCluster& cluster, bool is_active) {
  set_drive_latency(get_node(cluster, Role::kTarget), is_active ? 400ms : kDriveLatency);
}

void slow_drives_slightly(SimulatedCluster& cluster, bool is_active) {
  set_drive_latency(get_node(cluster, Role::kTarget), is_active ? 40ms : kDriveLatency);
}

void slow_drives_moderately(SimulatedCluster& cluster, bool is_active) {
  set_drive_latency(get_node(cluster, Role::kTarget), is_active ? 100ms : kDriveLatency);
}

void pause_drive(SimulatedCluster& cluster, bool is_active) {
  get_node(cluster, Role::kTarget).drives.front().get_faults().is_paused = is_active;
}

void power_off_four_nodes(SimulatedCluster& cluster, bool is_active) {
  for (const Role role : {Role::kGateway, Role::kTarget, Role::kController}) {
    set_powered_off(cluster, get_node(cluster, role), is_active);
  }
  set_powered_off(cluster, get_node(cluster, Role::kTarget, 1), is_active);
}

void power_off_all_nodes(SimulatedCluster& cluster, bool is_active) {
  for (Node& node : cluster.get_nodes()) set_powered_off(cluster, node, is_active);
}

// Its two targets are a sixth of the capacity.
void pause_failure_domain(SimulatedCluster& cluster, bool is_active) {
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    if (target->failure_domain == 0) set_paused(*target, is_active);
  }
}

void remove_etcd_quorum(SimulatedCluster& cluster, bool is_active) {
  cluster.get_coordinator_store().has_quorum = !is_active;
}

INSTANTIATE_TEST_SUITE_P(
    Faults, HighFillFaultTest,
    testing::Values(
        Fault{"PausedNodeOfEachRole", pause_node_of_each_role}, Fault{"SlowDrives", slow_drives},
        Fault{"SlightlySlowDrives", slow_drives_slightly}, Fault{"PausedDrive", pause_drive},
        Fault{.name = "ModeratelySlowDrives", .set_state = slow_drives_moderately, .fill_fraction = 0.83},
        Fault{"PausedFailureDomain", pause_failure_domain, 30s},
        Fault{"PowerLossOfFourNodes", power_off_four_nodes, 12s},
        Fault{"PowerLossOfAllNodes", power_off_all_nodes, 3s, true},
        Fault{"PowerLossOfAllNodesAt83Percent", power_off_all_nodes, 7s, true, 0.83},
        Fault{.name = "TwoDestroyedTargets", .set_state = power_off_four_nodes, .duration = 30s, .erases_drives = true},
        Fault{"NoEtcdQuorum", remove_etcd_quorum, 8s, true}),
    [](const auto& test) { return test.param.name; });

// Two ranges do all of GC's work, and its groups shrink to one output once a target is down.
class FewRangesHighFillTest : public HighFillTest {
 protected:
  FewRangesHighFillTest()
      : HighFillTest(make_small_config(/*target_count=*/8, {.zone_count = 256, .zone_capacity_bytes = 512 << 10},
                                       /*gateway_count=*/2)) {}
};

TEST_F(FewRangesHighFillTest, NoWriteWaitsLongerThanTenSecondsWhileATargetIsDown) {
  constexpr Duration kPutInterval = 3300us;
  run_task(fill_cluster(0.795));
  expect_fill_within_promise();
  expect_prompt_writes(3s, kPutInterval);
  cluster.cut_power(get_node(cluster, Role::kTarget));
  run_task(overwrite_objects(30s, kPutInterval));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

// Two targets and a gateway are destroyed, and three copies of the data would fill the other targets completely.
class LostCapacityTest : public HighFillTest {
 protected:
  void SetUp() override {
    run_task(fill_cluster(0.83));
    power_off_four_nodes(cluster, /*is_active=*/true);
    erase_stopped_targets();
  }

  void TearDown() override {
    EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  // Runs `add_space` once the cluster is full, under uninterrupted load.
  Task<> check_refusals_until(Task<> add_space) {
    Process& process = cluster.get_client_process();
    TaskScope load;
    load.spawn(overwrite_objects(10min));
    co_await retry_until_success("fill the cluster", 120s, [&]() -> Task<Problem> {
      co_return no_space_count > 0 ? Problem() : "no_space_count=0";
    });
    co_await process.sleep_for(3s);
    no_space_count = overload_count = 0;
    co_await process.sleep_for(12s);
    EXPECT_GT(no_space_count, 0);
    EXPECT_EQ(overload_count, 0);
    const auto status = (co_await cluster.get_admin_client().get_status()).value_or(pb::ClusterStatus());
    EXPECT_THAT(status.problems(), testing::Contains(testing::Property(&pb::ClusterStatus::Problem::description,
                                                                       testing::HasSubstr("writes get 507"))));

    co_await add_space;
    co_await process.sleep_for(3s);
    no_space_count = 0;
    co_await process.sleep_for(12s);
    EXPECT_EQ(no_space_count, 0);
  }

  Task<> replace_one_target() {
    simulator.schedule_event(0s, [this] { get_node(cluster, Role::kTarget).process.start_process(); });
    co_return;
  }

  Task<> read_and_delete_objects(uint64_t index_step) {
    const auto read_and_delete = [&](ObjectName name) -> Task<> {
      for (const RequestKind kind : {RequestKind::kRead, RequestKind::kDelete}) {
        const Response response = co_await retry_until_definite(
            "read and delete " + name.key, kMaxWait, [&] { return client.execute_request(name, {.kind = kind}); });
        EXPECT_FALSE(response.error) << name.key;
      }
    };
    TaskScope requests;
    for (uint64_t index = 0; index < object_count; index += index_step) {
      requests.spawn(read_and_delete({kMainBucket, make_small_key(index)}));
      co_await cluster.get_client_process().sleep_for(1ms);
    }
    co_await requests.join_tasks();
  }
};

TEST_F(LostCapacityTest, WritesGetOnly507UntilOneTargetIsReplaced) {
  run_task(check_refusals_until(replace_one_target()));
}

TEST_F(LostCapacityTest, WritesGetOnly507UntilObjectsAreDeleted) {
  run_task(check_refusals_until(read_and_delete_objects(/*index_step=*/8)));
}

}  // namespace
}  // namespace zonestore::simulation
