#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "runtime/runtime.h"

namespace zonestore {

struct TargetConfig {
  std::string name;  // Unique in the cluster and stable across restarts. Drives are bound to it.
  std::string failure_domain;

  // A written replica that receives no record for this long is sealed, which frees its active zone slot.
  Duration idle_seal_timeout = 10min;
  // The scrubber verifies each replica once per interval, unless the rate limit (per drive) makes a pass longer.
  Duration scrub_interval = 10min;
  uint64_t scrub_bytes_per_second = uint64_t{4} << 20;
  // Bounds the cache of the record offset tables of finished zones.
  size_t offset_cache_bytes = size_t{256} << 20;
  // The entries in one reply of ReadSummary or ReportZones. Small values make tests cover paging.
  uint32_t max_page_entry_count = 16384;
};

}  // namespace zonestore
