#include "cluster/node_id.h"
#include "protocol/target_methods.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// After a split, the children's first checkpoints refer to index blocks in a segment of their parent.
class SharedCheckpointTest : public RebuildTest {
 protected:
  SharedCheckpointTest()
      : RebuildTest({.target_count = 3,
                     .failure_domain_count = 3,
                     .geometry{.zone_count = 100, .zone_capacity_bytes = 256 << 10},
                     .controller{.balancer{.min_thread_load = 1e9,
                                           .split_index_bytes = 40 << 10,
                                           .merge_index_bytes = 0,
                                           .required_segments_per_range = 40,
                                           .min_segments_per_range = 40,
                                           .active_segments_per_range = 0}}}) {}

  void split_range() {
    for (int index = 0; index < 50; ++index) put_object(fmt::format("{:x<1000}", index), 1);
    ASSERT_TRUE(simulator.run_until([&] { return cluster.read_roots().size() > 1; }, 2min));
    simulator.run_for(2s);
  }

  // GC then evicts the parent's sparse checkpoint segment, and the first child releases it.
  void fill_cluster() {
    while (append_chunk().outcome == Outcome::kSucceeded) {
    }
    simulator.run_for(5s);
  }

  // The last child's checkpoint then looks like a discarded one.
  Task<> destroy_checkpoint_replica() {
    const auto get_start_key = [](const pb::RangeRoot& root) { return root.interval().start(); };
    const pb::Segment segment = std::ranges::max(cluster.read_roots(), {}, get_start_key).manifests(0).segments(0);
    Node& target = *cluster.get_nodes(Role::kTarget).front();
    durability.ignore_roots();
    pb::ResetZoneRequest request;
    *request.add_replicas() =
        *std::ranges::find(segment.replicas(), compute_node_id(target.process.get_name()), &pb::Replica::target_id);
    EXPECT_TRUE(co_await call_rpc(transport, target.process.get_name() + ":1", kResetZone, request, 5s));
  }

  SimulatedTransport transport{cluster.get_network(), cluster.get_client_process(), "test:1"};
};

TEST_F(SharedCheckpointTest, RebuildSelectsNoCheckpointWhoseBlocksASiblingHasReleased) {
  split_range();
  const auto accept_request = cluster.get_network().filter_request;
  cluster.get_network().filter_request = [](uint16_t method_id, const RpcMessage&) -> Result<void> {
    if (method_id == kResetZone.id) return make_error(ErrorCode::kUnreachable, "the reset is lost");
    return {};
  };
  fill_cluster();
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  cluster.get_network().filter_request = accept_request;
  run_task(destroy_checkpoint_replica());

  lose_coordinator();
  expect_rebuild();
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  // Without etcd, no later checkpoint replaces the selected one before the orphans are reset.
  run_until_probe("orphans.found", [&](Process&) { cluster.get_coordinator_store().has_quorum = false; });
  simulator.run_for(2s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  cluster.get_coordinator_store().has_quorum = true;
  start_nodes(cluster.get_nodes(Role::kGateway));
  run_task(read_all_objects(10s));
}

}  // namespace
}  // namespace zonestore::simulation
