#pragma once

#include <set>

#include "runtime/task_scope.h"
#include "target/drive_admission.h"

namespace zonestore {

// Decides which drives a target may believe. See "Drive identity" in docs/on-disk-format.md.
//
// Errors are those of the coordinator, and each call may then be repeated. Calls may overlap.
class DriveMounter {
 public:
  // Each of `stores` is initially in DRIVE_STATE_WAITING.
  DriveMounter(TargetContext& context, Coordinator& coordinator, const NodeIdentity& node, const DriveStores& stores)
      : context_(context), coordinator_(coordinator), node_(node), stores_(stores) {}

  const MountState& get_state() const { return state_; }
  pb::DescribeDrivesResponse describe_drives() const;

  // Does as much as etcd's state allows:
  // - Without a cluster id, it only reads the drives.
  // - In a halt, the drives of that cluster serve reads, and neither they nor etcd get a new generation.
  // - Otherwise it also formats empty drives, and advances the generation on the drives and in etcd.
  // It creates kHaltKey if the drives are ahead of etcd.
  Task<Result<void>> mount_drives();
  // Whether etcd now allows mount_drives() to do more than it last did.
  Task<bool> can_continue_mounting();

  Task<Result<void>> mount_withheld_drives();
  // Erases a stale drive and makes it serve under a new id.
  Task<Result<void>> reformat_drive(DriveStore& store);
  // Makes a stale drive serve with its replicas. Repair replaces those that it lacks, and GC resets the obsolete ones.
  // It stays stale if a rebuild has excluded it. Errors: also kIoError, if it cannot store its superblock.
  Task<Result<void>> readmit_drive(DriveStore& store);
  // Gives the serving drives a new generation if they lack the id of etcd's last rebuild. It fails during a halt.
  Task<Result<void>> store_rebuild_id();
  // See pb::StoreTargetListRequest. Errors: kUnavailable during a halt; kNoSpace or kIoError if no drive stores it;
  // kConflict if `list` would replace one from which it does not descend.
  Task<Result<void>> store_target_list(pb::TargetList list);
  // The highest version in the superblocks of the drives that serve, or that await a rebuild.
  ClusterVersion get_stored_version() const;
  // Gives `version` to each serving drive that lacks it and has a free zone.
  Task<> store_cluster_version(ClusterVersion version);
  // Requires: no segment needs a replica on the drives of MountState::absent_drive_ids.
  Task<> forget_absent_drives();
  // A target that etcd does not know may be new, or unmounted and newer than a restored snapshot. It is new if it
  // joins, because the drives of the earlier targets would otherwise halt the cluster. It then lacks no previous drive.
  Task<> confirm_new_target();
  // Omits exactly these drives from the superblocks. Requires: no segment needs a replica on them.
  Task<> set_removed_drives(std::set<uint64_t> drive_ids);
  // See Superblock.stopped_boot_ids. Requires: this boot stores no further record.
  Task<> store_clean_stop();

 private:
  AdmissionContext make_admission_context() { return {context_, coordinator_, node_, stores_, state_}; }
  // Returns kTimeout after drive_timeout. `write` then continues, because DriveScheduler permits no cancellation.
  Task<Result<void>> await_write(Task<Result<void>> write);
  // Requires: the caller holds `mutex_`.
  Task<> update_drive_lists(std::set<uint64_t> erased_ids, std::set<uint64_t> added_ids);

  TargetContext& context_;
  Coordinator& coordinator_;
  const NodeIdentity& node_;
  const DriveStores& stores_;
  MountState state_;
  Semaphore mutex_{1};
  TaskScope write_scope_;
};

}  // namespace zonestore
