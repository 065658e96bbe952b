#include "controller/stale_drives.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/placeable_space.h"
#include "controller/target_map.h"
#include "policy/fill_ceiling.h"

namespace zonestore {
namespace {

constexpr Duration kBlockedRepairTimeout = 60s;

bool is_stale(const pb::DriveReport& drive) { return drive.state() == pb::DRIVE_STATE_STALE; }

// Returns 0 if no drive is selected, on a target that is up and not among `ignored_boot_ids`. A drive becomes stale
// only when its target starts, and then retains its replicas at most once, so an earlier scrub of this kind with this
// id was for the same drives.
uint64_t compute_scrub_id(const ClusterState& state, const std::function<bool(const pb::DriveReport&)>& is_selected,
                          const std::set<uint64_t>& ignored_boot_ids = {}) {
  uint64_t scrub_id = 0;
  for (const auto& [node_id, node] : state.nodes) {
    if (std::ranges::any_of(node.drives, is_selected) && !ignored_boot_ids.contains(node.record.boot_id()) &&
        get_target_state(state, node_id) == pb::TARGET_STATE_UP)
      scrub_id = (scrub_id + node.record.boot_id()) | 1;
  }
  return scrub_id;
}

std::vector<uint64_t> list_retaining_drives(const ClusterState& state) {
  std::vector<uint64_t> drive_ids;
  for (const auto& [node_id, node] : state.nodes) {
    for (const pb::DriveReport& drive : node.drives) {
      if (drive.retains_old_replicas()) drive_ids.push_back(drive.drive_id());
    }
  }
  return drive_ids;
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
  // A drive that this scrub cannot readmit must not keep it running, because the retention's scrub waits for it.
  scrub_id_ = !is_repaired && are_drives_needed(summary) ? compute_scrub_id(state_, is_stale, readmitted_boot_ids_) : 0;
  if (may_readmit_) scrub_id_ <<= 1;  // No scrub that reads records has an even id.
  if (!has_same_topology || (!is_repaired && scrub_id_ == 0)) delay_start_time_ = state_.uptime;
  action_ = is_repaired ? Action::kErase : Action::kKeep;
  if (is_scrub_complete(state_, scrub_id_)) action_ = may_readmit_ ? Action::kReadmit : Action::kErase;
  update_readmitted_boots();

  retaining_drive_ids_.clear();
  if (scrub_id_ != 0) return;
  retaining_drive_ids_ = list_retaining_drives(state_);
  scrub_id_ = compute_scrub_id(state_, &pb::DriveReport::retains_old_replicas);
  are_retained_replicas_redundant_ = is_repaired || is_scrub_complete(state_, scrub_id_);
}

bool StaleDrivePolicy::is_summary_current() const {
  return state_.halt_reason.empty() && state_.map.has_current_topology(summary_version_);
}

bool StaleDrivePolicy::may_end_retention(uint64_t drive_id) const {
  return are_retained_replicas_redundant_ && is_summary_current() &&
         std::ranges::count(retaining_drive_ids_, drive_id) > 0;
}

// The first readmission changes the topology. The other targets still get the directive with their next heartbeat,
// which equals a late delivery of it.
void StaleDrivePolicy::update_readmitted_boots() {
  const bool is_decided = get_current_action() == Action::kReadmit;
  const std::set<uint64_t> previous_ids = std::exchange(readmitted_boot_ids_, {});
  for (const auto& [node_id, node] : state_.nodes) {
    if ((is_decided || previous_ids.contains(node.record.boot_id())) && std::ranges::any_of(node.drives, is_stale) &&
        get_target_state(state_, node_id) == pb::TARGET_STATE_UP)
      readmitted_boot_ids_.insert(node.record.boot_id());
  }
}

StaleDrivePolicy::Action StaleDrivePolicy::get_action(uint64_t boot_id) const {
  if (get_current_action() == Action::kErase) return Action::kErase;
  return state_.halt_reason.empty() && readmitted_boot_ids_.contains(boot_id) ? Action::kReadmit : Action::kKeep;
}

StaleDrivePolicy::Action StaleDrivePolicy::get_current_action() const {
  const bool has_delay_passed = state_.uptime - delay_start_time_ > state_.config.drive_release_delay;
  return is_summary_current() && has_delay_passed ? action_ : Action::kKeep;
}

void StaleDrivePolicy::request_scrub(pb::Directives& directives) const {
  directives.set_scrub_id(scrub_id_);
  directives.set_is_scrub_shallow(scrub_id_ != 0 && may_readmit_);
  directives.mutable_retaining_drive_ids()->Assign(retaining_drive_ids_.begin(), retaining_drive_ids_.end());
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
