#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "protocol/controller.pb.h"
#include "runtime/task_scope.h"
#include "target/replica_zone.h"
#include "target/superblock_log.h"

namespace zonestore {

// Requests hold it by shared_ptr, because a reset may remove it while they are suspended.
struct StoredReplica {
  pb::ReplicaHeader header;
  uint64_t boot_id = 0;
  std::shared_ptr<ReplicaZone> zone;  // Null until the first record.
  bool is_sealed = false;
  bool is_removed = false;
  bool is_copy_complete = false;         // CopyReplica has succeeded.
  bool has_reservation = false;          // Until its first record takes the zone, or it is sealed.
  bool is_standby = false;               // It is unsealed, and has never had a reservation.
  std::vector<uint64_t> copied_digests;  // What that CopyReplica has answered.
  TimePoint last_append_time;
  uint64_t scrub_id = 0;  // The position of ScrubReplica.
  uint32_t scrubbed_record_limit = 0;
  uint32_t in_flight_append_count = 0;
  Condition append_ended;
  Semaphore zone_mutex{1};  // Held while the zone is opened, finished or reset.
  Semaphore copy_mutex{1};

  Task<> wait_for_appends() {
    while (in_flight_append_count > 0) co_await append_ended.wait();
  }
};

// The replicas of one drive, from allocation to reset.
class DriveStore {
 public:
  using ReplicaMap = absl::btree_map<uint64_t, std::shared_ptr<StoredReplica>>;

  DriveStore(TargetContext& context, ZonedDrive& drive);

  DriveScheduler& get_scheduler() { return scheduler_; }
  SuperblockLog& get_superblock_log() { return superblock_log_; }
  const std::string& get_name() const { return scheduler_.get_drive().get_name(); }
  const DriveGeometry& get_geometry() const { return scheduler_.get_geometry(); }
  uint64_t get_drive_id() const { return superblock_log_.get_identity().drive_id(); }

  // Resets every zone and assigns a new drive id, which the next superblock write stores.
  Task<Result<void>> format_drive(uint64_t cluster_id);
  // For a stale drive. The next superblock says that any missing replica may have existed, and that those in the active
  // `replica_zones` may have had more records. The drive then proves nothing by what it lacks.
  void mark_rolled_back(const std::map<ZoneId, pb::ZoneHeader>& replica_zones, const ClusterVersion& version);
  // Like that, for contents that were current until a readmission displaced them. They lack only the later replicas.
  void mark_displaced(const ClusterVersion& version);
  // Whether one of those marks applies to the replicas that the boot `boot_id` allocated.
  bool may_have_rolled_back(uint64_t boot_id) const;
  // From either mark until end_retention(), the replicas of earlier boots must not be reset. It needs
  // Feature::kRetainedReplicas in the mark's `version`.
  bool retains_old_replicas() const {
    return is_healthy() && superblock_log_.get_next_superblock().retains_old_replicas();
  }
  // A later superblock write stores it. A restart before that only repeats the controller's check.
  void end_retention() { superblock_log_.get_next_superblock().clear_retains_old_replicas(); }
  // Makes the drive healthy. The replicas of `replica_zones` are sealed, and are inspected in the background.
  Task<> start_serving(std::map<ZoneId, pb::ZoneHeader> replica_zones);
  // `state` is stale, foreign or withheld.
  void refuse_drive(pb::DriveState state) { state_ = state; }

  pb::DriveState get_state() const { return scheduler_.get_status() ? state_ : pb::DRIVE_STATE_FAILED; }
  bool is_healthy() const { return get_state() == pb::DRIVE_STATE_HEALTHY; }
  // Whether the record limit of every replica is known.
  bool is_inspected() const { return is_inspected_; }
  uint32_t get_free_zone_count() const { return allocator_.get_free_zone_count(); }
  uint32_t get_total_zone_count() const { return get_geometry().zone_count - allocator_.get_retired_zone_ids().size(); }
  pb::DriveReport make_report() const;

  // Requires: `replica` is a standby, and the drive has a free zone.
  void reserve_zone(StoredReplica& replica);
  // New replicas go to the drive with the highest score.
  using AllocationScore = std::tuple<uint32_t, bool, bool, double>;
  AllocationScore get_allocation_score(bool is_standby) const;
  // The replicas that have no zone, sealed ones included.
  uint32_t get_unbound_replica_count() const { return unbound_replica_count_; }

