#include "segment/zone_report.h"

namespace zonestore {

Task<Result<ZoneReport>> fetch_zone_report(TargetMonitor& targets, uint32_t target_id, pb::ReportZonesRequest request,
                                           Duration timeout) {
  ZoneReport report;
  for (bool is_first_page = true;; is_first_page = false) {
    ZS_CO_ASSIGN(auto reply, co_await targets.call_target(target_id, kReportZones, request, timeout));
    pb::ReportZonesResponse& page = reply.message;
    const std::set<uint64_t> drive_ids(page.healthy_drive_ids().begin(), page.healthy_drive_ids().end());
    if (is_first_page) report.healthy_drive_ids = drive_ids;
    std::erase_if(report.healthy_drive_ids, [&](uint64_t drive_id) { return !drive_ids.contains(drive_id); });
    report.retains_old_replicas |= page.retains_old_replicas();
    for (auto& entry : *page.mutable_entries()) report.entries.push_back(std::move(entry));
    if (!page.has_next_replica_id()) co_return report;
    request.set_first_replica_id(page.next_replica_id());
  }
}

}  // namespace zonestore
