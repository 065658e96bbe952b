#include "target/drive_classifier.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/target_list.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

// A copy has the id of its original, so staleness is a property of the contents, and not of the id.
bool is_behind(const pb::Superblock& superblock, const pb::DriveGenerations::Drive& listed) {
  // Version 0.2.0 listed a stale drive with that drive's own generation.
  const bool is_listed_copy =
      listed.is_stale() && !listed.has_min_write_count() && superblock.generation() == listed.generation();
  const bool lacks_rebuild =
      listed.rebuild_id() != 0 && !absl::c_linear_search(superblock.membership().rebuild_ids(), listed.rebuild_id());
  return is_listed_copy || lacks_rebuild ||
         std::pair(superblock.generation(), superblock.write_count()) <
             std::pair(listed.generation(), listed.min_write_count());
}

}  // namespace

uint64_t get_last_rebuild_id(const pb::Superblock& superblock) {
  const auto& rebuild_ids = superblock.membership().rebuild_ids();
  return rebuild_ids.empty() ? 0 : *rebuild_ids.rbegin();
}

bool is_rehearsed_copy(const pb::Superblock& superblock, const std::string& own_rehearsal) {
  const auto& names = superblock.membership().rehearsals();
  if (names.empty() || *names.rbegin() == own_rehearsal) return false;
  return own_rehearsal.empty() || absl::c_linear_search(names, own_rehearsal);
}

bool DriveClassifier::has_own_name(const DriveCandidate& candidate) const {
  return candidate.store->get_superblock_log().get_identity().target_name() == target_name_ &&
         !candidate.inventory.has_foreign_content;
}

// Version 0.2.0 gave a temporary cluster id to the drives that it formatted in a halt, so a listed one also counts.
bool DriveClassifier::is_of_cluster(const DriveCandidate& candidate) const {
  return candidate.get_cluster_id() == record_.cluster_id ||
         record_.find_listed_drive(candidate.store->get_drive_id()) != record_.generations.drives().end();
}

DriveClassification DriveClassifier::classify_drive(const DriveCandidate& candidate) const {
  const DriveInventory& inventory = candidate.inventory;
  if (!candidate.store->get_scheduler().get_status()) return DriveClassification::kFailed;
  // A drive that was mounted during a halt may have come too late for the rebuild.
  if (candidate.classification == DriveClassification::kServing) {
    return candidate.lowest_log_epoch && is_excluded_by_rebuild(candidate) ? DriveClassification::kForeign
                                                                           : DriveClassification::kServing;
  }
  if (inventory.has_foreign_content) return DriveClassification::kForeign;
  if (!inventory.identity) return DriveClassification::kEmpty;
  if (!has_own_name(candidate) || is_rehearsed_copy(inventory.superblock, rehearsal_) || is_duplicate(candidate))
    return DriveClassification::kForeign;
  if (record_.cluster_id == 0) return DriveClassification::kWaiting;

  const auto listed = record_.find_listed_drive(inventory.identity->drive_id());
  const bool is_listed = listed != record_.generations.drives().end();
  if (!is_of_cluster(candidate)) return DriveClassification::kForeign;
  if (!is_listed && !candidate.has_served()) return DriveClassification::kEmpty;
  if (is_behind_report(candidate) || (is_listed && is_behind(inventory.superblock, *listed)))
    return DriveClassification::kStale;
  if (is_ahead(inventory.superblock)) return DriveClassification::kAhead;
  if (is_excluded_by_rebuild(candidate)) return DriveClassification::kForeign;
  return DriveClassification::kCurrent;
}

bool DriveClassifier::is_displaced(const DriveCandidate& candidate) const {
  if (candidate.classification != DriveClassification::kStale || !can_be_readmitted(candidate)) return false;
  const pb::Superblock& superblock = candidate.inventory.superblock;
  const auto listed = record_.find_listed_drive(candidate.store->get_drive_id());
  return std::ranges::any_of(listed->displaced_contents(), [&](const pb::DriveGenerations::Contents& contents) {
    return superblock.generation() == contents.generation() && superblock.write_count() >= contents.min_write_count();
  });
}

