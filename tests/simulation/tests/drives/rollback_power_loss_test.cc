#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kChunkSize = 65536;
constexpr uint64_t kChunkCount = 21;

struct Schedule {
  // Of the two targets whose replicas are intact: their start after the other targets, and their drives' latency.
  Duration intact_start_delay{};
  Duration intact_drive_latency = 100us;
};

// Every node loses power, and one drive of the open log segment returns as it was 20 s earlier.
class PowerLossRun : TestHarness {
 public:
  explicit PowerLossRun(uint64_t seed)
      : TestHarness(seed, {.geometry{.zone_count = 64, .zone_capacity_bytes = 16 << 20}}, get_scenario_trace_level()) {}

  // Returns a description of the loss, or nothing. The targets start `target_delay` after the other nodes.
  Problem find_loss(const Schedule& schedule, Duration target_delay) {
    run_task(create_bucket(kMainBucket));
    append_chunk(0);
    const std::vector<Node*> log_targets = locate_first_segment(trip_);
    SimulatedMedia& drive = log_targets[0]->drives.front();
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    for (uint64_t index = 1; index < kChunkCount; ++index) {
      simulator.run_for(1s);
      append_chunk(index);
    }
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
    durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });

    for (Node& node : cluster.get_nodes()) {
      Duration delay = node.role == Role::kTarget ? target_delay : 0s;
      if (&node == log_targets[1] || &node == log_targets[2]) {
        delay += schedule.intact_start_delay;
        DriveFaults& faults = node.drives.front().get_faults();
        faults.min_latency = faults.max_latency = schedule.intact_drive_latency;
      }
      simulator.schedule_event(10s + delay, [&node] { node.process.start_process(); });
    }
    simulator.run_for(target_delay + schedule.intact_start_delay + 40s);

    const Response response =
        run_task(retry_until_definite("read the trip", 10s, [&] { return client.get_object(trip_); }));
    const auto status = run_task(cluster.get_admin_client().get_status()).value_or(pb::ClusterStatus());
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
    const uint64_t chunk_count = response.observation.bytes.size() / kChunkSize;
    if (chunk_count == kChunkCount) return std::nullopt;
    return fmt::format("GET returns {} of {} chunks with health={}", chunk_count, kChunkCount, status.health());
  }

 private:
  void append_chunk(uint64_t index) {
    const Request request{.kind = RequestKind::kAppend,
                          .body = make_body(client.allocate_id(), kChunkSize),
                          .append_offset = index * kChunkSize};
    ASSERT_EQ(run_task(client.execute_request(trip_, request)).outcome, Outcome::kSucceeded);
  }

  const ObjectName trip_{kMainBucket, "trip"};
};

// One run for each whole number of seconds from the start of the gateways to that of the targets.
void expect_no_loss(const Schedule& schedule, int run_count = 60) {
  std::map<std::string, std::vector<int>> delays_by_loss;
  for (int delay_s = 0; delay_s < run_count; ++delay_s) {
    if (const auto loss = PowerLossRun(get_scenario_seed() + delay_s).find_loss(schedule, delay_s * 1s))
      delays_by_loss[*loss].push_back(delay_s);
  }
  for (const auto& [loss, delays] : delays_by_loss)
    ADD_FAILURE() << fmt::format("{} in {} of {} runs: target_delay_s={}", loss, delays.size(), run_count, delays);
}

TEST(RollbackPowerLossTest, IntactTargetsStart500MsLater) { expect_no_loss({.intact_start_delay = 500ms}); }

TEST(RollbackPowerLossTest, IntactTargetsStart3SecondsLater) { expect_no_loss({.intact_start_delay = 3s}); }

TEST(RollbackPowerLossTest, IntactTargetsStart10SecondsLater) { expect_no_loss({.intact_start_delay = 10s}); }

// Two targets need longer to mount, and to scan the zone, which has no footer.
TEST(RollbackPowerLossTest, AllTargetsStartTogether) { expect_no_loss({.intact_drive_latency = 100ms}); }

TEST(RollbackPowerLossTest, IntactTargetsStart10MinutesLater) {
  expect_no_loss({.intact_start_delay = 10min}, /*run_count=*/2);
}

}  // namespace
}  // namespace zonestore::simulation
