#include "maintenance/redundancy_monitor.h"

#include <cmath>

#include "base/log.h"
#include "cluster/node_id.h"
#include "maintenance/segment_recoder.h"
#include "protocol/backing_extents.h"
#include "segment/restarted_target.h"

namespace zonestore {

Task<> RedundancyMonitor::run() {
  constexpr Duration kMinScanInterval = 100ms;
  constexpr Duration kScanIntervalPerSegment = 100us;
  Runtime& runtime = context_.runtime;
  while (true) {
    const bool is_exact = context_.range.get_index().has_exact_usage();
    const uint64_t reconciler_version = reconciler_.get_version();
    RedundancyScan scan{.topology_version = context_.view.get_topology_version()};
    // A copy from before the last topology change may still add a replica on a lost drive to the table.
    const std::multiset<uint64_t>& copy_versions = context_.copy_topology_versions;
    scan.report.set_unverified_segments(copy_versions.size() - copy_versions.count(scan.topology_version));
    co_await context_.scan_segments([&](const pb::Segment& segment) { scan_segment(segment, scan); });
    if (scan.report.under_replicated_segments() > 0)
      scan.report.set_lacks_repair_zones(context_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW));
    last_scan_ = std::move(scan);
    scan_ended_.notify_all();
    const TimePoint deadline = runtime.get_time() + (is_exact ? context_.config.scan_interval : Duration());
    co_await runtime.sleep_for(context_.scale_interval(kMinScanInterval, kScanIntervalPerSegment));
    while (runtime.get_time() < deadline && last_scan_.topology_version == context_.view.get_topology_version() &&
           reconciler_version == reconciler_.get_version()) {
      co_await context_.view.get_change_condition().wait_for(runtime, kMinScanInterval);
    }
  }
}

ReplacementPlan RedundancyMonitor::plan_segment(const pb::Segment& segment) const {
  const RedundancyScheme scheme(segment);
  ZS_CHECK(segment.replicas_size() == scheme.get_replica_count(), "segment_id={:016x}", segment.segment_id());
  boost::container::small_vector<ReplicaCondition, kMaxMemberCount> conditions(segment.replicas_size());
  std::ranges::transform(segment.replicas(), conditions.begin(), [&](const pb::Replica& replica) {
    // A deferred replica counts as defective: its backing replicas are readable, and its replacement frees them.
    ReplicaCondition condition{.state = get_copy_state(context_.view, segment, replica),
                               .is_defective = is_deferred(replica) || reconciler_.is_defective(replica),
                               .is_verified = reconciler_.is_verified(segment, replica),
                               .member_index = replica.member_index()};
    if (const TargetInfo* target = context_.view.find_target(replica.target_id())) {
      condition.failure_domain =
          is_unknown_node_name(target->name) ? std::string_view() : std::string_view(target->failure_domain);
    }
    return condition;
  });
  return plan_replacements({conditions.data(), conditions.size()}, scheme);
}

void RedundancyMonitor::scan_segment(const pb::Segment& segment, RedundancyScan& scan) {
  pb::RangeReport& report = scan.report;
  const bool is_primary = context_.range.is_primary(segment);
  const ReplacementPlan plan = plan_segment(segment);
  // It may remain in the table as a backing replica, with its other replicas reset.
  if (is_primary && collector_.is_dead(segment)) {
    // The release replaces the repair, even during a read lease. A stalled recovery cannot release a segment, and
    // permits no erasure of a stale drive while the table lists one without an intact copy.
    if (!plan.is_readable || !plan.replaced_indexes.empty()) releaser_.request_release(segment.segment_id());
    // The range whose deferred replica names this backing replica may not have counted that replica yet.
    if (!shared_.get_peer_usage(segment).value_or(PeerUsage()).backing_replica_ids.empty())
      report.set_unverified_segments(report.unverified_segments() + 1);
    return;
  }
  count_live_bytes(segment, scan);
  // A drain is complete only when no range reads from the drive.
  if (!is_primary && !context_.range.is_referenced(segment.segment_id())) return;
  if (plan.is_draining) report.set_draining_segments(report.draining_segments() + 1);
  if (!is_primary) {
    // Until this range has adopted a repair, its GC would take the lost replica for the third copy.
    if (plan.lacks_copies && segment.record_limit() > 0)
      report.set_unverified_segments(report.unverified_segments() + 1);
    return;
  }
  count_copies(segment, plan, report);
  if (!plan.replaced_indexes.empty()) scan.repairable_ids.push_back(segment.segment_id());
  if (needs_recoding(context_.view, segment)) scan.recoded_ids.push_back(segment.segment_id());
}