bool DriveClassifier::is_excluded_by_rebuild(const DriveCandidate& candidate) const {
  return has_other_history(candidate.inventory.superblock) || has_omitted_log(candidate);
}

// Whether the last rebuild was unaware of this target, and the drive has an older log replica. It may hold
// acknowledged writes, and would be reset as an orphan.
bool DriveClassifier::has_omitted_log(const DriveCandidate& candidate) const {
  const auto& target_ids = record_.rebuild_targets.target_ids();
  if (target_ids.empty() || absl::c_linear_search(target_ids, node_.node_id)) return false;
  return candidate.lowest_log_epoch.value_or(UINT64_MAX) < record_.rebuild_epoch;
}

// Whether the drive has served after a rebuild that this cluster never had, as a copy does in a rehearsal.
bool DriveClassifier::has_other_history(const pb::Superblock& superblock) const {
  const uint64_t last_id = get_last_rebuild_id(superblock);
  return last_id != 0 && !record_.known_rebuild_ids.empty() && !record_.known_rebuild_ids.contains(last_id);
}

// A rebuild does not restore the generations, so only those from the same period between rebuilds are comparable.
bool DriveClassifier::is_ahead(const pb::Superblock& superblock) const {
  const auto& rebuild_ids = superblock.membership().rebuild_ids();
  if (get_last_rebuild_id(superblock) == record_.rebuild_id) {
    const pb::TargetList& list = superblock.membership().target_list();
    return superblock.confirmed_generation() > record_.generations.generation() ||
           list.version() > record_.target_list.version() || !find_omitted_targets(list, record_.target_list).empty();
  }
  return record_.rebuild_id == 0 || absl::c_linear_search(rebuild_ids, record_.rebuild_id);
}

bool DriveClassifier::is_behind_report(const DriveCandidate& candidate) const {
  const pb::Superblock& superblock = candidate.inventory.superblock;
  const auto report = node_.reported_drives.find(candidate.store->get_drive_id());
  return report != node_.reported_drives.end() &&
         std::pair(superblock.generation(), superblock.write_count()) <
             std::pair(report->second.generation(), report->second.write_count());
}

// Keeps what the contents had to reach, because the controller may forget its report.
void DriveClassifier::list_stale_drive(const DriveCandidate& candidate) {
  pb::DriveGenerations::Drive& listed = record_.get_listed_drive(candidate.store->get_drive_id());
  std::pair required(listed.generation() + (listed.is_stale() && !listed.has_min_write_count() ? 1 : 0),
                     listed.min_write_count());
  if (const auto report = node_.reported_drives.find(listed.drive_id()); report != node_.reported_drives.end())
    required = std::max(required, std::pair(report->second.generation(), report->second.write_count()));
  listed.set_is_stale(true);
  listed.set_generation(required.first);
  listed.set_min_write_count(required.second);
}

// Of several copies of one drive, only the first with the highest write count is not a duplicate.
bool DriveClassifier::is_duplicate(const DriveCandidate& candidate) const {
  return std::ranges::any_of(candidates_, [&](const DriveCandidate& other) {
    return other.store->get_drive_id() == candidate.store->get_drive_id() &&
           !is_rehearsed_copy(other.inventory.superblock, rehearsal_) &&
           std::pair(other.inventory.superblock.write_count(), &candidate) >
               std::pair(candidate.inventory.superblock.write_count(), &other);
  });
}

