#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kObjectSize = 60'000;
constexpr uint64_t kObjectCount = 4000;

// A segment's transfer time is 16 s, as with zones of 1 GiB and a repair rate of 64 MiB/s.
ClusterConfig make_config() {
  ClusterConfig config{.geometry{.zone_count = 2048, .zone_capacity_bytes = 256 << 10}, .target = TargetConfig()};
  config.gateway.maintenance.repair_bytes_per_second = config.geometry.zone_capacity_bytes / 16;
  config.controller.balancer.min_thread_load = 1e9;  // The range never splits.
  config.target.scrub_interval = 24h;
  return config;
}

// Two targets are lost, which leaves many segments with one replica. The parameter selects whether their hosts
// refuse connections, or are silent.
class RepairStarvationTest : public testing::TestWithParam<bool>, public TestHarness {
 protected:
  RepairStarvationTest() : TestHarness(get_scenario_seed(), make_config(), get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
    simulator.run_for(2s);
    std::vector<std::string> body_prefixes;
    for (uint64_t index = 0; index < kObjectCount; ++index) body_prefixes.push_back(put_object(index));
    holders = find_most_common_holders();
    // The drain only keeps the surviving holder, which will be slow, from being a destination. It moves the first
    // segments at once, so the sample is the next one in the repair queue.
    cluster.request_drain(*holders[0], /*is_draining=*/true);
    simulator.run_for(2s);
    while (!std::ranges::is_permutation(locate_first_segment(make_name(sample_index)), holders)) ++sample_index;
    sample_bytes = body_prefixes.at(sample_index);
  }

  // Returns the first bytes of the body.
  std::string put_object(uint64_t index) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kObjectSize)};
    EXPECT_EQ(run_task(client.execute_request(make_name(index), request)).outcome, Outcome::kSucceeded);
    return request.body.to_string().substr(0, 64);
  }

  // The holders of a fixed object may share no other segment, which would leave no queue.
  std::vector<Node*> find_most_common_holders() {
    const auto get_name = [](const Node* node) { return node->process.get_name(); };
    std::map<std::vector<Node*>, size_t> object_counts;
    std::vector<Node*> most_common;
    for (uint64_t index = 0; index < kObjectCount; ++index) {
      std::vector<Node*> targets = locate_first_segment(make_name(index));
      std::ranges::sort(targets, {}, get_name);
      const size_t highest_count = object_counts[most_common];
      if (++object_counts[targets] > highest_count) most_common = targets;
    }
    return most_common;
  }

  static ObjectName make_name(uint64_t index) { return {kMainBucket, std::to_string(index)}; }

  // Flips one bit of one object on the surviving holder.
  void corrupt_sample() {
    SimulatedMedia& drive = holders[0]->drives.front();
    for (ZoneId zone_id = 0; zone_id < make_config().geometry.zone_count; ++zone_id) {
      const size_t offset = drive.read_durable_bytes(zone_id).view().find(sample_bytes);
      if (offset == std::string_view::npos) continue;
      durability.declare_zone_damaged(drive, zone_id);
      ASSERT_TRUE(drive.corrupt_byte(zone_id, offset));
      return;
    }
    FAIL() << "no zone holds the sample";
  }

  // Reads from the surviving holder are slow, so that an unpaced copy takes about a second, as one of 1 GiB does.
  // The timeout allows for a little under four concurrent copies. Placement decides how many segments need one.
  void expect_second_copies(size_t max_single_copy_count = 4) {
    Duration timeout = 5s;
    for (uint64_t index = 0; index < kObjectCount; ++index) {
      if (std::ranges::is_permutation(locate_first_segment(make_name(index)), holders)) timeout += 300ms / 4;
    }
    DriveFaults& faults = holders[0]->drives.front().get_faults();
    faults.min_latency = faults.max_latency = 500ms;
    for (Node* target : {holders[1], holders[2]})
      GetParam() ? target->process.crash_process() : cluster.cut_power(*target);
    simulator.on_probe = [&](Process&, std::string_view name) { ++probe_counts[name]; };
    simulator.run_for(timeout);
    simulator.on_probe = nullptr;

    size_t single_copy_count = 0;
    for (uint64_t index = 0; index < kObjectCount; ++index)
      single_copy_count += locate_first_segment(make_name(index)).size() == 1 ? 1 : 0;
    // A segment holds four objects.
    EXPECT_LE(single_copy_count, max_single_copy_count)
        << "committed_count=" << probe_counts["repair.committed"] << " failed_count=" << probe_counts["repair.failed"];
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  std::map<std::string_view, int> probe_counts;
  uint64_t sample_index = 10;
  std::string sample_bytes;
  std::vector<Node*> holders;
};

TEST_P(RepairStarvationTest, OneUnrepairableSegmentDoesNotDelayTheOthers) {
  corrupt_sample();
  expect_second_copies();
  EXPECT_GT(probe_counts["repair.failed"], 0);
}

TEST_P(RepairStarvationTest, LostDeadRecordLeavesNoObjectWithOneCopy) {
  put_object(sample_index);
  corrupt_sample();
  expect_second_copies(/*max_single_copy_count=*/0);
}

TEST_P(RepairStarvationTest, ControlWithoutCorruption) { expect_second_copies(); }

INSTANTIATE_TEST_SUITE_P(, RepairStarvationTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Refusing" : "Silent"; });

}  // namespace
}  // namespace zonestore::simulation