void RedundancyMonitor::count_copies(const pb::Segment& segment, const ReplacementPlan& plan, pb::RangeReport& report) {
  report.set_segment_count(report.segment_count() + 1);
  report.set_max_replica_count(std::max<uint32_t>(report.max_replica_count(), segment.replicas_size()));
  const bool is_in_root = context_.range.is_in_root(segment.segment_id());
  // Recovery needs a replica even of an empty segment in the root, to prove that it is empty.
  if (plan.lacks_copies && (segment.record_limit() > 0 || is_in_root)) {
    report.set_under_replicated_segments(report.under_replicated_segments() + 1);
    if (!plan.is_readable) report.set_unreadable_segments(report.unreadable_segments() + 1);
  } else if (is_in_root && segment.kind() == pb::SEGMENT_KIND_LOG &&
             segment.epoch() == context_.range.get_root().epoch() && has_restarted_target(context_.view, segment)) {
    // The restarted replica may have a torn tail, and recovery cannot rely on such a replica alone.
    report.set_under_replicated_segments(report.under_replicated_segments() + 1);
    context_.range.request_checkpoint();
  }
  if (segment.record_limit() == 0) return;
  for (const int index : plan.unverified_indexes) reconciler_.request_report(segment.replicas(index).target_id());
  if (!plan.unverified_indexes.empty()) report.set_unverified_segments(report.unverified_segments() + 1);
  if (plan.verified_count < 2) report.set_single_copy_segments(report.single_copy_segments() + 1);
  if (plan.verified_count == 0 && !has_intact_backing_replicas(segment))
    report.set_no_intact_copy_segments(report.no_intact_copy_segments() + 1);
}

bool RedundancyMonitor::has_intact_backing_replicas(const pb::Segment& segment) const {
  const auto is_intact = [&](const pb::BackingExtent& extent) {
    if (!is_readable(context_.view.get_replica_state(extent.source()))) return false;
    // The zone reports cover only the segments of which this range is the primary.
    const pb::Segment* source = context_.find_segment(extent.source_segment_id());
    if (source == nullptr || !context_.range.is_primary(*source) || reconciler_.is_verified(*source, extent.source()))
      return true;
    reconciler_.request_report(extent.source().target_id());
    return false;
  };
  return !segment.backing_extents().empty() && std::ranges::all_of(segment.backing_extents(), is_intact);
}

void RedundancyMonitor::count_live_bytes(const pb::Segment& segment, RedundancyScan& scan) const {
  const SegmentUsage usage = context_.range.get_index().get_segment_usage(segment.segment_id());
  if (usage.record_count == 0) return;
  const uint64_t live_bytes = estimate_live_footprint(segment, usage);  // In each replica.
  // The cluster's capacity counts a larger zone only as one of the minimum capacity, so its contents count likewise.
  const uint64_t min_capacity = context_.targets.get_zones().get_min_zone_capacity();
  double zone_ratio = min_capacity == 0 ? 1
                                        : static_cast<double>(min_capacity) /
                                              static_cast<double>(estimate_output_zone_capacity(context_, segment));
  // That ends with a rewrite, so the fill would otherwise rise throughout a drain onto smaller zones.
  if (zone_ratio < 1) zone_ratio = std::lerp(zone_ratio, 1.0, estimate_rewritten_share(context_, segment));
  const auto counted_bytes = static_cast<uint64_t>(zone_ratio * static_cast<double>(live_bytes));
  scan.report.set_data_bytes(scan.report.data_bytes() + (counted_bytes * RedundancyScheme(segment).get_data_count()));
  scan.report.set_replica_bytes(scan.report.replica_bytes() + counted_bytes);
  if (segment.kind() != pb::SEGMENT_KIND_CHECKPOINT)
    scan.report.set_user_bytes(scan.report.user_bytes() + usage.payload_bytes);
  if (segment.has_coding()) scan.report.set_coded_user_bytes(scan.report.coded_user_bytes() + usage.payload_bytes);
  for (const pb::Replica& replica : segment.replicas()) {
    const ReplicaState state = get_copy_state(context_.view, segment, replica);
    if (state == ReplicaState::kLost || state == ReplicaState::kUnreachable) {
      scan.report.set_missing_bytes(scan.report.missing_bytes() + live_bytes);
      continue;
    }
    scan.report.set_live_bytes(scan.report.live_bytes() + counted_bytes);
    scan.report.set_uncounted_bytes(scan.report.uncounted_bytes() + (live_bytes - counted_bytes));
    scan.live_zones[replica.target_id()] +=
        static_cast<double>(live_bytes) / static_cast<double>(segment.capacity_bytes());
  }
}

}  // namespace zonestore
