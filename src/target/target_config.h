#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "runtime/runtime.h"

namespace zonestore {

struct TargetConfig {
  std::string name;  // Unique in the cluster and stable across restarts. Drives are bound to it.
  std::string failure_domain;
  std::string rehearsal;  // Empty unless the drives are copies. See DriveMembership.rehearsals.

  // A written replica that receives no record for this long is sealed, which frees its active zone slot.
  Duration idle_seal_timeout = 10min;
  // A drive that was written increments its write count at this interval. A shorter rollback is not detected as stale.
  Duration superblock_interval = 1s;
  // A drive that completes no command for this long is reported as failed.
  Duration drive_timeout = 30s;
  // The pause between two passes of the scrubber over a drive. A pass reads at the rate that covers a full drive in
  // max_scrub_duration, and at least at min_scrub_bytes_per_second.
  Duration scrub_interval = 10min;
  Duration max_scrub_duration = 6 * 24h;
  uint64_t min_scrub_bytes_per_second = uint64_t{4} << 20;
  // Bounds the cached record offset tables (8 bytes per record) and summaries of finished zones.
  size_t offset_cache_bytes = size_t{512} << 20;
  size_t summary_cache_bytes = size_t{64} << 20;
  // Bounds the appends that this target relays at a time. Gateways send the excess directly.
  uint64_t max_relayed_bytes = uint64_t{64} << 20;
  // The entries in one reply of ReadSummary or ReportZones. It bounds an event loop iteration at both ends.
  uint32_t max_page_entry_count = 2048;
};

}  // namespace zonestore
