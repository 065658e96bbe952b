#include "simulation/tests/production_fixture.h"

#include "cluster/coordinator_keys.h"
#include "controller/root_partition.h"
#include "protocol/keys.h"
#include "protocol/range_methods.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr size_t kRangesPerThread = 3;

}  // namespace

bool is_full_scale() { return std::getenv("ZONESTORE_FULL_SCALE") != nullptr; }  // NOLINT(concurrency-mt-unsafe)

ClusterConfig make_production_config() {
  const size_t divisor = is_full_scale() ? 1 : 8;
  ClusterConfig config{.controller_count = 5,
                       .gateway_count = 48 / divisor,
                       .gateway_thread_count = 16,
                       .target_count = 320 / divisor,
                       .failure_domain_count = 8,
                       .drive_count = 12,
                       .geometry{.zone_count = 128, .zone_capacity_bytes = 4 << 20, .block_size = 4096},
                       .cpu = CpuModel{.event_cost = 15us, .adds_measured_time = is_full_scale()}};
  // The ranges keep their intervals, as if their indexes had production's size.
  config.controller.balancer = {.min_thread_load = 1e9, .merge_index_bytes = 0, .min_segments_per_range = 32};
  config.target.scrub_interval = 24h;
  return config;
}

ProductionTest::ProductionTest(const ClusterConfig& cluster_config)
    : TestHarness(get_scenario_seed(), cluster_config, get_scenario_trace_level()),
      config(cluster_config),
      range_count(kRangesPerThread * config.gateway_count * config.gateway_thread_count) {
  // That check would parse every root at each reset.
  durability.ignore_roots();
  wait_until_healthy(60s);
  run_task(create_bucket(kMainBucket));
  split_first_range();
  wait_for_ranges(60s);
  for (size_t index = 0; index < kObjectsPerRange; ++index) put_objects(index, /*size=*/100);
  wait_until_healthy(120s);
  print_cpu_statistics("setup");
}

void ProductionTest::TearDown() {
  check_history();
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

ObjectName ProductionTest::make_object_name(size_t range_index, size_t object_index) {
  return {kMainBucket, fmt::format("{:05}/{}", range_index, object_index)};
}

// The balancer would need minutes for as many splits.
void ProductionTest::split_first_range() {
  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
  simulator.run_for(100ms);
  const pb::RangeRoot root = cluster.read_roots().at(0);
  pb::CloseRangeRequest request;
  request.set_range_id(root.range_id());
  request.set_epoch(root.epoch());
  SimulatedTransport transport(cluster.get_network(), cluster.get_client_process(), "client:2");
  const std::array parents{
      run_task(call_rpc(transport, root.owner().address(), kCloseRange, request, 10s)).value().message.root()};

  CoordinatorStore& store = cluster.get_coordinator_store();
  pb::Bucket bucket;
  ZS_CHECK(bucket.ParseFromString(store.read_key(make_bucket_key(kMainBucket)).value));
  const auto make_boundary = [&](size_t index) {
    return index % range_count == 0 ? "" : make_index_key(bucket.bucket_id(), make_object_name(index, 0).key);
  };
  ZS_CHECK(store.commit_transaction({.writes = {{make_root_key(root.range_id()), std::nullopt}}}).has_value());
  for (size_t index = 0; index < range_count; ++index) {
    const pb::RangeRoot child = derive_root(parents, make_interval(make_boundary(index), make_boundary(index + 1)),
                                            simulator.get_random().draw_bits());
    ZS_CHECK(store.commit_transaction({.writes = {{make_root_key(child.range_id()), child.SerializeAsString()}}})
                 .has_value());
  }
  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.start_process();
}

void ProductionTest::send_to_every_range(const std::function<Task<Response>(size_t, CallOptions)>& send_request) {
  std::vector<Node*> gateways = cluster.get_nodes(Role::kGateway);
  std::erase_if(gateways, [](const Node* gateway) { return !gateway->process.is_running(); });
  const auto send_with_retries = [&](size_t range_index) -> Task<> {
    const Response response = co_await retry_until_definite("send a request to every range", 10s, [&] {
      return send_request(range_index, {.gateway = simulator.get_random().draw_element(gateways)});
    });
    if (response.outcome != Outcome::kSucceeded) simulator.report_violation(response.error.value_or(Error()).message);
  };
  const auto send_all = [&]() -> Task<> {
    TaskScope scope;
    for (size_t range_index = 0; range_index < range_count; ++range_index) scope.spawn(send_with_retries(range_index));
    co_await scope.join_tasks();
  };
  run_task(send_all());
}

void ProductionTest::put_objects(size_t object_index, uint64_t size) {
  send_to_every_range([&](size_t range_index, CallOptions options) {
    const uint64_t id = client.allocate_id();
    return client.execute_request(make_object_name(range_index, object_index),
                                  {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)}, options);
  });
}

