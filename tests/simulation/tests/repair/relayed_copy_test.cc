#include <set>

#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

class RelayedCopyTest : public HighFillTest {
 protected:
  static constexpr Duration kPutInterval = 10ms;

  RelayedCopyTest()
      : HighFillTest(make_small_config(/*target_count=*/6, {.zone_count = 192, .zone_capacity_bytes = 512 << 10},
                                       /*gateway_count=*/1)) {
    run_task(fill_cluster(0.75));
    simulator.on_probe = [this](Process& process, std::string_view name) {
      if (name == "gc.survivors_copied") ++copy_count;
      if (name == "target.copy_relayed") relays.push_back(&process);
    };
  }

  void TearDown() override { EXPECT_EQ(simulator.get_violation().value_or(""), ""); }

  void set_drive_latencies(Duration latency) {
    for (Node* target : cluster.get_nodes(Role::kTarget)) set_drive_latency(*target, latency);
  }

  size_t copy_count = 0;
  std::vector<const Process*> relays;
};

TEST_F(RelayedCopyTest, FastDrivesCopyLocally) {
  set_drive_latencies(500us);
  expect_prompt_writes(6s, kPutInterval);
  EXPECT_GT(copy_count, 0);
  EXPECT_THAT(relays, testing::IsEmpty());
}

TEST_F(RelayedCopyTest, BusyDrivesShareTheReadsAndSurviveAPausedTarget) {
  set_drive_latencies(8ms);
  run_task(overwrite_objects(10s, kPutInterval));
  EXPECT_GT(relays.size(), copy_count);
  EXPECT_EQ(std::set(relays.begin(), relays.end()).size(), cluster.get_nodes(Role::kTarget).size());

  Process& target = cluster.get_nodes(Role::kTarget).front()->process;
  target.pause_process();
  run_task(overwrite_objects(2s, kPutInterval));
  target.resume_process();
  EXPECT_LE(longest_wait, kMaxWait);
  EXPECT_EQ(no_space_count, 0);
  run_task(wait_for_redundancy(60s));
}

}  // namespace
}  // namespace zonestore::simulation
