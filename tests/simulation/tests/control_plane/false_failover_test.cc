#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

class FalseFailoverTest : public ScenarioTest {
 protected:
  using ScenarioTest::ScenarioTest;

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }
};

TEST_F(FalseFailoverTest, ReadsThatSaturateTheOwnersLinkCauseNoFailover) {
  constexpr double kLinkBytesPerSecond = 20e6;
  constexpr int kReaderCount = 32;
  append_chunks(96);
  Node& owner = get_gateway(/*is_owner=*/true);
  cluster.get_network().limit_bandwidth(owner.process, kLinkBytesPerSecond);
  const Duration start_time = simulator.get_time();
  std::vector<Task<Response>> reads;
  reads.reserve(kReaderCount);
  for (int count = 0; count < kReaderCount; ++count) reads.push_back(client.get_object(trip, {}, {.gateway = &owner}));
  double read_bytes = 0;
  for (const Response& response : run_task(when_all(std::move(reads))))
    read_bytes += static_cast<double>(response.observation.bytes.size());

  EXPECT_EQ(get_status().failover_count(), 0);
  EXPECT_EQ(read_bytes, kReaderCount * trip_size);
  EXPECT_GT(read_bytes / to_seconds(simulator.get_time() - start_time), 0.9 * kLinkBytesPerSecond);
}

TEST_F(FalseFailoverTest, PlannedMoveLeavesHealthOk) {
  append_chunks(4);
  simulator.run_for(2s);
  const Node& owner = get_gateway(/*is_owner=*/true);
  cluster.request_drain(owner, /*is_draining=*/true);
  for (const Duration end_time = simulator.get_time() + 2s; simulator.get_time() < end_time;) {
    const pb::ClusterStatus status = get_status();
    ASSERT_EQ(status.health(), "ok") << status.problems(0).code();
  }
  EXPECT_NE(&get_gateway(/*is_owner=*/true), &owner);
}

class ManyTargetsTest : public FalseFailoverTest {
 protected:
  ManyTargetsTest()
      : FalseFailoverTest({.target_count = 640,
                           .failure_domain_count = 8,
                           .geometry{.zone_count = 32, .zone_capacity_bytes = 128 << 10},
                           .target{.scrub_interval = 1h}}) {}
};

TEST_F(ManyTargetsTest, OpeningARangeAtALowPacketRateCausesNoFailover) {
  simulator.run_for(5s);
  append_chunks(1);
  const uint64_t initial_failover_count = get_status().failover_count();
  const Node& next_owner = get_gateway(/*is_owner=*/false);
  cluster.get_network().limit_packet_rate(next_owner.process, 1000);
  cluster.request_drain(get_gateway(/*is_owner=*/true), /*is_draining=*/true);
  simulator.run_for(5s);

  EXPECT_EQ(get_status().failover_count(), initial_failover_count);
  EXPECT_EQ(get_status().ranges(0).state(), "serving");
  EXPECT_EQ(&get_gateway(/*is_owner=*/true), &next_owner);
}

}  // namespace
}  // namespace zonestore::simulation
