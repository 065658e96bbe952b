#pragma once

#include <algorithm>
#include <cstdint>

#include "segment/target_monitor.h"

namespace zonestore {

// Returns how many of `max_bytes` a range may use for index entries that deletions add without admission. Without free
// zones for the entries and their merge, they stay within the margin that a checkpoint leaves in its segment.
inline uint64_t compute_index_budget(const TargetMonitor& targets, uint64_t max_bytes) {
  const uint64_t zone_bytes = std::max<uint64_t>(targets.get_zones().get_zone_capacity_bytes(), 1);
  const uint64_t min_bytes = std::min(max_bytes, zone_bytes / 16);
  uint64_t byte_count = max_bytes;
  while (byte_count > min_bytes && !targets.get_zones().has_data_zones(4 * (1 + (byte_count / zone_bytes))))
    byte_count /= 2;
  return byte_count;
}

}  // namespace zonestore
