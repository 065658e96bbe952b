#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "target/drive_store.h"
#include "target/record_reader.h"

namespace zonestore {

// The drives of a target, and the rules for finding and creating replicas among them.
class ReplicaDirectory {
 public:
  struct Entry {
    DriveStore* drive = nullptr;             // Null unless the drive is attached and healthy.
    std::shared_ptr<StoredReplica> replica;  // Null if the drive lacks it.
  };

  explicit ReplicaDirectory(TargetContext& context) : context_(context) {}

  void add_drive(std::unique_ptr<DriveStore> drive) { drives_.push_back(std::move(drive)); }
  // See DriveMounter::State.
  void set_missing_drives(std::map<uint64_t, uint64_t> missing_drives) { missing_drives_ = std::move(missing_drives); }
  const std::vector<std::unique_ptr<DriveStore>>& get_drives() const { return drives_; }
  pb::TargetSpace get_space() const;

  Entry find_replica(uint64_t drive_id, uint64_t replica_id) const;
  Entry find_replica(const ReplicaName& name) const { return find_replica(name.drive_id, name.replica_id); }
  // Searches every drive, in any state.
  Entry search_replica(uint64_t replica_id) const;
  // The fence: returns the replica only if this boot allocated it under `name`, and it is neither sealed nor a repair
  // copy. Records `root_sequence` for the zone header. Errors: kFenced.
  Result<Entry> find_writable_replica(const ReplicaName& name, uint64_t root_sequence) const;
  // Returns the input for read_records(). If the replica has no zone, the presence is already final.
  ZoneRecordRead prepare_read(uint64_t drive_id, uint64_t replica_id, uint32_t record_number) const;
  pb::Replica make_replica_name(const Entry& entry) const;
  // Says why the replica's drive does not serve. Recovery relies on the detail: see kDriveGoneDetail.
  Error make_drive_error(const pb::Replica& name) const;

  // Returns the existing replica if the request is a duplicate. Errors: kFenced (the id is sealed or forbidden),
  // kNoSpace, kUnavailable (no usable drive), kOverloaded, kInvalidArgument.
  Result<Entry> allocate_replica(const pb::ReplicaHeader& header, const pb::ZoneRequest& zone, bool is_standby);
  // See pb::ReserveZoneRequest. Requires: the replica is unsealed. Errors: kNoSpace.
  Result<void> reserve_zone(const Entry& entry, const pb::ZoneRequest& zone) const;
  // These drives get no new replica, and their free zones do not count.
  void set_draining_drives(std::span<const uint64_t> drive_ids) {
    draining_drive_ids_.assign(drive_ids.begin(), drive_ids.end());
  }
  // Makes a delayed AllocateZone of `replica_id` fail.
  void forbid_replica_id(uint64_t replica_id);
  // Refuses all later allocations, and seals every replica. Returns when no append is in flight.
  Task<> stop_writes();

 private:
  Result<DriveStore*> choose_drive(bool is_standby) const;
  uint32_t count_free_zones(const DriveStore& drive) const;
  Result<void> check_floor(const DriveStore& drive, const pb::ZoneRequest& zone) const;

  TargetContext& context_;
  std::vector<uint64_t> draining_drive_ids_;
  std::vector<std::unique_ptr<DriveStore>> drives_;
  std::map<uint64_t, uint64_t> missing_drives_;
  // The newer and the older half. They need not be durable: after a restart the boot id fences every old name.
  std::array<absl::btree_set<uint64_t>, 2> forbidden_replica_ids_;
  bool is_stopping_ = false;
};

}  // namespace zonestore
