// The updates of a target's pb::DriveGenerations. DriveMounter describes each, and runs one at a time.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/membership.h"
#include "protocol/drive_description.pb.h"
#include "target/drive_store.h"

namespace zonestore {

// In DriveMembership::target_drives, it represents the previous drives of a target that has started without any.
inline constexpr uint64_t kUnknownDriveId = 0;

using DriveStores = std::vector<std::unique_ptr<DriveStore>>;

struct MountState {
  uint64_t cluster_id = 0;  // It is set once, when etcd has one.
  bool has_registered_without_cluster = false;
  // Until mount_drives() has completed in a cluster that is not halted, no drive may be given a record.
  bool is_halted = true;
  int64_t replacements_revision = 0;  // Of the DriveReplacements that withheld drives, if any.
  // The drives that etcd lists and that may yet return, with a detail such as kDriveFailedDetail.
  std::map<uint64_t, uint64_t> missing_drives;
  // The drives that have not served since the target started, and may hold replicas that are not yet repaired.
  std::set<uint64_t> absent_drive_ids;
  // See pb::DriveGenerations. It is 0 once confirm_new_target() has nothing left to do.
  int64_t unlisted_cluster_revision = 0;
  // The drives that the superblocks may omit although they have served since the start. They must get no replica.
  std::set<uint64_t> removed_drive_ids;
  std::map<const DriveStore*, uint64_t> lowest_log_epochs;  // See DriveCandidate.
  bool has_complete_drive_list = false;                     // See DescribeDrivesResponse.
  std::vector<pb::DescribeDrivesResponse::Drive> identified_drives;
};

struct AdmissionContext {
  TargetContext& target;
  Coordinator& coordinator;
  const NodeIdentity& node;
  const DriveStores& stores;
  MountState& state;
};

Task<Result<void>> admit_all_drives(AdmissionContext context);
Task<Result<void>> admit_withheld_drives(AdmissionContext context);
Task<Result<void>> admit_erased_drive(AdmissionContext context, DriveStore& store);
Task<Result<void>> admit_stale_drive(AdmissionContext context, DriveStore& store);
Task<Result<void>> admit_drives_after_rebuild(AdmissionContext context);

// Keeps the newer list.
void update_target_list(pb::DriveMembership& membership, const pb::TargetList& list);
Task<Result<void>> write_superblock_with_retries(DriveStore& store);

}  // namespace zonestore
