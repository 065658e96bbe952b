#pragma once

#include <cstdint>
#include <deque>
#include <set>

#include "segment/target_monitor.h"

namespace zonestore {

struct ZoneReport {
  std::deque<pb::ReportZonesResponse::Entry> entries;
  std::set<uint64_t> healthy_drive_ids;  // The drives that every page was complete for.
  bool retains_old_replicas = false;
};

// Returns all pages of a ReportZones request. `timeout` applies to each page.
Task<Result<ZoneReport>> fetch_zone_report(TargetMonitor& targets, uint32_t target_id, pb::ReportZonesRequest request,
                                           Duration timeout);

}  // namespace zonestore
