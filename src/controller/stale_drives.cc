#include "controller/stale_drives.h"

#include "cluster/placeable_space.h"
#include "policy/fill_ceiling.h"

namespace zonestore {
namespace {

constexpr Duration kBlockedRepairTimeout = 60s;

// Returns 0 if no drive is stale. A drive becomes stale only when its target starts, so no earlier scrub has this id.
uint64_t compute_scrub_id(const ClusterState& state, bool is_shallow) {
  uint64_t scrub_id = 0;
  for (const auto& [node_id, node] : state.nodes) {
    if (std::ranges::count(node.drives, pb::DRIVE_STATE_STALE, &pb::DriveReport::state) > 0)
      scrub_id = (scrub_id + node.record.boot_id()) | 1;
  }
  return is_shallow ? scrub_id << 1 : scrub_id;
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
  may_readmit_ = is_feature_enabled(state_.cluster_version, Feature::kDriveReadmission);
  const bool is_repaired = summary.is_fully_replicated();
  scrub_id_ = !is_repaired && are_drives_needed(summary) ? compute_scrub_id(state_, may_readmit_) : 0;
  if (!has_same_topology || (!is_repaired && scrub_id_ == 0)) delay_start_time_ = state_.uptime;
  action_ = is_repaired ? Action::kErase : Action::kKeep;
  if (is_scrub_complete(state_, scrub_id_)) action_ = may_readmit_ ? Action::kReadmit : Action::kErase;
}

StaleDrivePolicy::Action StaleDrivePolicy::get_action() const {
  const bool is_current = state_.halt_reason.empty() && state_.map.has_current_topology(summary_version_);
  return is_current && state_.uptime - delay_start_time_ > state_.config.drive_release_delay ? action_ : Action::kKeep;
}

void StaleDrivePolicy::request_scrub(pb::Directives& directives) const {
  directives.set_scrub_id(scrub_id_);
  directives.set_is_scrub_shallow(scrub_id_ != 0 && may_readmit_);
}

bool StaleDrivePolicy::are_drives_needed(const ClusterSummary& summary) const {
  if (may_readmit_ ? summary.has_unknown_target || state_.ranges.empty() : !summary.has_verified_copies) return false;
  const pb::ClusterSpace space = make_cluster_space(state_, summary);
  const bool awaits_repair = !may_readmit_ && summary.has_repairable_single_copy;
  const bool lacks_repair_zones = summary.lacks_repair_zones && (may_readmit_ || summary.single_copy_segments == 0);
  if (summary.is_fully_readable() && !awaits_repair && (lacks_repair_zones || lacks_repair_space(space))) return true;
  // The free zones include the reserves, so writes can get 507 while some remain.
  const bool are_writes_blocked =
      (may_readmit_ && space.gc().is_out_of_space()) || compute_placeable_space(summary.domain_free_zone_counts) < 1;
  if (!are_writes_blocked) return !awaits_repair && state_.uptime - repair_progress_time_ >= kBlockedRepairTimeout;
  // They do not help while a third failure domain is down.
  return !summary.has_down_target || summary.writable_or_stale_domains.size() >= kRequiredFailureDomainCount;
}

}  // namespace zonestore
