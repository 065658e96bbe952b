#include "controller/stale_drives.h"

#include "cluster/placeable_space.h"
#include "protocol/fill_ceiling.h"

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
  const Action action = select_action(summary);
  if (std::exchange(action_, action) != action || !has_same_topology) action_change_time_ = state_.uptime;
}

StaleDrivePolicy::Action StaleDrivePolicy::get_action() const {
  const bool is_current = state_.halt_reason.empty() && state_.map.has_current_topology(summary_version_);
  return is_current && state_.uptime - action_change_time_ > state_.config.drive_release_delay ? action_
                                                                                               : Action::kKeep;
}

StaleDrivePolicy::Action StaleDrivePolicy::select_action(const ClusterSummary& summary) const {
  if (summary.is_fully_replicated()) return Action::kErase;
  if (!summary.has_read_logs) return Action::kKeep;
  const pb::ClusterSpace space = make_cluster_space(state_, summary);
  const bool lacks_repair_zones =
      summary.is_fully_readable() && (summary.lacks_repair_zones || lacks_repair_space(space));
  const bool is_repair_blocked = state_.uptime - repair_progress_time_ >= kBlockedRepairTimeout;
  // They do not help while a third failure domain is down.
  const bool needs_down_target =
      summary.has_down_target && summary.writable_or_stale_domains.size() < kRequiredFailureDomainCount;
  // The free zones include the reserves, so writes can get 507 while some remain.
  const bool are_writes_blocked =
      space.gc().is_out_of_space() || compute_placeable_space(summary.domain_free_zone_counts) < 1;
  const bool is_needed = lacks_repair_zones || (are_writes_blocked ? !needs_down_target : is_repair_blocked);
  return is_needed ? Action::kReadmit : Action::kKeep;
}

}  // namespace zonestore
