#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/membership.h"
#include "target/drive_store.h"

// Decides which drives a target may believe. See "Drive identity" in docs/on-disk-format.md.
namespace zonestore {

struct MountedDrives {
  std::vector<std::unique_ptr<DriveStore>> stores;  // In the order of the drives; each is serving, refused or failed.
  bool is_halted = false;                           // kHaltKey exists.
  int64_t replacements_revision = 0;                // Of the DriveReplacements that withheld drives, if any.
  // The drives that etcd lists and that may yet return, with kDriveDetachedDetail or kDriveFailedDetail.
  std::map<uint64_t, uint64_t> missing_drives;
};

// Formats empty drives, refuses stale and foreign ones, and advances the generation on the others and in etcd. Creates
// kHaltKey if the drives are ahead of etcd. Errors are those of `coordinator`, and the call may then be repeated.
Task<Result<MountedDrives>> mount_drives(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                                         const std::vector<std::unique_ptr<ZonedDrive>>& drives);

// Mounts those of `stores` that are withheld. After an error the call may be repeated.
Task<Result<void>> mount_withheld_drives(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                                         const std::vector<std::unique_ptr<DriveStore>>& stores);

// Erases a stale drive and makes it serve under a new id. After an error the call may be repeated.
Task<Result<void>> reformat_drive(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node,
                                  DriveStore& store, size_t attached_drive_count);

}  // namespace zonestore
