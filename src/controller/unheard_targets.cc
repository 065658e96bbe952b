#include "controller/unheard_targets.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/placeable_space.h"
#include "controller/target_map.h"
#include "policy/zone_floors.h"

namespace zonestore {
namespace {

struct HeardSpace {
  bool has_required_domains = false;
  bool has_data_zones = false;  // In kRequiredFailureDomainCount domains.
  double fill = 0;              // If the heard targets stored every copy. Kept trips yield to writes, and do not count.
};

HeardSpace compute_heard_space(const std::vector<const NodeEntry*>& nodes, const ClusterSummary& summary,
                               size_t range_count) {
  struct Target {
    std::string_view failure_domain;
    TargetShape shape{.drive_count = 0};
    uint64_t free_zone_count = 0;
  };
  std::vector<Target> targets;
  std::map<std::string_view, uint64_t> domain_zone_counts;
  for (const NodeEntry* node : nodes) {
    Target target{.failure_domain = node->failure_domain};
    for (const pb::DriveReport& drive : node->drives) {
      if (!node->is_drive_writable(drive) || drive.zone_capacity_bytes() < summary.min_zone_capacity) continue;
      ++target.shape.drive_count;
      target.shape.zone_count += drive.total_zone_count();
      target.free_zone_count += drive.free_zone_count();
    }
    if (target.shape.zone_count == 0) continue;
    domain_zone_counts[target.failure_domain] += target.shape.zone_count;
    targets.push_back(target);
  }
  if (domain_zone_counts.size() < kRequiredFailureDomainCount) return {};

  const double segment_count = compute_placeable_space(domain_zone_counts);
  std::set<std::string_view> free_domains;
  for (auto& [failure_domain, shape, free_zone_count] : targets) {
    // The floor must equal the one that gateways request. See ZoneForecast::get_range_share().
    shape.range_count = static_cast<double>(range_count) * std::min(1.0, shape.zone_count / segment_count);
    if (free_zone_count > compute_zone_floor(pb::ZONE_CLASS_DATA, shape)) free_domains.insert(failure_domain);
  }
  const double width = std::min(summary.get_mean_width(), static_cast<double>(domain_zone_counts.size()));
  const double usable_bytes =
      width * compute_placeable_space(domain_zone_counts, width) * static_cast<double>(summary.min_zone_capacity);
  const uint64_t copy_bytes = summary.live_bytes + summary.missing_bytes;
  return {.has_required_domains = true,
          .has_data_zones = free_domains.size() >= kRequiredFailureDomainCount,
          .fill = static_cast<double>(copy_bytes - std::min(copy_bytes, summary.kept_trip_bytes)) /
                  std::max(1.0, usable_bytes)};
}

bool are_writes_refused(const ClusterState& state) {
  return std::ranges::any_of(state.members, [](const auto& entry) {
    const Member& member = entry.second;
    return member.liveness == Liveness::kUp && (member.gc.is_out_of_space() || member.gc.has_stalled_writes());
  });
}

// Ignores the reports from before the last topology change.
bool has_unreadable_segments(const ClusterState& state) {
  return std::ranges::any_of(state.ranges, [&](const auto& entry) {
    const RangeEntry& range = entry.second;
    return range.report.unreadable_segments() > 0 && state.is_serving(range) &&
           state.map.has_current_topology(state.find_owner(range)->reported_version);
  });
}

}  // namespace

bool can_return_to_service(const Member& member) {
  return member.is_unheard && member.report_count > 0 && !member.is_excluded && !member.is_departing;
}

bool UnheardTargets::is_silent(const Member& member) const {
  const Duration silence = state_.uptime - member.heartbeat_time.value_or(Duration());
  return member.liveness != Liveness::kDown && silence >= state_.config.unheard_target_timeout &&
         state_.is_overdue(member);
}

void UnheardTargets::update_members(bool may_be_own_fault) {
  std::vector<Member*> silent_targets;
  for (auto& [id, member] : state_.members) {
    if (member.role != pb::NODE_ROLE_TARGET) continue;
    if (is_silent(member)) {
      silent_targets.push_back(&member);
    } else {
      member.is_unheard = false;
    }
  }
  if (silent_targets.empty()) {
    exhaustion_fill_ = kFillCeiling;
    source_target_ids_.clear();
    return;
  }

  std::vector<const NodeEntry*> heard_targets;
  for (const auto& [id, member] : state_.members) {
    if (member.role == pb::NODE_ROLE_TARGET && !is_silent(member) &&
        get_target_state(state_, id.node_id) == pb::TARGET_STATE_UP)
      heard_targets.push_back(&state_.nodes.at(id.node_id));
  }
  const ClusterSummary summary = summarize_cluster(state_);
  const HeardSpace space = compute_heard_space(heard_targets, summary, state_.ranges.size());
  const bool is_exhausted = !space.has_data_zones || are_writes_refused(state_);
  // Only at the targets' return. After later deletes, the fill falls before GC has freed the zones.
  if (is_exhausted && space.has_required_domains && summary.has_exact_live_bytes &&
      std::ranges::any_of(silent_targets, [](const Member* member) { return can_return_to_service(*member); }))
    exhaustion_fill_ = std::min(exhaustion_fill_, space.fill);
  update_source_targets(silent_targets, summary);

  for (Member* member : silent_targets) {
    // A target without a report in this term has an unknown state while it is in service. That withholds ClusterSpace,
    // which the eviction of kept trips needs, and does not change a state that gateways have already received.
    const bool is_needed = member->report_count > 0 ? is_exhausted || space.fill >= exhaustion_fill_ ||
                                                          source_target_ids_.contains(member->id.node_id)
                                                    : !member->is_unheard && space.fill >= kFillCeiling;
    const bool is_unheard = space.has_required_domains && !is_needed && (member->is_unheard || !may_be_own_fault);
    if (std::exchange(member->is_unheard, is_unheard) == is_unheard) continue;
    const std::string& name = state_.nodes.at(member->id.node_id).record.name();
    if (!is_unheard) {
      log_info("target={} sends no heartbeats, but returns to service, because requests need it", name);
      continue;
    }
    ZS_PROBE("controller.target_unheard");
    log_warning("target={} is out of service, because it has sent no heartbeat for unheard_target_timeout={}s", name,
                to_seconds(state_.config.unheard_target_timeout));
  }
}

// Adds one target per topology change, so that the replicas of the others are still repaired.
void UnheardTargets::update_source_targets(const std::vector<Member*>& silent_targets, const ClusterSummary& summary) {
  if (summary.is_fully_replicated()) source_target_ids_.clear();
  // A lost target's return changes the topology only once etcd has stored it.
  const auto is_returning = [&](const Member* member) {
    return source_target_ids_.contains(member->id.node_id) && !member->is_out_of_service() &&
           state_.nodes.at(member->id.node_id).record.has_exceeded_grace_period();
  };
  if (!has_unreadable_segments(state_) || std::ranges::any_of(silent_targets, is_returning)) return;
  const auto source =
      std::ranges::find_if(silent_targets, [](const Member* member) { return can_return_to_service(*member); });
  if (source != silent_targets.end()) source_target_ids_.insert((*source)->id.node_id);
}

}  // namespace zonestore
