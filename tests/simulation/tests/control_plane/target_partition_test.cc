#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Property;

constexpr size_t kTargetCount = 9;
constexpr Duration kPutInterval = 10ms;

// Only links between targets fail. Gateways and controllers reach every target.
class TargetPartitionTest : public HighFillTest {
 protected:
  TargetPartitionTest()
      : HighFillTest(make_small_config(kTargetCount, {.zone_count = 128, .zone_capacity_bytes = 512 << 10},
                                       /*gateway_count=*/3)) {
    run_task(fill_cluster(0.72));
    run_task(overwrite_objects(10s, kPutInterval));
  }

  // Sets the links between the first `target_count` targets and the others.
  void set_link_states(size_t target_count, LinkState state) {
    const std::span targets(cluster.get_nodes(Role::kTarget));
    for (const Node* target : targets.first(target_count)) {
      for (const Node* peer : targets.subspan(target_count)) {
        cluster.get_network().set_link_state(target->process, peer->process, state);
        cluster.get_network().set_link_state(peer->process, target->process, state);
      }
    }
  }

  // Most of GC's copies are local, so a failed link may stay unused for a while.
  void overwrite_until_fetch_fails() {
    bool has_failed = false;
    simulator.on_probe = [&](Process&, std::string_view name) { has_failed |= name == "target.copy_source_failed"; };
    for (int count = 0; count < 120 && !has_failed; ++count) run_task(overwrite_objects(1s, kPutInterval));
    simulator.on_probe = nullptr;
    EXPECT_TRUE(has_failed);
  }

  std::vector<std::string> list_unreachable_names() {
    std::vector<std::string> names;
    const pb::ClusterStatus status = get_status();
    for (const auto& node : status.nodes()) {
      if (node.state() == "unreachable") names.push_back(node.name());
    }
    return names;
  }

  void expect_only_status_problem() {
    for (int count = 0; count < 10; ++count) {
      run_task(overwrite_objects(500ms, 50ms));
      EXPECT_THAT(list_unreachable_names(), IsEmpty());
    }
    EXPECT_THAT(get_status().problems(), Contains(Property(&pb::ClusterStatus::Problem::code, "peer_unreachable")));
  }

  void TearDown() override { EXPECT_EQ(simulator.get_violation().value_or(""), ""); }
};

TEST_F(TargetPartitionTest, GcContinuesWithOnePartitionedTarget) {
  set_link_states(/*target_count=*/1, LinkState::kDropping);
  overwrite_until_fetch_fails();
  run_task(overwrite_objects(25s, kPutInterval));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(no_space_count, 0);
  EXPECT_THAT(list_unreachable_names(), IsEmpty());
  const std::string& name = cluster.get_nodes(Role::kTarget).front()->process.get_name();
  EXPECT_THAT(get_status().problems(),
              Contains(Property(&pb::ClusterStatus::Problem::description, testing::HasSubstr(name + " to "))));

  set_link_states(/*target_count=*/1, LinkState::kConnected);
  run_task(overwrite_objects(5s, kPutInterval));
  EXPECT_THAT(list_unreachable_names(), IsEmpty());
  run_task(wait_for_redundancy(30s));
  EXPECT_THAT(get_status().problems(),
              testing::Not(Contains(Property(&pb::ClusterStatus::Problem::code, "peer_unreachable"))));
}

TEST_F(TargetPartitionTest, BothHalvesStayUp) {
  set_link_states(kTargetCount / 2, LinkState::kDropping);
  overwrite_until_fetch_fails();
  expect_only_status_problem();
}

TEST_F(TargetPartitionTest, AllTargetsStayUpIfNoLinkWorks) {
  for (size_t count = 1; count < kTargetCount; ++count) set_link_states(count, LinkState::kDropping);
  overwrite_until_fetch_fails();
  run_task(overwrite_objects(4s, kPutInterval));
  expect_only_status_problem();
}

TEST_F(TargetPartitionTest, PartitionedTargetStaysUpIfTwoOthersFail) {
  set_link_states(/*target_count=*/1, LinkState::kDropping);
  overwrite_until_fetch_fails();
  run_task(overwrite_objects(3s, kPutInterval));
  for (const size_t index : {1, 2}) cluster.cut_power(*cluster.get_nodes(Role::kTarget).at(index));
  run_task(overwrite_objects(5s, 500ms));
  expect_only_status_problem();
}

TEST_F(TargetPartitionTest, GcContinuesWithTwoHalves) {
  set_link_states(kTargetCount / 2, LinkState::kDropping);
  overwrite_until_fetch_fails();
  run_task(overwrite_objects(30s, kPutInterval));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(no_space_count, 0);
}

TEST_F(TargetPartitionTest, WritesContinueIfTheOtherTargetsAreFull) {
  set_link_states(/*target_count=*/1, LinkState::kDropping);
  overwrite_until_fetch_fails();
  run_task(overwrite_objects(3s, kPutInterval));
  run_task(fill_cluster(0.78));
  run_task(overwrite_objects(15s, kPutInterval));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
}

}  // namespace
}  // namespace zonestore::simulation
