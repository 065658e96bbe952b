#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "base/metrics.h"
#include "protocol/target.pb.h"
#include "target/lru_cache.h"
#include "target/offset_table.h"
#include "target/replica_index.h"
#include "target/target_config.h"

namespace zonestore {

// What a write is for. Replica kinds come first, in descending priority for active zone slots.
enum class WriteKind : uint8_t { kLog, kCheckpoint, kSurvivor, kRepair, kMetadata };

WriteKind get_write_kind(const pb::ReplicaHeader& header);

struct TargetMetrics {
  TargetMetrics();

  void count_written_bytes(WriteKind kind, size_t size) const;
  void count_copied_bytes(WriteKind kind, bool is_local, size_t size) const;

  prometheus::Counter& foreground_read_bytes;
  prometheus::Counter& background_read_bytes;
  prometheus::Counter& scrubbed_bytes;
  prometheus::Counter& fenced_appends;
  prometheus::Counter& damaged_replicas;
  prometheus::Counter& evicted_replicas;
  prometheus::Counter& zone_resets;
  prometheus::Counter& drive_errors;
  prometheus::Histogram& flush_seconds;
  prometheus::Gauge& free_zones;
  prometheus::Gauge& total_zones;
  prometheus::Gauge& unhealthy_drives;
  std::array<prometheus::Counter*, 5> written_bytes;                // By WriteKind.
  std::array<std::array<prometheus::Counter*, 2>, 2> copied_bytes;  // By (is repair, is local).
};

// What the drives of one target share.
struct TargetContext {
  Runtime& runtime;
  TargetConfig config;
  uint64_t boot_id = 0;
  uint32_t target_id = 0;
  uint64_t log_bytes = 0;  // Written to log replicas since the start.
  std::function<pb::TargetSpace()> get_space;
  TargetMetrics metrics;
  ReplicaIndex replica_index;
  LruCache<OffsetTable> offset_cache{config.offset_cache_bytes};
  LruCache<const ZoneSummary> summary_cache{config.summary_cache_bytes};
};

}  // namespace zonestore
