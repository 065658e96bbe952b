#include "target/drive_store.h"

#include <absl/algorithm/container.h>

#include "base/log.h"
#include "base/probe.h"
#include "policy/zone_floors.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxInFlightAppendBytes = uint64_t{64} << 20;
constexpr Duration kMonitorInterval = 1s;
constexpr Duration kSlotPollInterval = 100ms;
// After waiting this long for a slot, a replica may evict one of a higher priority, so that GC always progresses.
constexpr Duration kSlotPriorityTimeout = 500ms;
constexpr Duration kSlotTimeout = 3s;
constexpr int kInspectionConcurrency = 8;
constexpr size_t kReplicasPerStep = 256;

Result<void> check_unsealed(const StoredReplica& replica) {
  if (!replica.is_sealed) return {};
  return make_error(ErrorCode::kFenced, "replica_id={:016x} is sealed", replica.header.replica_id());
}

}  // namespace

DriveStore::DriveStore(TargetContext& context, ZonedDrive& drive)
    : context_(context), scheduler_(context, drive), allocator_(scheduler_), superblock_log_(scheduler_, allocator_) {}

Task<Result<void>> DriveStore::format_drive(uint64_t cluster_id) {
  std::vector<Task<Result<void>>> resets;
  for (ZoneId zone_id = 0; zone_id < get_geometry().zone_count; ++zone_id) {
    const bool is_empty = scheduler_.get_drive().get_zone_info(zone_id).state == ZoneState::kEmpty;
    if (!is_empty) resets.push_back(allocator_.release_zone(zone_id));
  }
  for (const Result<void>& reset : co_await when_all(std::move(resets))) ZS_CO_TRY(reset);
  pb::DriveIdentity identity;
  identity.set_cluster_id(cluster_id);
  identity.set_drive_id(context_.runtime.generate_random() | 1);
  identity.set_target_name(context_.config.name);
  identity.set_envelope_key(context_.runtime.generate_random());
  superblock_log_.load_inventory({.identity = identity});
  co_return {};
}

void DriveStore::mark_rolled_back(const std::map<ZoneId, pb::ZoneHeader>& replica_zones,
                                  const ClusterVersion& version) {
  mark_displaced(version);
  pb::Superblock& superblock = superblock_log_.get_next_superblock();
  superblock.clear_boot_ids_after_loss();
  for (const auto& [zone_id, header] : replica_zones) {
    if (scheduler_.get_drive().get_zone_info(zone_id).is_active())
      superblock.add_damaged_replica_ids(header.replica().replica_id());
  }
  std::ranges::sort(*superblock.mutable_damaged_replica_ids());
}

void DriveStore::mark_displaced(const ClusterVersion& version) {
  pb::Superblock& superblock = superblock_log_.get_next_superblock();
  superblock.set_is_rolled_back(true);
  // A controller of release 0.4.0 would never end the retention.
  if (is_feature_enabled(version, Feature::kRetainedReplicas)) superblock.set_retains_old_replicas(true);
  superblock.set_unidentified_loss(pb::REPLICA_LOSS_DAMAGE);
}

bool DriveStore::may_have_rolled_back(uint64_t boot_id) const {
  return superblock_log_.get_superblock().is_rolled_back() &&
         get_replica_loss(/*replica_id=*/0, boot_id) != pb::REPLICA_LOSS_NONE;
}

Task<> DriveStore::start_serving(std::map<ZoneId, pb::ZoneHeader> replica_zones) {
  std::vector<std::shared_ptr<ReplicaZone>> zones;
  std::multimap<uint64_t, std::shared_ptr<StoredReplica>> active_replicas;  // By write pointer.
  for (; !replica_zones.empty(); replica_zones.erase(replica_zones.begin())) {
    if (replica_zones.size() % kReplicasPerStep == 0) co_await context_.runtime.wait_for_step();
    const auto& [zone_id, header] = *replica_zones.begin();
    const std::shared_ptr<StoredReplica> replica = insert_replica(header.replica(), header.boot_id());
    replica->is_sealed = true;
    attach_zone(*replica, zone_id, ReplicaZone::Creator::kEarlierBoot);
    replica->zone->set_footer_hint(superblock_log_.get_footer_hints().get_offset(zone_id));
    if (const ZoneInfo zone = scheduler_.get_drive().get_zone_info(zone_id); zone.is_active()) {
      active_replicas.emplace(zone.write_pointer, replica);
    } else {
      zones.push_back(replica->zone);
    }
  }
  for (const uint64_t replica_id : superblock_log_.get_superblock().damaged_replica_ids()) {
    if (const auto replica = find_replica(replica_id)) replica->zone->mark_damaged("the superblock lists it");
  }
  state_ = pb::DRIVE_STATE_HEALTHY;
  // The shortest scans come first, because new replicas wait for the slots that they free.
  for (const auto& [write_pointer, replica] : active_replicas) {
    start_finishing(replica);
    zones.insert(zones.begin(), replica->zone);
  }
  scope_.spawn(inspect_zones(std::move(zones)));
  scope_.spawn(monitor_drive());
  scope_.spawn(advance_write_count());
}

