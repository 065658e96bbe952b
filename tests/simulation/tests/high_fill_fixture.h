#pragma once

#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {

inline constexpr uint64_t kSmallObjectSize = 31'000;
inline constexpr uint64_t kLargeObjectSize = 3 << 20;
inline constexpr uint64_t kLargeObjectCount = 4;
inline constexpr Duration kLargePutInterval = 2s;
inline constexpr Duration kDriveLatency = 2ms;
inline constexpr Duration kMaxWait = 10s;  // Promise P4.

inline ClusterConfig make_high_fill_config() {
  ClusterConfig config{.controller_count = 3,
                       .gateway_count = 4,
                       .gateway_thread_count = 2,
                       .target_count = 12,
                       .failure_domain_count = 6,
                       .drive_count = 2,
                       .geometry{.zone_count = 192, .zone_capacity_bytes = 512 << 10},
                       .max_network_latency = 4ms};
  config.target.scrub_interval = 1h;
  return config;
}

inline ClusterConfig make_small_config(size_t target_count, DriveGeometry geometry, size_t gateway_count) {
  ClusterConfig config = make_high_fill_config();
  config.gateway_count = gateway_count;
  config.gateway_thread_count = config.drive_count = 1;
  config.target_count = config.failure_domain_count = target_count;
  config.geometry = geometry;
  return config;
}

inline void set_drive_latency(Node& target, Duration latency) {
  for (SimulatedMedia& drive : target.drives) {
    drive.get_faults().min_latency = latency / 2;
    drive.get_faults().max_latency = latency;
  }
}

// Overwrites at a constant rate, which uses the free zones above the reserve in about two seconds.
class HighFillTest : public testing::Test, public TestHarness {
 protected:
  explicit HighFillTest(const ClusterConfig& config = make_high_fill_config())
      : TestHarness(get_scenario_seed(), config, get_scenario_trace_level()), usable_bytes(config.get_usable_bytes()) {
    run_task(create_bucket(kMainBucket));
  }

  static std::string make_small_key(uint64_t index) { return fmt::format("{:02}/{}", index % 97, index); }

  // Skips paused gateways and retries on the next one, as a load balancer would.
  Task<> put_object(std::string key, uint64_t size) {
    const Duration start_time = simulator.get_time();
    const std::vector<Node*>& gateways = cluster.get_nodes(Role::kGateway);
    const Buffer body = make_body(client.allocate_id(), size);
    for (uint64_t gateway_index = simulator.get_random().draw_integer(0, gateways.size() - 1);; ++gateway_index) {
      Node* gateway = gateways[gateway_index % gateways.size()];
      if (gateway->process.is_paused()) continue;
      const Response response = co_await client.execute_request(
          {kMainBucket, key}, {.kind = RequestKind::kPut, .writer_id = client.allocate_id(), .body = body},
          {.gateway = gateway, .timeout = 5s});
      const Duration wait = simulator.get_time() - std::max(start_time, outage_end_time);
      longest_wait = std::max(longest_wait, wait);
      if (!response.error || wait > kMaxWait) co_return;
      if (response.has_error(ErrorCode::kNoSpace)) {
        ++no_space_count;
        co_return;
      }
      if (response.has_error(ErrorCode::kOverloaded)) ++overload_count;
      co_await cluster.get_client_process().sleep_for(200ms);
    }
  }

  Task<> fill_cluster(double fill_fraction) {
    const auto object_limit =
        static_cast<uint64_t>(fill_fraction * static_cast<double>(usable_bytes) / kSmallObjectSize);
    TaskScope writers;
    for (int count = 0; count < 16; ++count) {
      writers.spawn([&]() -> Task<> {
        while (object_count < object_limit) co_await put_object(make_small_key(object_count++), kSmallObjectSize);
      });
    }
    co_await writers.join_tasks();
    for (Node* target : cluster.get_nodes(Role::kTarget)) set_drive_latency(*target, kDriveLatency);
  }

  Task<> overwrite_objects(Duration duration, Duration small_put_interval = 5ms) {
    Random& random = simulator.get_random();
    TaskScope puts;
    for (Duration time{}; time < duration; time += small_put_interval) {
      puts.spawn(put_object(make_small_key(random.draw_integer(0, object_count - 1)), kSmallObjectSize));
      if (time % kLargePutInterval == 0s) {
        puts.spawn(
            put_object(fmt::format("{}/large", 2 * random.draw_integer(1, kLargeObjectCount)), kLargeObjectSize));
      }
      co_await cluster.get_client_process().sleep_for(small_put_interval);
    }
    co_await puts.join_tasks();
  }

  pb::ClusterStatus get_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  void expect_fill_within_promise() {
    const pb::ClusterStatus status = get_status();
    EXPECT_LE(status.live_bytes(), 0.85 * status.capacity_bytes());
  }

  // `overwrite_objects` at `put_interval` is within the cluster's capacity.
  void expect_prompt_writes(Duration duration, Duration put_interval) {
    run_task(overwrite_objects(duration, put_interval));
    EXPECT_LE(to_seconds(longest_wait), 2);
    EXPECT_EQ(no_space_count, 0);
  }

  void erase_stopped_targets() {
    for (Node* target : cluster.get_nodes(Role::kTarget)) {
      if (target->process.is_running()) continue;
      for (SimulatedMedia& drive : target->drives) durability.replace_drive(drive, [&] { drive.wipe_content(); });
    }
  }

  const uint64_t usable_bytes;
  uint64_t object_count = 0;
  Duration outage_end_time{};
  Duration longest_wait{};
  uint64_t no_space_count = 0;
  uint64_t overload_count = 0;
};

}  // namespace zonestore::simulation
