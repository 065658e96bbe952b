#pragma once

#include <gmock/gmock.h>

#include <span>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {

// By default two gateways and six targets with one range, one bucket and one trip. Every checker runs until the end of
// the test. The environment variable ZONESTORE_TRACE prints the trace.
class ScenarioTest : public testing::Test, public TestHarness {
 protected:
  static constexpr uint64_t kChunkSize = 65536;

  explicit ScenarioTest(const ClusterConfig& config = {})
      : TestHarness(get_scenario_seed(), config, get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
  }

  void TearDown() override {
    check_history(min_expiry_age);
    EXPECT_THAT(simulator.get_violation().value_or(""), expected_violation);
  }

  // Appends the next chunk of the trip.
  Response append_chunk(CallOptions options = {}) {
    const Request request{
        .kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), kChunkSize), .append_offset = trip_size};
    Response response = run_task(client.execute_request(trip, request, options));
    if (response.outcome == Outcome::kSucceeded) trip_size += kChunkSize;
    return response;
  }

  void append_chunks(int count) {
    for (; count > 0; --count) {
      const Response response = append_chunk();
      ASSERT_EQ(response.outcome, Outcome::kSucceeded) << response.error.value_or(Error()).message;
    }
  }

  void expect_complete_trip(CallOptions options = {}) {
    const Response response =
        run_task(retry_until_definite("read the trip", 10s, [&] { return client.get_object(trip, {}, options); }));
    EXPECT_EQ(response.observation.bytes.size(), trip_size);
  }

  void put_object(std::string key, uint64_t size) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)};
    ASSERT_EQ(run_task(client.execute_request({kMainBucket, std::move(key)}, request)).outcome, Outcome::kSucceeded);
  }

  Response delete_object(std::string key) {
    return run_task(
        client.execute_request({kMainBucket, std::move(key)}, {.kind = RequestKind::kDelete}, {.timeout = 100ms}));
  }

  // Calls `on_probe` in the first process that executes the probe.
  void run_until_probe(std::string_view probe_name, const std::function<void(Process&)>& on_probe) {
    bool has_run = false;
    simulator.on_probe = [&](Process& process, std::string_view name) {
      if (name == probe_name && !std::exchange(has_run, true)) on_probe(process);
    };
    EXPECT_TRUE(simulator.run_until([&] { return has_run; }, 30s)) << probe_name;
    simulator.on_probe = nullptr;
  }

  void start_task(TaskScope& scope, std::function<Task<>()> task) {
    cluster.get_client_process().deliver_input([&] { scope.spawn(std::move(task)); });
  }

  void run_until_request(uint16_t method_id) {
    bool is_sent = false;
    cluster.get_network().on_idempotent_request = [&](uint16_t id, Simulator::Action) { is_sent |= id == method_id; };
    EXPECT_TRUE(simulator.run_until([&] { return is_sent; }, 30s)) << method_id;
    cluster.get_network().on_idempotent_request = nullptr;
  }

  std::vector<Node*> locate_trip() { return locate_first_segment(trip); }

  void destroy_target(Node& target) {
    target.process.crash_process();
    for (SimulatedMedia& drive : target.drives) durability.replace_drive(drive, [&] { drive.wipe_content(); });
  }

  // Corrupts `byte_count` random bytes in each full zone of the target's first drive.
  void damage_full_zones(Node& target, int byte_count) {
    SimulatedMedia& drive = target.drives.front();
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (drive.get_zone_table().get_zone_info(zone_id).state != ZoneState::kFull) continue;
      durability.declare_zone_damaged(drive, zone_id);
      for (int count = 0; count < byte_count; ++count) drive.inject_bit_rot(zone_id);
    }
  }

  const ObjectName trip{kMainBucket, "trip"};
  uint64_t trip_size = 0;
  std::optional<Duration> min_expiry_age;
  testing::Matcher<std::string> expected_violation = testing::IsEmpty();
};

}  // namespace zonestore::simulation