  const ReplicaMap& get_replicas() const { return replicas_; }
  std::shared_ptr<StoredReplica> find_replica(uint64_t replica_id) const;
  // Whether a replica that find_replica() lacks may have been in a zone that became unreadable.
  pb::ReplicaLoss get_replica_loss(uint64_t replica_id, uint64_t boot_id) const;

  void add_replica(const pb::ReplicaHeader& header);
  // Requires: the replica is unsealed.
  void advance_root_sequence(StoredReplica& replica, uint64_t root_sequence);
  // Takes a zone first if the replica has none. An I/O error seals the replica.
  // Requires: the caller awaits the result without suspending first.
  // Errors: kFenced, kOverloaded, kNoSpace, and those of ReplicaZone::write_records().
  ReadyOrTask<Result<void>> append_records(const std::shared_ptr<StoredReplica>& replica,
                                           std::span<const ZoneRecord> records);
  // Rejects later appends at once. The footer and Finish follow in the background.
  void seal_replica(std::shared_ptr<StoredReplica> replica);
  // Seals every written replica, and returns when each has its footer, so that the next start scans no zone.
  Task<> finish_open_replicas();
  Task<Result<void>> reset_replica(std::shared_ptr<StoredReplica> replica);
  // Once per `scrub_id`, replaces what the next start needs besides the replicas' zones, in case it is damaged.
  Task<Result<void>> rewrite_metadata(uint64_t scrub_id);
  // Bounds the memory of the copies to this drive. A stalled drive therefore delays no copy to another.
  Semaphore& get_copy_batch_slots() { return copy_batch_slots_; }

 private:
  std::shared_ptr<StoredReplica> insert_replica(const pb::ReplicaHeader& header, uint64_t boot_id);
  void erase_replica(const StoredReplica& replica);
  void attach_zone(StoredReplica& replica, ZoneId zone_id, ReplicaZone::Creator creator);
  Task<Result<void>> await_append(std::shared_ptr<StoredReplica> replica, uint64_t size,
                                  ReadyOrTask<Result<void>> append);
  Task<Result<void>> write_first_records(std::shared_ptr<StoredReplica> replica, std::span<const ZoneRecord> records);
  Task<Result<void>> bind_zone(std::shared_ptr<StoredReplica> replica);
  Task<Result<void>> wait_for_slot(std::shared_ptr<StoredReplica> replica);
  bool evict_replica(WriteKind highest_kind);
  void start_finishing(std::shared_ptr<StoredReplica> replica);
  Task<> finish_replica(std::shared_ptr<StoredReplica> replica);
  Task<> inspect_zones(std::vector<std::shared_ptr<ReplicaZone>> zones);
  void record_footer_hint(const ReplicaZone& zone);
  Task<> monitor_drive();
  // Returns the ids of the replicas that were found to be damaged, and whose zones are offline.
  std::map<ZoneId, uint64_t> list_offline_replicas();
  Task<> advance_write_count();

  TargetContext& context_;
  DriveScheduler scheduler_;
  ZoneAllocator allocator_;
  SuperblockLog superblock_log_;
  pb::DriveState state_ = pb::DRIVE_STATE_FAILED;
  bool is_inspected_ = false;

  ReplicaMap replicas_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<StoredReplica>> replica_index_;  // The same entries, for lookups.
  ReplicaMap open_replicas_;                                                     // Unsealed, with a zone.
  uint32_t unbound_replica_count_ = 0;
  uint32_t standby_count_ = 0;
  uint32_t finishing_zone_count_ = 0;
  uint64_t in_flight_append_bytes_ = 0;
  uint64_t metadata_scrub_id_ = 0;
  uint64_t failed_scrub_id_ = 0;  // Of the last logged error of rewrite_metadata().
  Semaphore metadata_mutex_{1};
  Semaphore copy_batch_slots_{8};
  Semaphore scan_slots_{3};  // For the zones that were active before the restart. Three scans saturate a drive.
  TaskScope scope_;
};

}  // namespace zonestore
