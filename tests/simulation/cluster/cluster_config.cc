#include "simulation/cluster/cluster_config.h"

#include "format/record_limits.h"

namespace zonestore::simulation {
namespace {

BalancerConfig draw_balancer_config(Random& random, uint32_t segment_count) {
  if (random.draw_boolean(0.15)) return {};
  const uint64_t split_index_bytes = random.draw_boolean(0.3) ? random.draw_log_uniform(32 << 10, 1 << 20) : 1 << 30;
  return {.min_measurement_time = random.draw_duration(250ms, 1s),
          .min_thread_load = random.draw_value({1.0, 10.0, 40.0}),
          .overload_duration = random.draw_duration(250ms, 2s),
          .rebalance_period = random.draw_duration(500ms, 4s),
          .split_index_bytes = split_index_bytes,
          .merge_index_bytes = split_index_bytes / 4,
          .merge_delay = random.draw_duration(500ms, 16s),
          .min_segments_per_range = std::max<uint32_t>(16, segment_count / random.draw_integer(2, 8)),
          .active_segments_per_range = random.draw_value<uint32_t>({3, 4})};
}

GatewayConfig draw_gateway_config(Random& random) {
  GatewayConfig config;
  config.range.max_tail_records = random.draw_log_uniform(8, 1024);
  config.chunk_cache_bytes = config.range.max_tail_records % 4 == 0 ? 256 << 10 : 0;
  config.range.max_tail_segments = random.draw_log_uniform(2, 48);
  config.range.min_segments_to_separate_ages = config.range.max_tail_segments;
  config.range.max_tail_age = random.draw_duration(1s, 16s);
  config.range.min_hedge_delay = random.draw_value<Duration>({500us, 25ms, 25ms});
  config.range.replication = config.range.max_tail_records % 3 == 0 ? Replication::kDirect : Replication::kRelay;
  config.range.index = {.block_bytes = random.draw_log_uniform(256, 32 << 10),
                        .table_bytes = random.draw_log_uniform(2 << 10, 256 << 10),
                        .entries_per_step = random.draw_log_uniform(4, 1024)};
  MaintenanceConfig& maintenance = config.maintenance;
  maintenance.victim_policy = random.draw_value({VictimPolicy::kCostBenefit, VictimPolicy::kGreedy});
  // A high fraction makes GC copy long before the cluster is full.
  maintenance.gc_free_fraction = random.draw_value({0.015, 0.5, 1.0, 8.0});
  maintenance.max_concurrent_evacuations = random.draw_integer(1, 4);
  maintenance.scan_interval = random.draw_duration(250ms, 1s);
  maintenance.zone_report_interval = random.draw_duration(250ms, 1s);
  maintenance.lifecycle.interval = random.draw_duration(500ms, 4s);
  maintenance.lifecycle.day_length = random.draw_log_uniform(250, 8000) * 1ms;
  maintenance.lifecycle.staged_body_timeout = random.draw_duration(2s, 16s);
  return config;
}

TargetConfig draw_target_config(Random& random) {
  TargetConfig config;
  config.idle_seal_timeout = random.draw_duration(2s, 60s);
  config.scrub_interval = random.draw_duration(8s, 32s);
  config.offset_cache_bytes = random.draw_value<size_t>({1 << 10, 1 << 20});
  config.max_page_entry_count = random.draw_log_uniform(4, 1024);
  if (config.max_page_entry_count % 4 == 0) config.max_relayed_bytes = 128 << 10;
  return config;
}

}  // namespace

uint64_t ClusterConfig::get_usable_bytes() const {
  const uint64_t target_bytes = drive_count * geometry.get_capacity_bytes();
  // With exactly three failure domains, the smallest one is the limit.
  if (failure_domain_count == kReplicaCount) return target_count / kReplicaCount * target_bytes;
  return target_count * target_bytes / kReplicaCount;
}

ClusterConfig draw_cluster_config(Random& random, bool has_minimal_capacity) {
  ClusterConfig config{.controller_count = random.draw_integer(1, 3),
                       .gateway_count = random.draw_value<size_t>({1, 2, 2, 3, 3, 4}),
                       .target_count = random.draw_value<size_t>({3, 4, 5, 5, 6, 6, 7, 8}),
                       .drive_count = random.draw_value<size_t>({1, 1, 2, 3}),
                       .max_network_latency = random.draw_duration(100us, 2ms),
                       .gateway = draw_gateway_config(random),
                       .target = draw_target_config(random)};
  config.gateway_thread_count = config.gateway_count <= 2 ? random.draw_integer(1, 2) : 1;
  config.failure_domain_count =
      random.draw_boolean(0.6) ? config.target_count : random.draw_integer(kReplicaCount, config.target_count);

  const uint32_t segment_count = has_minimal_capacity ? random.draw_integer(64, 80) : random.draw_integer(64, 160);
  config.geometry.zone_count = 2 + (segment_count * kReplicaCount / (config.target_count * config.drive_count));
  config.geometry.zone_capacity_bytes = (has_minimal_capacity ? 256 : random.draw_value({256, 256, 384, 1024})) << 10;
  config.geometry.block_size = random.draw_value({512, 512, 4096});
  config.geometry.max_append_bytes = segment_count % 2 == 0 ? kGuaranteedAppendSize : kLargeAppendSize;
  config.geometry.max_active_zone_count =
      config.target_count * config.drive_count >= 8 ? random.draw_value({6, 14}) : 14;
  config.controller.restart_grace_period = random.draw_duration(1s, 20s);
  config.controller.drive_persist_interval = random.draw_duration(2s, 30s);
  config.controller.fill_balance_delay = *config.controller.restart_grace_period / 8;
  config.controller.balancer = draw_balancer_config(random, segment_count);
  return config;
}

}  // namespace zonestore::simulation