pb::DriveReport DriveStore::make_report() const {
  pb::DriveReport report;
  report.set_drive_id(get_drive_id());
  const Duration stall_duration = scheduler_.get_stall_duration();
  report.set_state(stall_duration >= context_.config.drive_timeout ? pb::DRIVE_STATE_FAILED : get_state());
  report.set_is_stalled(stall_duration > Duration::zero());
  report.set_retains_old_replicas(retains_old_replicas());
  report.set_total_zone_count(get_total_zone_count());
  report.set_free_zone_count(get_free_zone_count());
  report.set_zone_capacity_bytes(get_geometry().zone_capacity_bytes);
  report.set_max_active_zones(get_geometry().max_active_zone_count - 1);  // One holds the superblock.
  report.set_generation(superblock_log_.get_superblock().generation());
  report.set_write_count(superblock_log_.get_superblock().write_count());
  return report;
}

void DriveStore::reserve_zone(StoredReplica& replica) {
  ZS_CHECK(replica.is_standby && !replica.is_sealed && !replica.zone);
  allocator_.reserve_zone();
  replica.has_reservation = true;
  replica.is_standby = false;
  --standby_count_;
}

DriveStore::AllocationScore DriveStore::get_allocation_score(bool is_standby) const {
  const bool is_responsive = scheduler_.get_stall_duration() == Duration::zero() && !scheduler_.has_recent_error() &&
                             scheduler_.get_write_latency() < kSlowWriteLatency;
  const bool has_spare_slot = allocator_.get_free_slot_count() + finishing_zone_count_ > 1;
  // A standby gets its zone after the standbys that precede it.
  const double unclaimed_zone_count = static_cast<double>(get_free_zone_count()) - (is_standby ? standby_count_ : 0);
  return {std::min(get_free_zone_count(), get_drive_floor(pb::ZONE_CLASS_DATA) + 1), is_responsive, has_spare_slot,
          unclaimed_zone_count / get_geometry().zone_count};
}

std::shared_ptr<StoredReplica> DriveStore::find_replica(uint64_t replica_id) const {
  const auto replica = replica_index_.find(replica_id);
  return replica == replica_index_.end() ? nullptr : replica->second;
}

pb::ReplicaLoss DriveStore::get_replica_loss(uint64_t replica_id, uint64_t boot_id) const {
  const pb::Superblock& superblock = superblock_log_.get_superblock();
  if (absl::c_linear_search(superblock.lost_replica_ids(), replica_id)) return pb::REPLICA_LOSS_DAMAGE;
  const bool is_newer = boot_id == context_.boot_id || absl::c_linear_search(superblock.boot_ids_after_loss(), boot_id);
  return is_newer ? pb::REPLICA_LOSS_NONE : superblock.unidentified_loss();
}

void DriveStore::add_replica(const pb::ReplicaHeader& header) {
  insert_replica(header, context_.boot_id)->is_standby = true;
  ++unbound_replica_count_;
  ++standby_count_;
}

std::shared_ptr<StoredReplica> DriveStore::insert_replica(const pb::ReplicaHeader& header, uint64_t boot_id) {
  auto replica = std::make_shared<StoredReplica>();
  replica->header = header;
  replica->boot_id = boot_id;
  // A delayed allocation after a restart can reuse the id of a replica whose zone could not be reset.
  if (const auto duplicate = find_replica(header.replica_id())) erase_replica(*duplicate);
  replicas_[header.replica_id()] = replica;
  replica_index_[header.replica_id()] = replica;
  context_.replica_index.insert_replica(get_drive_id(), header, boot_id == context_.boot_id);
  return replica;
}

