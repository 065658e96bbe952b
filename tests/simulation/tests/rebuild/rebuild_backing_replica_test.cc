#include "format/zone_header.h"
#include "maintenance/shared_segments.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

ClusterConfig make_config() {
  ClusterConfig config;
  config.controller.balancer = {.split_index_bytes = 1, .merge_index_bytes = 0, .required_segments_per_range = 1};
  return config;
}

class RebuildBackingReplicaTest : public RebuildTest {
 protected:
  RebuildBackingReplicaTest() : RebuildTest(make_config()) {}

  static std::string make_key(int index) { return fmt::format("{:03}{}", index, std::string(100, 'k')); }

  void set_gateway_links(LinkState state) {
    const std::vector<Node*>& gateways = cluster.get_nodes(Role::kGateway);
    cluster.get_network().set_link_state(gateways[0]->process, gateways[1]->process, state);
    cluster.get_network().set_link_state(gateways[1]->process, gateways[0]->process, state);
  }

  // Does what the primary range does once it has chosen the segments on `target` as victims.
  Task<> request_evacuation(const Node& target, pb::RangeRoot root) {
    pb::PollSegmentsRequest request;
    request.set_key(root.interval().start());
    request.set_evacuate(true);
    for (const SimulatedMedia::Zone& zone : target.drives.front().get_state().zones) {
      if (zone.writes.empty()) continue;
      const pb::ReplicaHeader header = decode_zone_header(zone.writes.front().data.view()).value().replica();
      if (header.kind() == pb::SEGMENT_KIND_LOG) request.add_segments()->set_segment_id(header.segment_id());
    }
    std::ignore = co_await call_rpc(transport, root.owner().address(), kPollSegments, request, kPollTimeout);
  }

  SimulatedTransport transport{cluster.get_network(), cluster.get_client_process(), "poller"};
};

TEST_F(RebuildBackingReplicaTest, RepairsDeferredReplicaOfTargetThatNoOtherReplicaNames) {
  constexpr int kObjectCount = 200;
  for (int index = 0; index < kObjectCount; ++index) put_object(make_key(index), 100);
  ASSERT_TRUE(simulator.run_until([&] { return cluster.read_roots().size() > 1; }, 120s));
  simulator.run_for(40s);
  Node& target = *locate_first_segment({kMainBucket, make_key(kObjectCount - 1)}).front();
  // The first range cannot poll the second, which therefore does not adopt the repair of their shared segment.
  set_gateway_links(LinkState::kDropping);
  target.process.crash_process();
  simulator.run_for(60s);

  const auto last_root =
      std::ranges::max(cluster.read_roots(), {}, [](const pb::RangeRoot& root) { return root.interval().start(); });
  TaskScope scope;
  start_task(scope, [&] { return request_evacuation(target, last_root); });
  run_until_probe("allocator.replica_deferred", [](Process&) {});
  run_until_probe("gc.moves_committed", [](Process&) {});
  lose_coordinator();
  set_gateway_links(LinkState::kConnected);
  options.declares_loss = true;
  expect_rebuild();
  run_task(wait_for_redundancy(180s));
  EXPECT_EQ(run_task(read_all_objects(10s)).size(), kObjectCount);
}

// GC keeps a victim in the table for its backing replica, and resets the other two.
TEST_F(RebuildTest, TakesNoDriveThatGcHasResetForAnOldCopy) {
  for (int index = 0; index < 200; ++index) put_object(std::to_string(index), kChunkSize);
  simulator.run_for(40s);
  Node& target = *locate_first_segment({kMainBucket, "0"}).front();
  target.process.crash_process();
  bool is_deferred = false;
  simulator.on_probe = [&](Process&, std::string_view name) { is_deferred |= name == "allocator.replica_deferred"; };
  for (int count = 0; count < 20'000 && !is_deferred; ++count)
    put_object(std::to_string(simulator.get_random().draw_integer(0, 999)), kChunkSize);
  simulator.on_probe = nullptr;
  ASSERT_TRUE(is_deferred);
  simulator.run_for(2s);
  lose_coordinator();
  target.process.start_process();
  simulator.run_for(5s);
  expect_rebuild();
}

}  // namespace
}  // namespace zonestore::simulation
