#include "recovery/copy_verifier.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "protocol/keys.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

constexpr Duration kReportTimeout = 1s;

// The zone reports of several targets.
struct Inventory {
  std::set<uint64_t> drive_ids;
  std::map<uint64_t, uint32_t> record_limits;  // By replica id.
};

Task<> add_target_report(TargetMonitor& targets, uint32_t target_id, pb::KeyInterval interval, Inventory* inventory) {
  pb::ReportZonesRequest request;
  *request.mutable_interval() = std::move(interval);
  const Result<ZoneReport> report = co_await fetch_zone_report(targets, target_id, request, kReportTimeout);
  if (!report) co_return;
  inventory->drive_ids.insert(report->healthy_drive_ids.begin(), report->healthy_drive_ids.end());
  for (const auto& entry : report->entries)
    inventory->record_limits[entry.replica().replica_id()] = entry.record_limit();
}

// A release need not be logged, so a segment that no inspected drive holds counts as released.
bool is_complete_or_released(const pb::Segment& segment, const Inventory& inventory) {
  bool has_inspected_drive = false;
  bool has_short_replica = false;
  for (const pb::Replica& replica : segment.replicas()) {
    has_inspected_drive |= inventory.drive_ids.contains(replica.drive_id());
    const auto reported = inventory.record_limits.find(replica.replica_id());
    if (reported == inventory.record_limits.end()) continue;
    if (reported->second >= segment.record_limit()) return true;
    has_short_replica = true;
  }
  // The backing replicas of a deferred replica may belong to another range, whose zones are not in the reports.
  const bool has_backing_replicas =
      !segment.backing_extents().empty() &&
      std::ranges::all_of(segment.backing_extents(), [&](const pb::BackingExtent& extent) {
        return inventory.drive_ids.contains(extent.source().drive_id());
      });
  return has_backing_replicas || (has_inspected_drive && !has_short_replica);
}

}  // namespace

Task<> CopyVerifier::verify_copies(pb::RangeRoot root, SegmentMap segments) {
  if (has_verified_copies()) co_return;
  const uint64_t topology_version = services_.view.get_topology_version();
  Inventory inventory;
  TaskScope scope;
  for (const auto& [target_id, target] : services_.view.get_targets()) {
    if (target.is_up) scope.spawn(add_target_report(services_.targets, target_id, root.interval(), &inventory));
  }
  co_await scope.join_tasks();
  for (const auto& [segment_id, segment] : segments) {
    const bool is_needed = segment.record_limit() > 0 && contains_key(root.interval(), segment.interval().start());
    if (is_needed && !is_complete_or_released(segment, inventory)) co_return;
  }
  ZS_PROBE("recovery.copies_verified");
  verified_topology_version_ = topology_version;
}

}  // namespace zonestore