void DriveClassifier::apply_classification(DriveCandidate& candidate, DriveClassification classification) {
  candidate.classification = classification;
  DriveStore& store = *candidate.store;
  const pb::DriveIdentity& identity = store.get_superblock_log().get_identity();
  if (classification == DriveClassification::kForeign) {
    ZS_PROBE("target.foreign_drive");
    if (identity.drive_id() != 0 && identity.target_name() != target_name_) {
      log_error(
          "drive={} is refused: it belongs to target={} of cluster_id={:016x}, and may hold needed data; if that "
          "was this target's name, set it as name in [target], or omit name",
          store.get_name(), identity.target_name(), candidate.get_cluster_id());
    } else if (is_rehearsed_copy(candidate.inventory.superblock, rehearsal_)) {
      log_error("drive={} is refused: it is a copy that has served in rehearsal={}; attach the original",
                store.get_name(), *candidate.inventory.superblock.membership().rehearsals().rbegin());
    } else if (is_of_cluster(candidate) && has_omitted_log(candidate)) {
      log_error(
          "drive={} is refused: the last rebuild of etcd omitted this target. Unless the target had been removed, "
          "the drive may hold acknowledged writes; see \"Rebuild etcd\" in docs/runbook.md",
          store.get_name());
    } else {
      log_error(
          "drive={} is refused: it holds unknown data, duplicates another drive, was rebuilt elsewhere, or "
          "belongs to another cluster (it has cluster_id={:016x}); check the drive paths and etcd_endpoints",
          store.get_name(), candidate.get_cluster_id());
    }
    store.refuse_drive(pb::DRIVE_STATE_FOREIGN);
  } else if (classification == DriveClassification::kWithheld) {
    ZS_PROBE("target.drive_withheld");
    log_error(
        "drive={} is withheld, because targets in three failure domains lack their previous drives; mount the "
        "disks and restart, or run `zonestore admit {}`",
        store.get_name(), target_name_);
    store.refuse_drive(pb::DRIVE_STATE_WITHHELD);
  } else if (classification == DriveClassification::kStale) {
    ZS_PROBE("target.stale_drive");
    log_warning(
        "drive={} is stale at generation={} write_count={}; it serves again after the repair, or once its zones are "
        "needed",
        store.get_name(), candidate.inventory.superblock.generation(), candidate.inventory.superblock.write_count());
    store.refuse_drive(pb::DRIVE_STATE_STALE);
    list_stale_drive(candidate);
  } else if (classification == DriveClassification::kWaiting) {
    store.refuse_drive(pb::DRIVE_STATE_WAITING);
  }
  if (classification == DriveClassification::kAhead ||
      (classification == DriveClassification::kWaiting && record_.cluster_id == 0 && candidate.has_served())) {
    ZS_PROBE("target.drive_ahead_of_coordinator");
    halt_reason_ = fmt::format(
        "etcd was lost or restored from a snapshot: drive={} of target={} has cluster_id={:016x} "
        "generation={} target_list_version={}, and etcd has {}",
        store.get_name(), target_name_, candidate.get_cluster_id(), candidate.inventory.superblock.generation(),
        candidate.inventory.superblock.membership().target_list().version(),
        record_.cluster_id == 0 ? "no cluster"
                                : fmt::format("generation={} target_list_version={}", record_.generations.generation(),
                                              record_.target_list.version()));
    log_error("{}", halt_reason_);
  }
}

// An empty drive does not show that the previous one is lost: it may be a new file beneath a mount point.
std::map<uint64_t, uint64_t> DriveClassifier::list_missing_drives(size_t attached_drive_count) const {
  std::set<uint64_t> identified_ids;
  size_t failed_count = 0;
  for (const DriveCandidate& candidate : candidates_) {
    if (candidate.is_accepted() || candidate.classification == DriveClassification::kStale) {
      identified_ids.insert(candidate.store->get_drive_id());
    } else if (!candidate.store->get_scheduler().get_status()) {
      ++failed_count;
    }
  }
  const bool has_new_drive =
      std::ranges::count(candidates_, DriveClassification::kEmpty, &DriveCandidate::classification) > 0;
  std::map<uint64_t, uint64_t> missing_drives;
  for (const pb::DriveGenerations::Drive& listed : record_.generations.drives()) {
    if (listed.is_stale() || identified_ids.contains(listed.drive_id())) continue;
    const size_t previous_count =
        listed.attached_drive_count() > 0 ? listed.attached_drive_count() : attached_drive_count;
    uint64_t& detail = missing_drives[listed.drive_id()] = kDriveDetachedDetail;
    if (identified_ids.size() + failed_count < previous_count) continue;
    detail = has_new_drive || identified_ids.size() >= previous_count ? kDriveReplacedDetail : kDriveFailedDetail;
  }
  return missing_drives;
}

}  // namespace zonestore
