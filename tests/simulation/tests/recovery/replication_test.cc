#include "protocol/relay_messages.h"
#include "protocol/target_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kHedgeDelay = 25ms;
constexpr Duration kMaxResendDuration = 15ms;

ClusterConfig make_config(Replication replication, uint32_t cluster_version = kMaxClusterVersion) {
  ClusterConfig config{.cluster_version = cluster_version, .geometry{.zone_count = 64, .zone_capacity_bytes = 1 << 20}};
  config.gateway.range.replication = replication;
  return config;
}

class ReplicationTest : public ScenarioTest {
 protected:
  explicit ReplicationTest(const ClusterConfig& config = make_config(Replication::kRelay)) : ScenarioTest(config) {
    cluster.get_network().filter_request = [this](uint16_t method_id, const RpcMessage& message) {
      if (method_id == kAppendRecords.id && !message.payload.empty()) ++append_count;
      if (RelayAppendRequest request; method_id == kRelayAppend.id && request.decode(message.header)) {
        ++relayed_count;
        ++relayed_counts[request.replicas[0].target_id];
      }
      return Result<void>();
    };
    simulator.on_probe = [this](Process&, std::string_view name) { ++probe_counts[name]; };
    append_chunks(3);
  }
  ~ReplicationTest() override { simulator.on_probe = nullptr; }

  // Each relayed round causes two of the appends.
  double measure_copies_per_chunk(int chunk_count) {
    append_count = relayed_count = 0;
    append_chunks(chunk_count);
    return static_cast<double>(append_count - relayed_count) / chunk_count;
  }

  Duration measure_append() {
    const Duration start_time = simulator.get_time();
    append_chunks(1);
    return simulator.get_time() - start_time;
  }

  void set_links_between_targets(LinkState state, LinkDefects defects = {}) {
    for (const Node* source : cluster.get_nodes(Role::kTarget)) {
      for (const Node* destination : cluster.get_nodes(Role::kTarget)) {
        if (source == destination) continue;
        cluster.get_network().set_link_state(source->process, destination->process, state);
        cluster.get_network().set_link_defects(source->process, destination->process, defects);
      }
    }
  }

  int append_count = 0;
  int relayed_count = 0;
  std::map<uint32_t, int> relayed_counts;  // By the relay's target id.
  std::map<std::string_view, int> probe_counts;
};

TEST_F(ReplicationTest, GatewaySendsAChunkOnceAndEveryTargetRelays) {
  constexpr int kChunkCount = 1200;
  EXPECT_LT(measure_copies_per_chunk(kChunkCount), 1.1);
  const auto is_fair_share = testing::AllOf(testing::Gt(kChunkCount / 24), testing::Lt(kChunkCount / 3));
  EXPECT_THAT(relayed_counts,
              testing::AllOf(testing::SizeIs(6), testing::Each(testing::Pair(testing::_, is_fair_share))));
  expect_complete_trip();
}

class PausedReplicaTest : public ReplicationTest, public testing::WithParamInterface<size_t> {};

TEST_P(PausedReplicaTest, CostsOneHedgeDelayAndOneSuspicion) {
  Process& target = locate_trip().at(GetParam())->process;
  ASSERT_EQ(measure_copies_per_chunk(1), 1);
  probe_counts.clear();
  target.pause_process();
  EXPECT_LT(measure_append(), kHedgeDelay + kMaxResendDuration);
  for (int count = 0; count < 100; ++count) EXPECT_LT(measure_append(), kMaxResendDuration);
  EXPECT_EQ(probe_counts["log.hedged"], 1);
  EXPECT_EQ(probe_counts["target_monitor.target_suspected"], 1);
  EXPECT_LT(measure_copies_per_chunk(100), 1.3);
}

INSTANTIATE_TEST_SUITE_P(Replicas, PausedReplicaTest, testing::Values(0, 1, 2));

class FailedRelayLinksTest : public ReplicationTest,
                             public testing::WithParamInterface<std::pair<LinkState, LinkDefects>> {};

TEST_P(FailedRelayLinksTest, CostOneHedgeDelayUntilTheyAreRepaired) {
  set_links_between_targets(GetParam().first, GetParam().second);
  for (int count = 0; count < 100; ++count) {
    EXPECT_LT(measure_append(), kHedgeDelay + kMaxResendDuration);
    simulator.run_for(100ms);
  }
  EXPECT_LE(probe_counts["log.hedged"], 1);
  EXPECT_EQ(measure_copies_per_chunk(20), 3);

  set_links_between_targets(LinkState::kConnected);
  simulator.run_for(10s);
  append_chunks(200);
  EXPECT_LT(measure_copies_per_chunk(100), 1.3);
}

INSTANTIATE_TEST_SUITE_P(Faults, FailedRelayLinksTest,
                         testing::Values(std::pair(LinkState::kDropping, LinkDefects()),
                                         std::pair(LinkState::kRefusing, LinkDefects()),
                                         std::pair(LinkState::kConnected, LinkDefects{.max_message_bytes = 1500})));

class DirectReplicationTest : public ReplicationTest {
 protected:
  DirectReplicationTest() : ReplicationTest(make_config(Replication::kDirect)) {}
};

TEST_F(DirectReplicationTest, GatewaySendsAChunkThreeTimes) { EXPECT_EQ(measure_copies_per_chunk(50), 3); }

class OldVersionReplicationTest : public ReplicationTest {
 protected:
  OldVersionReplicationTest() : ReplicationTest(make_config(Replication::kRelay, kMinClusterVersion)) {}
};

TEST_F(OldVersionReplicationTest, RelaysNothing) {
  EXPECT_EQ(measure_copies_per_chunk(50), 3);
  EXPECT_EQ(probe_counts["relay.link_unconfirmed"], 0);
}

}  // namespace
}  // namespace zonestore::simulation
