#include <set>

#include "protocol/target_methods.h"
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

class DeposedOwnerTest : public HighFillTest {
 protected:
  static ClusterConfig make_config() {
    ClusterConfig config = make_small_config(/*target_count=*/6, {.zone_count = 96, .zone_capacity_bytes = 256 << 10},
                                             /*gateway_count=*/2);
    config.controller.balancer.min_thread_load = 1e9;  // Keeps one range.
    return config;
  }

  DeposedOwnerTest() : HighFillTest(make_config()) {}

  void disconnect_from_all_but_targets(const Node& gateway) {
    cluster.get_coordinator_store().disconnected_processes.insert(gateway.process.get_name());
    for (const Node& node : cluster.get_nodes()) {
      if (&node == &gateway || node.role == Role::kTarget) continue;
      cluster.get_network().set_link_state(node.process, gateway.process, LinkState::kDropping);
      cluster.get_network().set_link_state(gateway.process, node.process, LinkState::kDropping);
    }
  }
};

// The deposed owner takes each segment that the new one frees for a loss, and tries to repair it.
TEST_F(DeposedOwnerTest, FailedRepairsHoldNoZones) {
  run_task(fill_cluster(0.5));
  simulator.run_for(3s);
  disconnect_from_all_but_targets(get_gateway(/*is_owner=*/true));
  Node& survivor = get_gateway(/*is_owner=*/false);
  simulator.run_for(5s);
  size_t copy_count = 0;
  std::set<uint64_t> held_replica_ids;
  cluster.get_network().filter_request = [&](uint16_t method_id, const RpcMessage& message) {
    const std::string header(message.header.view());
    if (pb::CopyReplicaRequest copy; method_id == kCopyReplica.id && copy.ParseFromString(header)) {
      ++copy_count;
      held_replica_ids.insert(copy.destination().replica_id());
    } else if (pb::ResetZoneRequest reset; method_id == kResetZone.id && reset.ParseFromString(header)) {
      for (const pb::Replica& replica : reset.replicas()) held_replica_ids.erase(replica.replica_id());
    }
    return Result<void>();
  };
  for (uint64_t index = 0; index < object_count; ++index) {
    const Response response = run_task(client.execute_request({kMainBucket, make_small_key(index)},
                                                              {.kind = RequestKind::kDelete}, {.gateway = &survivor}));
    ASSERT_EQ(response.outcome, Outcome::kSucceeded);
    simulator.run_for(20ms);
  }
  ASSERT_GT(copy_count, 50);
  EXPECT_LT(held_replica_ids.size(), 10);  // Those that are running, or that succeeded and cannot commit.
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
