#include "recovery/copy_verifier.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "protocol/backing_extents.h"
#include "protocol/keys.h"
#include "segment/summary_reader.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

constexpr Duration kReportTimeout = 1s;

enum class CopyState : uint8_t {
  kUnknown,    // Its drive is not inspected, or may have lost it.
  kAbsent,     // Its drive has reset it.
  kDefective,  // Short or damaged.
  kIntact,
};

// The zone reports of several targets.
struct Inventory {
  struct Entry {
    uint32_t record_limit = 0;
    bool is_damaged = false;
    bool has_only_gap = false;
  };

  std::set<uint64_t> drive_ids;
  std::map<uint64_t, Entry> entries;  // By replica id.
};

Task<> add_target_report(TargetMonitor& targets, uint32_t target_id, pb::ReportZonesRequest request,
                         Inventory* inventory) {
  const Result<ZoneReport> report = co_await fetch_zone_report(targets, target_id, request, kReportTimeout);
  if (!report) co_return;
  inventory->drive_ids.insert(report->healthy_drive_ids.begin(), report->healthy_drive_ids.end());
  for (const auto& entry : report->entries)
    inventory->entries[entry.replica().replica_id()] = {entry.record_limit(), entry.damaged(), entry.has_only_gap()};
}

// The replica is intact if it has every record below `record_limit`.
Task<CopyState> inspect_copy(TargetMonitor& targets, const Inventory& inventory, const pb::Replica& replica,
                             uint32_t record_limit) {
  const auto entry = inventory.entries.find(replica.replica_id());
  const bool is_reported = entry != inventory.entries.end();
  if (is_reported) {
    if (entry->second.record_limit < record_limit) co_return CopyState::kDefective;
    if (!entry->second.is_damaged) co_return CopyState::kIntact;
    if (!entry->second.has_only_gap) co_return CopyState::kDefective;
  } else if (!inventory.drive_ids.contains(replica.drive_id())) {
    co_return CopyState::kUnknown;
  }
  // A report shows neither where a gap is, nor whether a missing replica was in a zone that became unreadable.
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = replica;
  const auto summary = co_await fetch_summary(targets, request, kReportTimeout);
  if (!is_reported)
    co_return summary && !summary->damaged() && !summary->torn_tail() ? CopyState::kAbsent : CopyState::kUnknown;
  const auto is_needed = [&](const pb::RecordHeader& record) { return record.record_number() < record_limit; };
  const bool is_complete = summary && std::ranges::count_if(summary->records(), is_needed) == record_limit;
  co_return is_complete ? CopyState::kIntact : CopyState::kDefective;
}

// The backing replicas may belong to another range, whose zones are not in the inventory.
Task<bool> has_intact_or_released_backing(TargetMonitor& targets, const pb::Segment& segment) {
  for (const pb::BackingExtent& extent : segment.backing_extents()) {
    pb::ReportZonesRequest request;
    request.set_segment_id(extent.source_segment_id());
    Inventory inventory;
    co_await add_target_report(targets, extent.source().target_id(), request, &inventory);
    const RecordCopy last_copy = locate_copy(segment.backing_extents(), pb::Replica::default_instance(),
                                             extent.first_record_number() + extent.record_count() - 1);
    const CopyState state = co_await inspect_copy(targets, inventory, extent.source(), last_copy.record_number + 1);
    if (state != CopyState::kIntact && state != CopyState::kAbsent) co_return false;
  }
  co_return !segment.backing_extents().empty();
}

// A release need not be logged, so a segment that a drive has reset and no inspected drive holds counts as released.
Task<bool> is_intact_or_released(TargetMonitor& targets, const Inventory& inventory, const pb::Segment& segment) {
  CopyState best = CopyState::kUnknown;
  for (const pb::Replica& replica : segment.replicas()) {
    best = std::max(best, co_await inspect_copy(targets, inventory, replica, segment.record_limit()));
    if (best == CopyState::kIntact) co_return true;
  }
  co_return best == CopyState::kAbsent || co_await has_intact_or_released_backing(targets, segment);
}

}  // namespace

Task<> CopyVerifier::verify_copies(pb::RangeRoot root, SegmentMap segments) {
  if (has_verified_copies()) co_return;
  const uint64_t topology_version = services_.view.get_topology_version();
  pb::ReportZonesRequest request;
  *request.mutable_interval() = root.interval();
  Inventory inventory;
  TaskScope scope;
  for (const auto& [target_id, target] : services_.view.get_targets()) {
    if (target.is_up) scope.spawn(add_target_report(services_.targets, target_id, request, &inventory));
  }
  co_await scope.join_tasks();
  for (const auto& [segment_id, segment] : segments) {
    const bool is_needed = segment.record_limit() > 0 && contains_key(root.interval(), segment.interval().start());
    if (is_needed && !co_await is_intact_or_released(services_.targets, inventory, segment)) co_return;
  }
  ZS_PROBE("recovery.copies_verified");
  verified_topology_version_ = topology_version;
}

}  // namespace zonestore
