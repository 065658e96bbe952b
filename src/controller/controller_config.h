#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "runtime/runtime.h"

namespace zonestore {

// Load is measured in requests per second, plus one for each 64 KiB written per second.
struct BalancerConfig {
  Duration interval = 250ms;
  // A range is changed only after its load has been measured for this long.
  Duration min_measurement_time = 750ms;

  // A thread is overloaded above both min_thread_load and overload_ratio times the mean. Unless it has twice the
  // mean, it must stay so for overload_duration, or longer after repeated changes.
  double min_thread_load = 100;
  double overload_ratio = 1.18;
  Duration overload_duration = 2s;
  // A thread is saturated once its requests have waited far longer than the others' for saturation_duration. It is then
  // overloaded at a lower ratio, and at once.
  Duration saturation_duration = 1s;
  double saturated_overload_ratio = 1.08;
  // After an initial burst, load causes at most one round of changes in this time.
  Duration rebalance_period = 4s;
  // The same for threads with spare capacity, whose requests gain nothing from a change until the load grows.
  Duration optional_rebalance_period = 60s;

  uint64_t split_index_bytes = uint64_t{1} << 30;
  // Neighbours merge when both have been cold for merge_delay and their indexes together are below this size.
  uint64_t merge_index_bytes = uint64_t{256} << 20;
  Duration merge_delay = 30s;

  // A range costs about six segments, open or below the floors, so a small cluster cannot afford one per thread.
  // This limits that cost to 7% of the zones. At 85% fill, targets' fixed floors and garbage need the other 8%.
  uint32_t required_segments_per_range = 85;
  // Further limits on the range count, beyond one range per gateway thread.
  uint32_t min_segments_per_range = 300;
  uint32_t active_segments_per_range = 4;  // 0 ignores the drives' active zone limit.
  uint32_t max_ranges_per_thread = 4;      // Not counting the ranges that index size requires.
};

struct ControllerConfig {
  std::string name = "controller";  // Unique among the controllers, and the same after a restart.

  // The active controller rewrites the leader key at this interval. Another one takes over when the key has not
  // changed for election_timeout, or sooner if the active one refuses connections.
  Duration renewal_interval = 300ms;
  Duration election_timeout = 2s;
  // The least failure timeout while the controller's own links may be at fault: it hears fewer than half of the nodes,
  // or witnesses reach the silent one. A better connected standby takes over sooner.
  Duration isolation_timeout = 3s;

  // Both intervals grow by one factor if the members would otherwise send more heartbeats per second than this. A
  // heartbeat costs the controller three packets.
  double max_heartbeat_rate = 600;
  Duration gateway_heartbeat_interval = 200ms;
  Duration gateway_failure_timeout = 1200ms;
  Duration target_heartbeat_interval = 400ms;
  Duration target_failure_timeout = 2500ms;
  // How long a target that witnesses reach stays in service without a heartbeat. A better connected standby takes over
  // sooner.
  Duration unheard_target_timeout = 10s;
  // How long a target may be down before its replicas count as lost. See get_restart_grace_period() for the default.
  std::optional<Duration> restart_grace_period;

  // A range without progress is assigned again after stall_timeout, which exceeds recovery's longest wait for an
  // optional summary, or after partitioned_stall_timeout if its owner cannot reach targets that the controller hears.
  // Both double with each consecutive attempt.
  Duration stall_timeout = 7s;
  Duration partitioned_stall_timeout = 1s;

  // How long every range must report full redundancy before a stale drive may be erased.
  Duration drive_release_delay = 3s;
  // Drive write counts are stored in etcd at this interval, and when their target goes down.
  Duration drive_persist_interval = 30s;

  // How long turnover has to even out a drive's fill before replicas are moved.
  Duration fill_balance_delay = 30s;

  BalancerConfig balancer;
};

}  // namespace zonestore
