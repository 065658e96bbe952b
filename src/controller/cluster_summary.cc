#include "controller/cluster_summary.h"

#include "cluster/placeable_space.h"
#include "controller/event_backlogs.h"
#include "controller/target_map.h"
#include "format/record_limits.h"
#include "policy/fill_ceiling.h"
#include "policy/kept_objects.h"
#include "policy/zone_floors.h"
#include "protocol/gc_summary.h"

namespace zonestore {
namespace {

void add_target(ClusterSummary& summary, const NodeEntry& node) {
  const uint64_t previous_free_zone_count = summary.free_zone_count;
  const bool is_undersized = count_writable_zones(node).zone_capacity_bytes < summary.min_zone_capacity;
  for (const pb::DriveReport& drive : node.drives) {
    if (node.is_drive_writable(drive) || drive.state() == pb::DRIVE_STATE_STALE)
      summary.writable_or_stale_domains.insert(node.failure_domain);
    summary.has_waiting_drive |= drive.state() == pb::DRIVE_STATE_WAITING;
    if (!node.is_drive_writable(drive) || is_undersized) continue;
    const uint64_t capacity_bytes = drive.total_zone_count() * summary.min_zone_capacity;
    summary.capacity_bytes += capacity_bytes;
    summary.domain_capacity_bytes[node.failure_domain] += capacity_bytes;
    summary.free_bytes += drive.free_zone_count() * summary.min_zone_capacity;
    summary.zone_count += drive.total_zone_count();
    summary.free_zone_count += drive.free_zone_count();
    summary.active_zone_limit += drive.max_active_zones() == 0 ? drive.total_zone_count() : drive.max_active_zones();
  }
  const uint32_t floor = compute_zone_floor(pb::ZONE_CLASS_LOG, {});
  summary.domain_free_zone_counts[node.failure_domain] +=
      std::max<uint64_t>(summary.free_zone_count - previous_free_zone_count, floor) - floor;
}

// Of the drives that may return, by their watermarks, which survive a change of the controller.
uint64_t sum_absent_capacity_bytes(const ClusterState& state) {
  uint64_t capacity_bytes = 0;
  for (const auto& [node_id, node] : state.nodes) {
    if (!node.is_target()) continue;
    const bool is_up = get_target_state(state, node_id) == pb::TARGET_STATE_UP;
    if (is_up && std::ranges::count(node.drives, pb::DRIVE_STATE_WAITING, &pb::DriveReport::state) == 0) continue;
    for (const auto& [drive_id, watermark] : node.drive_watermarks) {
      const auto report = std::ranges::find(node.drives, drive_id, &pb::DriveReport::drive_id);
      const bool is_present = is_up && report != node.drives.end() && report->state() != pb::DRIVE_STATE_WAITING;
      if (!is_present && !node.is_drive_removed(drive_id))
        capacity_bytes += watermark.total_zone_count() * watermark.zone_capacity_bytes();
    }
  }
  return capacity_bytes;
}

// Each domain contributes both of its middle readings, so one of its two targets does not decide for it. A tie takes
// the earlier time, because one that is too late expires existing objects.
int64_t compute_reference_time_ms(const std::map<std::string_view, std::vector<int64_t>>& domain_times_ms) {
  if (domain_times_ms.size() < kRequiredFailureDomainCount) return 0;
  std::vector<int64_t> medians_ms;
  for (auto [domain, times_ms] : domain_times_ms) {
    std::ranges::sort(times_ms);
    medians_ms.insert(medians_ms.end(), {times_ms[(times_ms.size() - 1) / 2], times_ms[times_ms.size() / 2]});
  }
  std::ranges::sort(medians_ms);
  return medians_ms[(medians_ms.size() - 1) / 2];
}

// A range's next scan of its segments follows the load of its index.
bool has_counted_segments(const RangeEntry& range) {
  return range.report.is_index_loaded() && range.meter.get_measured_time() >= 500ms;
}

void add_unplaceable_space(pb::ClusterSpace& space, const ClusterSummary& summary) {
  const double placeable_bytes = compute_placeable_space(summary.domain_capacity_bytes, summary.get_mean_width());
  if (placeable_bytes == 0) return;
  const double data_bytes = static_cast<double>(summary.live_bytes + summary.missing_bytes) / summary.get_mean_width();
  for (const auto& [domain, capacity_bytes] : summary.domain_capacity_bytes) {
    const double excess_bytes = static_cast<double>(capacity_bytes) - placeable_bytes;
    if (excess_bytes <= 0) continue;
    space.set_unplaceable_bytes(space.unplaceable_bytes() + static_cast<uint64_t>(excess_bytes));
    if (data_bytes <= kFillCeiling * static_cast<double>(capacity_bytes)) space.add_surplus_domains(domain);
  }
}

}  // namespace

double ClusterSummary::get_mean_width() const {
  if (!has_coded_data || replica_bytes == 0) return kReplicaCount;
  return std::max<double>(kReplicaCount,
                          static_cast<double>(live_bytes + missing_bytes) / static_cast<double>(replica_bytes));
}

TargetZones count_writable_zones(const NodeEntry& node) {
  TargetZones zones{.failure_domain = node.failure_domain};
  for (const pb::DriveReport& drive : node.drives) {
    if (!node.is_drive_writable(drive)) continue;
    if (zones.zone_count == 0 || drive.zone_capacity_bytes() < zones.zone_capacity_bytes)
      zones.zone_capacity_bytes = drive.zone_capacity_bytes();
    zones.zone_count += drive.total_zone_count();
  }
  return zones;
}

ClusterSummary summarize_cluster(const ClusterState& state) {
  std::vector<TargetZones> target_zones;
  for (const auto& [node_id, node] : state.nodes) {
    const TargetZones zones = count_writable_zones(node);
    if (zones.zone_count > 0 && get_target_state(state, node_id) == pb::TARGET_STATE_UP) target_zones.push_back(zones);
  }
  ClusterSummary summary{.min_zone_capacity = choose_min_zone_capacity(target_zones),
                         .map_version = state.map.get_version()};
  std::map<std::string_view, std::vector<int64_t>> domain_times_ms;
  for (const auto& [node_id, node] : state.nodes) {
    if (!node.is_target()) continue;
    const pb::TargetState target_state = get_target_state(state, node_id);
    summary.has_unknown_target |= target_state == pb::TARGET_STATE_UNKNOWN;
    summary.has_down_target |= target_state == pb::TARGET_STATE_DOWN;
    summary.has_lost_target |= target_state == pb::TARGET_STATE_LOST;
    if (target_state != pb::TARGET_STATE_UP) continue;
    add_target(summary, node);
    domain_times_ms[node.failure_domain].push_back(state.members.at({.node_id = node_id}).unix_time_ms);
  }
  summary.event_backlogs = sum_event_backlogs(state);
  summary.reference_time_ms = compute_reference_time_ms(domain_times_ms);
  summary.is_complete = !summary.has_unknown_target && !state.ranges.empty() && state.halt_reason.empty();
  summary.has_verified_copies = summary.awaits_only_placement = summary.is_complete;
  for (const auto& [range_id, range] : state.ranges) {
    summary.live_bytes += range.report.live_bytes();
    summary.missing_bytes += range.report.missing_bytes();
    summary.data_bytes += range.report.data_bytes();
    summary.replica_bytes += range.report.replica_bytes();
    summary.has_coded_data |= range.report.coded_user_bytes() > 0;
    summary.has_exact_live_bytes &= has_counted_segments(range);
    for (const uint64_t bytes : range.report.kept_cohorts().bytes()) summary.kept_trip_bytes += bytes;
    summary.index_bytes += range.report.index_bytes();
    summary.under_replicated_segments += range.report.under_replicated_segments();
    summary.unverified_segments += range.report.unverified_segments();
    summary.single_copy_segments += range.report.single_copy_segments();
    summary.no_intact_copy_segments += range.report.no_intact_copy_segments();
    summary.lacks_repair_zones |= range.report.lacks_repair_zones();
    summary.has_repairable_single_copy |= range.report.single_copy_segments() > 0 && !range.report.lacks_repair_zones();
    summary.unreadable_segments += range.report.unreadable_segments();
    summary.draining_segments += range.report.draining_segments();
    const bool is_current =
        state.is_serving(range) && state.map.has_current_topology(state.find_owner(range)->reported_version);
    summary.is_complete &= is_current;
    const bool is_blocked = state.map.has_current_topology(range.verified_copies_version);
    const bool is_closing = range.has_report() && range.report.state() == pb::RANGE_STATE_CLOSING;
    summary.awaits_only_placement &=
        is_blocked || is_closing || (is_current && range.report.unreadable_segments() == 0);
    summary.has_verified_copies &= is_blocked || (is_current && range.report.no_intact_copy_segments() == 0);
  }
  return summary;
}

UsageMap collect_usage(const ClusterState& state) {
  UsageMap usage;
  usage.reserve(state.range_ids.size());
  for (const auto& [start_key, range_id] : state.range_ids) {
    const RangeEntry& range = state.ranges.at(range_id);
    usage.emplace_hint(usage.end(), start_key,
                       RangeUsage{.live_bytes = range.report.live_bytes(),
                                  .object_count = range.report.object_count(),
                                  .is_exact = has_counted_segments(range) && state.is_serving(range),
                                  .missing_bytes = range.report.missing_bytes(),
                                  .user_bytes = range.report.user_bytes(),
                                  .coded_user_bytes = range.report.coded_user_bytes()});
  }
  return usage;
}

uint64_t estimate_live_bytes(const ClusterState& state, const ClusterSummary& summary, const UsageMap& usage) {
  uint64_t live_bytes = 0;
  for (const auto& [start_key, range] : usage) live_bytes += range.live_bytes;
  if (summary.is_complete || summary.capacity_bytes == 0) return live_bytes;
  // A target leaves the capacity before the ranges report its replicas as missing. The sum of both figures is steady.
  uint64_t up_count = 0;
  uint64_t expected_count = 0;
  for (const auto& [node_id, node] : state.nodes) {
    if (!node.is_target()) continue;
    const pb::TargetState target_state = get_target_state(state, node_id);
    if (target_state == pb::TARGET_STATE_UP) ++up_count;
    if (target_state != pb::TARGET_STATE_LOST) ++expected_count;
  }
  return std::min(live_bytes, (live_bytes + summary.missing_bytes) / std::max<uint64_t>(expected_count, 1) * up_count);
}

pb::ClusterSpace make_cluster_space(const ClusterState& state, const ClusterSummary& summary) {
  pb::ClusterSpace space;
  space.set_total_zone_count(summary.zone_count);
  space.set_free_zone_count(summary.free_zone_count);
  space.set_capacity_bytes(summary.capacity_bytes);
  space.set_free_bytes(summary.free_bytes);
  space.set_live_bytes(summary.live_bytes);
  space.set_missing_bytes(summary.missing_bytes);
  space.set_under_replicated_segments(summary.under_replicated_segments);
  add_unplaceable_space(space, summary);
  space.set_range_count(state.ranges.size());
  space.set_gateway_thread_count(std::ranges::count_if(
      state.members, [](const auto& entry) { return entry.second.role == pb::NODE_ROLE_GATEWAY; }));
  space.set_is_provisional(summary.has_down_target || !summary.has_exact_live_bytes || !summary.awaits_only_placement);
  for (const auto& [id, member] : state.members) {
    if (member.liveness == Liveness::kUp) add_gc_summary(*space.mutable_gc(), member.gc);
  }
  // After a long outage, the targets that have not yet returned are lost. The capacity is final once none is needed.
  space.set_is_capacity_provisional(summary.capacity_bytes == 0 || summary.has_unknown_target ||
                                    summary.has_down_target || summary.has_waiting_drive ||
                                    (summary.has_lost_target && (summary.missing_bytes > 0 || !summary.is_complete)));
  // A new controller may not yet know every target.
  if (summary.has_unknown_target || summary.capacity_bytes == 0) return space;
  uint64_t budget_bytes = compute_kept_trip_budget(space);
  if (space.is_capacity_provisional() && summary.kept_trip_bytes > budget_bytes) {
    pb::ClusterSpace restored_space;  // Its unplaceable bytes are unknown, so its budget is an upper bound.
    restored_space.set_capacity_bytes(summary.capacity_bytes + sum_absent_capacity_bytes(state));
    budget_bytes = compute_kept_trip_budget(restored_space);
  }
  if (summary.kept_trip_bytes > budget_bytes) {
    std::vector<KeptCohort> cohorts;
    for (const auto& [range_id, range] : state.ranges) append_kept_cohorts(range.report.kept_cohorts(), cohorts);
    space.set_eviction_time_ms(compute_eviction_time_ms(std::move(cohorts), budget_bytes));
  }
  return space;
}

}  // namespace zonestore
