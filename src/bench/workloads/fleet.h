#pragma once

#include "bench/workload.h"
#include "bench/workloads/retention_queue.h"

namespace zonestore::bench {

enum class KeyPattern : uint8_t { kVehicle, kDate, kAscending };

// Sizes and counts are totals over all generators. A ratio is per append unless stated. See docs/benchmark.md.
struct FleetOptions {
  uint64_t live_bytes = 0;
  double warmup_multiple = 2;
  DeletionPattern deletion_pattern = DeletionPattern::kMixed;
  KeyPattern key_pattern = KeyPattern::kVehicle;
  bool is_appends_only = false;
  bool has_vehicle_connections = false;
  bool has_vehicle_credentials = false;

  uint64_t chunk_bytes = 64 << 10;
  uint64_t open_trip_count = 0;  // 0 derives it from `live_bytes`.
  double open_share = 1.0 / 6;
  double fast_share = 0.01;
  double fast_factor = 20;
  double duplicate_share = 0.01;
  double backlog_share = 0.02;
  uint64_t backlog_group_size = 8;
  uint64_t backlog_chunk_count = 8;
  uint64_t full_size_trip_count = 2;

  double read_ratio = 1.15;  // Bytes read per byte appended.
  double zipf_exponent = 0.99;
  double range_read_share = 0.1;
  double tail_read_share = 0.1;
  uint64_t partial_read_bytes = 1 << 20;

  double put_ratio = 0.1;
  double get_ratio = 0.02;
  double head_ratio = 0.02;
  double list_ratio = 0.002;
  double overwrite_share = 0.02;
  uint64_t min_object_bytes = 1 << 10;
  uint64_t max_object_bytes = 64 << 10;
};

Result<WorkloadDefinition> define_fleet_workload(FleetOptions options);

}  // namespace zonestore::bench
