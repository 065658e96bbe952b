#include "controller/stale_drives.h"

#include "cluster/placeable_space.h"
#include "protocol/fill_ceiling.h"

namespace zonestore {
namespace {

constexpr Duration kBlockedRepairTimeout = 60s;

// Returns 0 if no drive is stale. A drive becomes stale only when its target starts, so no earlier scrub has this id.
uint64_t compute_scrub_id(const ClusterState& state) {
  uint64_t scrub_id = 0;
  for (const auto& [node_id, node] : state.nodes) {
    if (std::ranges::count(node.drives, pb::DRIVE_STATE_STALE, &pb::DriveReport::state) > 0)
      scrub_id = (scrub_id + node.record.boot_id()) | 1;
  }
  return scrub_id;
}

bool is_scrub_complete(const ClusterState& state, uint64_t scrub_id) {
  return scrub_id != 0 && std::ranges::all_of(state.ranges, [&](const auto& entry) {
           const RangeEntry& range = entry.second;
           const Member* owner = state.find_owner(range);
           return owner != nullptr && range.has_report() && range.report.scrub_id() == scrub_id &&
                  state.map.has_current_topology(owner->reported_version);
         });
}

}  // namespace

void StaleDrivePolicy::record_summary(const ClusterSummary& summary) {
  const bool has_same_topology = state_.map.has_current_topology(std::exchange(summary_version_, summary.map_version));
  const bool is_count_comparable = has_same_topology && summary.is_fully_readable();
  // Only a new minimum is progress, because GC raises and lowers the count while it defers replicas.
  if (!is_count_comparable || summary.under_replicated_segments < min_under_replicated_count_) {
    min_under_replicated_count_ = is_count_comparable ? summary.under_replicated_segments : UINT64_MAX;
    repair_progress_time_ = state_.uptime;
  }
  if (!has_same_topology || !has_sufficient_copies(summary)) insufficient_copies_time_ = state_.uptime;
  scrub_id_ = !summary.is_fully_replicated() && has_sufficient_copies(summary) ? compute_scrub_id(state_) : 0;
  has_intact_copies_ = summary.is_fully_replicated() || is_scrub_complete(state_, scrub_id_);
}

bool StaleDrivePolicy::may_erase_drives() const {
  return has_intact_copies_ && state_.halt_reason.empty() && state_.map.has_current_topology(summary_version_) &&
         state_.uptime - insufficient_copies_time_ > state_.config.drive_release_delay;
}

bool StaleDrivePolicy::has_sufficient_copies(const ClusterSummary& summary) const {
  if (summary.is_fully_replicated()) return true;
  if (!summary.has_verified_copies) return false;
  if (summary.is_fully_readable() && !summary.has_repairable_single_copy &&
      ((summary.lacks_repair_zones && summary.single_copy_segments == 0) ||
       lacks_repair_space(make_cluster_space(state_, summary))))
    return true;
  if (compute_placeable_space(summary.domain_free_zone_counts) >= 1)
    return !summary.has_repairable_single_copy && state_.uptime - repair_progress_time_ >= kBlockedRepairTimeout;
  const bool needs_down_target =
      summary.has_down_target && summary.writable_or_stale_domains.size() < kRequiredFailureDomainCount;
  return !needs_down_target;
}

}  // namespace zonestore
