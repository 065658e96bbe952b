#pragma once

#include <cstdint>
#include <vector>

namespace zonestore {

// What the state of the whole cluster means for the backlogs of one range.
struct EventLimits {
  // Those that have reached their limit in all ranges together. See make_backlog_id().
  std::vector<uint64_t> full_backlog_ids;
  // The range's share of the capacity that live data leaves. Free zones understate it, because GC frees them on demand.
  uint64_t spare_bytes = 0;
};

}  // namespace zonestore