void DriveStore::erase_replica(const StoredReplica& replica) {
  context_.replica_index.erase_replica(get_drive_id(), replica.header, replica.boot_id == context_.boot_id);
  replicas_.erase(replica.header.replica_id());
  replica_index_.erase(replica.header.replica_id());
}

void DriveStore::advance_root_sequence(StoredReplica& replica, uint64_t root_sequence) {
  if (root_sequence <= replica.header.root_sequence()) return;
  context_.replica_index.change_root_sequence(get_drive_id(), replica.header, root_sequence);
  replica.header.set_root_sequence(root_sequence);
}

void DriveStore::attach_zone(StoredReplica& replica, ZoneId zone_id, ReplicaZone::Creator creator) {
  const ZoneFormat format{superblock_log_.get_identity().envelope_key(), replica.header.replica_id(),
                          get_geometry().block_size};
  replica.zone = std::make_shared<ReplicaZone>(context_, scheduler_, zone_id, format, creator);
}

ReadyOrTask<Result<void>> DriveStore::append_records(const std::shared_ptr<StoredReplica>& replica,
                                                     std::span<const ZoneRecord> records) {
  ZS_TRY(check_unsealed(*replica));
  if (records.empty()) return {};
  const WriteKind kind = get_write_kind(replica->header);
  // Background work gets half of the limit, so that it cannot make the drive refuse the log.
  if (in_flight_append_bytes_ > kMaxInFlightAppendBytes / (kind == WriteKind::kLog ? 1 : 2)) {
    return make_error(ErrorCode::kOverloaded, "drive={} has in_flight_append_bytes={}", get_name(),
                      in_flight_append_bytes_);
  }
  replica->last_append_time = context_.runtime.get_time();
  ReadyOrTask<Result<void>> append =
      replica->zone ? replica->zone->write_records(records, kind) : write_first_records(replica, records);
  if (append.is_ready()) return append;
  return await_append(replica, get_run_size(records, /*block_size=*/1), std::move(append));
}

Task<Result<void>> DriveStore::await_append(std::shared_ptr<StoredReplica> replica, uint64_t size,
                                            ReadyOrTask<Result<void>> append) {
  ZS_CHECK(!replica->is_sealed, "the caller of append_records() suspended before it awaited the result");
  in_flight_append_bytes_ += size;
  ++replica->in_flight_append_count;
  const Result<void> result = co_await append;
  in_flight_append_bytes_ -= size;
  --replica->in_flight_append_count;
  replica->append_ended.notify_all();
  if (has_error(result, ErrorCode::kIoError)) {
    // The failed append may have consumed space that the writer and the footer count on.
    ZS_PROBE("target.append_failed");
    seal_replica(replica);
  }
  co_return result;
}

Task<Result<void>> DriveStore::write_first_records(std::shared_ptr<StoredReplica> replica,
                                                   std::span<const ZoneRecord> records) {
  ZS_CO_TRY(co_await bind_zone(replica));
  co_return co_await replica->zone->write_records(records, get_write_kind(replica->header));
}

Task<Result<void>> DriveStore::bind_zone(std::shared_ptr<StoredReplica> replica) {
  const Semaphore::Permit permit = co_await replica->zone_mutex.acquire();
  if (replica->zone) co_return {};
  ZS_CO_TRY(co_await wait_for_slot(replica));
  if (!std::exchange(replica->has_reservation, false))
    co_return make_error(ErrorCode::kInvalidArgument, "replica_id={:016x} has no reservation",
                         replica->header.replica_id());
  allocator_.cancel_reservation();
  pb::ZoneHeader header;
  *header.mutable_drive() = superblock_log_.get_identity();
  *header.mutable_replica() = replica->header;
  header.set_boot_id(replica->boot_id);
  const Result<ZoneId> zone_id = co_await allocator_.open_zone(std::move(header));
  if (has_error(zone_id, ErrorCode::kNoSpace)) ZS_PROBE("target.reserved_zone_offline");
  if (!zone_id) co_return make_error(ErrorCode::kIoError, "cannot open the reserved zone: {}", zone_id.error().message);
  ZS_PROBE("target.zone_opened");
  attach_zone(*replica, *zone_id, ReplicaZone::Creator::kThisBoot);
  --unbound_replica_count_;
  if (replica->is_sealed) {
    start_finishing(replica);
  } else {
    open_replicas_[replica->header.replica_id()] = replica;
  }
  co_return {};
}

