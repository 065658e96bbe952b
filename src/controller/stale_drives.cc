#include "controller/stale_drives.h"

#include "cluster/placeable_space.h"

namespace zonestore {
namespace {

constexpr Duration kBlockedRepairTimeout = 60s;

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
}

bool StaleDrivePolicy::may_erase_drives() const {
  return state_.halt_reason.empty() && state_.map.has_current_topology(summary_version_) &&
         state_.uptime - insufficient_copies_time_ > state_.config.drive_release_delay;
}

bool StaleDrivePolicy::has_sufficient_copies(const ClusterSummary& summary) const {
  if (summary.is_fully_replicated()) return true;
  if (!summary.has_verified_copies) return false;
  if (summary.lacks_repair_zones && summary.is_fully_readable() && summary.single_copy_segments == 0) return true;
  if (compute_placeable_space(summary.domain_free_zone_counts) >= 1)
    return !summary.has_repairable_single_copy && state_.uptime - repair_progress_time_ >= kBlockedRepairTimeout;
  const bool needs_down_target =
      summary.has_down_target && summary.writable_or_stale_domains.size() < kRequiredFailureDomainCount;
  return !needs_down_target;
}

}  // namespace zonestore
