#pragma once

#include "controller/controller_config.h"
#include "drive/zoned_drive.h"
#include "gateway/gateway_node.h"
#include "protocol/cluster_version.h"
#include "protocol/coding_policy.h"
#include "simulation/environment/process.h"
#include "simulation/environment/random.h"
#include "target/target_config.h"

namespace zonestore::simulation {

struct ClusterConfig {
  uint32_t cluster_version = kMaxClusterVersion;  // At the start.
  CodingPolicy coding_policy{};                   // At the start. It need not leave spare failure domains.
  size_t controller_count = 1;
  size_t gateway_count = 2;
  size_t gateway_thread_count = 1;
  bool gateways_share_host = false;
  size_t target_count = 6;
  size_t stopped_target_count = 0;  // The last ones, which the test starts itself.
  size_t failure_domain_count = 6;  // Nodes are assigned round-robin.
  size_t drive_count = 1;           // Per target.
  DriveGeometry geometry{.zone_count = 64, .zone_capacity_bytes = 256 << 10};
  Duration max_network_latency = 500us;
  std::optional<CpuModel> cpu{};  // A gateway has one core per thread.

  // Names, addresses and ids are set per node.
  ControllerConfig controller;
  GatewayConfig gateway{.chunk_cache_bytes = 0};  // A cached chunk would hide the loss of its replicas.
  TargetConfig target{.scrub_interval = 10s};

  // The data that the drives can hold with one copy in each of three failure domains, without any overhead.
  uint64_t get_usable_bytes() const;
  Duration get_lifecycle_day() const { return gateway.maintenance.lifecycle.day_length; }
};

// Sizes and thresholds are small, so that a short run reaches all of them. The failure detector keeps its defaults.
ClusterConfig draw_cluster_config(Random& random, bool has_minimal_capacity);

}  // namespace zonestore::simulation