Task<Result<void>> DriveStore::wait_for_slot(std::shared_ptr<StoredReplica> replica) {
  const WriteKind kind = get_write_kind(replica->header);
  // Other kinds leave one slot, so that the log does not wait for a Finish, unless the drive has very few.
  const uint32_t required_slot_count = kind == WriteKind::kLog || get_geometry().max_active_zone_count < 8 ? 1 : 2;
  const TimePoint start_time = context_.runtime.get_time();
  while (true) {
    ZS_CO_TRY(check_unsealed(*replica));
    if (allocator_.get_free_slot_count() >= required_slot_count) co_return {};
    const Duration elapsed = context_.runtime.get_time() - start_time;
    if (elapsed >= kSlotTimeout) {
      co_return make_error(ErrorCode::kOverloaded, "drive={} freed no active zone slot within timeout={}s", get_name(),
                           to_seconds(kSlotTimeout));
    }
    const bool needs_eviction = allocator_.get_free_slot_count() + finishing_zone_count_ < required_slot_count;
    if (needs_eviction && evict_replica(elapsed >= kSlotPriorityTimeout ? WriteKind::kLog : kind)) continue;
    co_await allocator_.get_slot_condition().wait_for(context_.runtime, kSlotPollInterval);
  }
}

// Seals the least recently used open replica whose priority is at most that of `highest_kind`.
bool DriveStore::evict_replica(WriteKind highest_kind) {
  std::shared_ptr<StoredReplica> victim;
  for (const auto& [replica_id, replica] : open_replicas_) {
    const bool is_idle = context_.runtime.get_time() - replica->last_append_time >= kSlotTimeout;
    if (get_write_kind(replica->header) < highest_kind && !is_idle) continue;
    if (!victim || replica->last_append_time < victim->last_append_time) victim = replica;
  }
  if (!victim) return false;
  ZS_PROBE("target.replica_evicted");
  context_.metrics.evicted_replicas.Increment();
  seal_replica(victim);
  return true;
}

void DriveStore::seal_replica(std::shared_ptr<StoredReplica> replica) {
  if (std::exchange(replica->is_sealed, true)) return;
  if (replica->zone) {
    open_replicas_.erase(replica->header.replica_id());
    start_finishing(std::move(replica));
  } else if (std::exchange(replica->has_reservation, false)) {
    allocator_.cancel_reservation();
  } else if (std::exchange(replica->is_standby, false)) {
    --standby_count_;
  }
}

Task<> DriveStore::finish_open_replicas() {
  for (const auto& [replica_id, replica] : ReplicaMap(open_replicas_)) seal_replica(replica);
  while (finishing_zone_count_ > 0)
    co_await allocator_.get_slot_condition().wait_for(context_.runtime, kSlotPollInterval);
}

void DriveStore::start_finishing(std::shared_ptr<StoredReplica> replica) {
  ++finishing_zone_count_;
  scope_.spawn(finish_replica(std::move(replica)));
}

Task<> DriveStore::finish_replica(std::shared_ptr<StoredReplica> replica) {
  co_await replica->wait_for_appends();
  Semaphore::Permit scan_permit;
  if (replica->boot_id != context_.boot_id) scan_permit = co_await scan_slots_.acquire();
  const Semaphore::Permit permit = co_await replica->zone_mutex.acquire();
  if (!replica->is_removed) {
    if (const Result<void> written = co_await replica->zone->write_footer(); !written) {
      ZS_PROBE("target.footer_omitted");
      log_info("replica_id={:016x} gets no footer: {}", replica->header.replica_id(), written.error().message);
    }
    scan_permit.reset();
    record_footer_hint(*replica->zone);
    co_await allocator_.finish_zone(replica->zone->get_zone_id());
  }
  --finishing_zone_count_;
}