void ProductionTest::read_objects(size_t object_index) {
  send_to_every_range([&](size_t range_index, CallOptions options) {
    return client.get_object(make_object_name(range_index, object_index), {}, options);
  });
}

size_t ProductionTest::count_serving_ranges() {
  std::set<uint64_t> boot_ids;
  for (const Node* gateway : cluster.get_nodes(Role::kGateway)) {
    if (gateway->process.is_running()) boot_ids.insert(gateway->gateway_boot_id);
  }
  return std::ranges::count_if(cluster.read_roots(), [&](const pb::RangeRoot& root) {
    return root.recovered_epoch() == root.epoch() && boot_ids.contains(root.owner().boot_id());
  });
}

Duration ProductionTest::wait_for_ranges(Duration timeout) {
  const Duration start_time = simulator.get_time();
  while (count_serving_ranges() < range_count && !simulator.get_violation()) {
    if (simulator.get_time() - start_time >= timeout) {
      simulator.report_violation(
          fmt::format("{} of {} ranges serve after {}s", count_serving_ranges(), range_count, to_seconds(timeout)));
    }
    simulator.run_for(50ms);
  }
  return simulator.get_time() - start_time;
}

void ProductionTest::wait_until_healthy(Duration timeout) {
  run_task(retry_until_success("reach health=ok", timeout, [&]() -> Task<Problem> {
    const Result<pb::ClusterStatus> status = co_await cluster.get_admin_client().get_status();
    if (!status) co_return status.error().message;
    if (status->health() != "ok") co_return status->problems(0).description();
    const bool has_every_node = std::cmp_equal(status->nodes_size(), config.gateway_count + config.target_count);
    co_return has_every_node ? Problem() : fmt::format("node_count={}", status->nodes_size());
  }));
}

pb::ClusterStatus ProductionTest::fetch_status() {
  return run_task(cluster.get_admin_client().get_status()).value_or(pb::ClusterStatus());
}

void ProductionTest::print_cpu_statistics(std::string_view phase) {
  const Duration elapsed = simulator.get_time() - std::exchange(statistics_start_time_, simulator.get_time());
  std::string line = fmt::format("phase={} virtual_s={:.2f}", phase, to_seconds(elapsed));
  for (const auto& [role, name] : {std::pair(Role::kController, "controller"), std::pair(Role::kGateway, "gateway"),
                                   std::pair(Role::kTarget, "target")}) {
    CpuStatistics highest;
    for (Node* node : cluster.get_nodes(role)) {
      const CpuStatistics statistics = node->process.take_cpu_statistics();
      highest.busy_time = std::max(highest.busy_time, statistics.busy_time);
      highest.longest_event_time = std::max(highest.longest_event_time, statistics.longest_event_time);
    }
    line +=
        fmt::format(" {0}_cores={1:.2f} {0}_event_ms={2:.1f}", name,
                    to_seconds(highest.busy_time) / to_seconds(elapsed), 1000 * to_seconds(highest.longest_event_time));
  }
  if (is_full_scale() && elapsed > 0s) fmt::print(stderr, "{}\n", line);
}

}  // namespace zonestore::simulation
