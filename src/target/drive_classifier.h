#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/membership.h"
#include "target/admission_record.h"
#include "target/drive_store.h"
#include "target/target_config.h"

namespace zonestore {

enum class DriveClassification : uint8_t {
  kFailed,
  kWaiting,
  kEmpty,
  kCurrent,
  kAhead,
  kServing,  // An earlier call has mounted it.
  kStale,
  kReadmitted,  // It is stale, and the controller lets it serve.
  kForeign,
  kWithheld
};

struct DriveCandidate {
  DriveStore* store = nullptr;
  DriveInventory inventory;
  DriveClassification classification = DriveClassification::kWaiting;
  // The lowest creator_epoch of its log replicas. Absent if it has served outside a halt.
  std::optional<uint64_t> lowest_log_epoch{};

  bool is_accepted() const {
    return store->get_scheduler().get_status() &&
           (classification == DriveClassification::kEmpty || classification == DriveClassification::kCurrent ||
            classification == DriveClassification::kAhead || classification == DriveClassification::kServing ||
            classification == DriveClassification::kReadmitted);
  }

  uint64_t get_cluster_id() const {
    const uint64_t cluster_id = inventory.superblock.membership().cluster_id();
    return cluster_id != 0 ? cluster_id : store->get_superblock_log().get_identity().cluster_id();
  }

  bool has_served() const {
    return inventory.superblock.confirmed_generation() > 0 || !inventory.replica_zones.empty();
  }
};

// Returns 0 if the drive has had no rebuild.
uint64_t get_last_rebuild_id(const pb::Superblock& superblock);

// Whether the drive is a copy that has served in a rehearsal of the cluster whose setting is `own_rehearsal`.
bool is_rehearsed_copy(const pb::Superblock& superblock, const std::string& own_rehearsal);

// Compares a target's drives with etcd, and writes to neither. See "Drive identity" in docs/on-disk-format.md.
class DriveClassifier {
 public:
  DriveClassifier(const TargetConfig& config, const NodeIdentity& node, const std::vector<DriveCandidate>& candidates,
                  AdmissionRecord& record)
      : target_name_(config.name),
        rehearsal_(config.rehearsal),
        node_(node),
        candidates_(candidates),
        record_(record) {}

  bool has_own_name(const DriveCandidate& candidate) const;
  bool is_of_cluster(const DriveCandidate& candidate) const;
  DriveClassification classify_drive(const DriveCandidate& candidate) const;
  // Whether a stale drive would be current if it were not behind.
  bool can_be_readmitted(const DriveCandidate& candidate) const {
    return !is_ahead(candidate.inventory.superblock) && !is_excluded_by_rebuild(candidate);
  }
  // Whether a drive is stale only because an old copy of it was readmitted in its place.
  bool is_displaced(const DriveCandidate& candidate) const;
  // Also refuses a drive that must not serve, and marks a stale one in the AdmissionRecord.
  void apply_classification(DriveCandidate& candidate, DriveClassification classification);
  // Empty unless an applied classification shows that etcd is older than the drives.
  const std::string& get_halt_reason() const { return halt_reason_; }
  // See MountState::missing_drives.
  std::map<uint64_t, uint64_t> list_missing_drives(size_t attached_drive_count) const;

 private:
  bool is_excluded_by_rebuild(const DriveCandidate& candidate) const;
  bool has_omitted_log(const DriveCandidate& candidate) const;
  bool has_other_history(const pb::Superblock& superblock) const;
  bool is_ahead(const pb::Superblock& superblock) const;
  bool is_behind_report(const DriveCandidate& candidate) const;
  bool is_duplicate(const DriveCandidate& candidate) const;
  void list_stale_drive(const DriveCandidate& candidate);

  const std::string& target_name_;
  const std::string& rehearsal_;
  const NodeIdentity& node_;
  const std::vector<DriveCandidate>& candidates_;
  AdmissionRecord& record_;
  std::string halt_reason_;
};

}  // namespace zonestore