Task<Result<void>> DriveStore::reset_replica(std::shared_ptr<StoredReplica> replica) {
  if (std::exchange(replica->is_removed, true)) co_return {};
  seal_replica(replica);
  erase_replica(*replica);
  co_await replica->wait_for_appends();
  if (!replica->zone) {
    --unbound_replica_count_;
    co_return {};
  }
  const Semaphore::Permit permit = co_await replica->zone_mutex.acquire();
  replica->zone->mark_removed();
  scheduler_.get_damaged_replica_ids().erase(replica->header.replica_id());
  context_.metrics.zone_resets.Increment();
  ZS_PROBE("target.zone_reset");
  co_return co_await allocator_.release_zone(replica->zone->get_zone_id());
}

Task<Result<void>> DriveStore::rewrite_metadata(uint64_t scrub_id) {
  const Semaphore::Permit permit = co_await metadata_mutex_.acquire();
  if (metadata_scrub_id_ == scrub_id) co_return {};
  Result<void> result = co_await scheduler_.repair_metadata();
  if (result) result = co_await superblock_log_.rewrite_superblock();
  if (result) {
    metadata_scrub_id_ = scrub_id;
  } else if (std::exchange(failed_scrub_id_, scrub_id) != scrub_id) {
    log_warning("cannot rewrite the metadata of drive={}, so its replicas permit no erasure of a stale drive: {}",
                get_name(), result.error().message);
  }
  co_return result;
}

Task<> DriveStore::inspect_zones(std::vector<std::shared_ptr<ReplicaZone>> zones) {
  TaskScope workers;
  for (int index = 0; index < kInspectionConcurrency; ++index) {
    workers.spawn([&]() -> Task<> {
      while (!zones.empty()) {
        const std::shared_ptr<ReplicaZone> zone = std::move(zones.back());
        zones.pop_back();
        const Result<void> inspected = co_await zone->inspect_zone(IoPriority::kBackground);
        if (!inspected) log_debug("cannot inspect zone_id={}: {}", zone->get_zone_id(), inspected.error().message);
        record_footer_hint(*zone);
      }
    });
  }
  co_await workers.join_tasks();
  is_inspected_ = true;
}

void DriveStore::record_footer_hint(const ReplicaZone& zone) {
  if (const std::optional<FooterInfo>& footer = zone.get_footer())
    superblock_log_.get_footer_hints().set_offset(zone.get_zone_id(), footer->get_last_part_offset());
}

Task<> DriveStore::monitor_drive() {
  while (true) {
    co_await context_.runtime.sleep_for(kMonitorInterval);
    scheduler_.sample_health(kMonitorInterval);
    for (const auto& [replica_id, replica] : ReplicaMap(open_replicas_)) {
      if (context_.runtime.get_time() - replica->last_append_time < context_.config.idle_seal_timeout) continue;
      ZS_PROBE("target.idle_replica_sealed");
      seal_replica(replica);
    }
  }
}

std::map<ZoneId, uint64_t> DriveStore::list_offline_replicas() {
  std::map<ZoneId, uint64_t> replica_ids;
  for (const uint64_t replica_id : scheduler_.get_damaged_replica_ids()) {
    const std::shared_ptr<StoredReplica> replica = find_replica(replica_id);
    if (replica && replica->zone && replica->zone->is_offline()) replica_ids[replica->zone->get_zone_id()] = replica_id;
  }
  return replica_ids;
}

// An I/O error also counts as a change, so this tests a suspect drive: a dead one fails the flush.
Task<> DriveStore::advance_write_count() {
  uint64_t stored_change_count = 0;
  while (is_healthy()) {
    // New damage is stored at once, also if it was found during the previous write.
    if (!superblock_log_.update_damaged_replicas()) {
      co_await scheduler_.get_damage_condition().wait_for(context_.runtime, context_.config.superblock_interval);
      superblock_log_.update_damaged_replicas();
    }
    if (scheduler_.get_change_count() == stored_change_count && !superblock_log_.has_unsaved_changes()) continue;
    superblock_log_.set_offline_replicas(list_offline_replicas());
    if (co_await superblock_log_.write_superblock()) {
      stored_change_count = scheduler_.get_change_count();
    } else if (!co_await scheduler_.flush_writes()) {
      co_return;
    }
  }
}

}  // namespace zonestore
