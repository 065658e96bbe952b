#include "target/replica_directory.h"

#include <absl/algorithm/container.h>

#include "base/probe.h"
#include "format/zone_header.h"
#include "policy/zone_floors.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr size_t kMinForbiddenIdCount = size_t{1} << 20;
constexpr uint32_t kMaxUnboundReplicasPerDrive = 16384;
// Leaves room in the zone header for the drive identity.
constexpr size_t kMaxReplicaHeaderSize = kMaxZoneHeaderSize - 512;

void record_grant(pb::ZoneClass zone_class) {
  if (zone_class == pb::ZONE_CLASS_CHECKPOINT) ZS_PROBE("target.granted.CHECKPOINT");
  if (zone_class == pb::ZONE_CLASS_LOG) ZS_PROBE("target.granted.LOG");
  if (zone_class == pb::ZONE_CLASS_RECLAIM) ZS_PROBE("target.granted.RECLAIM");
  if (zone_class == pb::ZONE_CLASS_OVERFLOW) ZS_PROBE("target.granted.OVERFLOW");
  if (zone_class == pb::ZONE_CLASS_DATA) ZS_PROBE("target.granted.DATA");
}

}  // namespace

pb::TargetSpace ReplicaDirectory::get_space() const {
  pb::TargetSpace space;
  uint32_t max_latency_ms = 0;
  for (const auto& drive : drives_) {
    if (!drive->is_healthy()) continue;
    const auto latency_ms = static_cast<uint32_t>(drive->get_scheduler().get_write_latency() / 1ms);
    max_latency_ms = std::max(max_latency_ms, latency_ms);
    if (space.total_zone_count() == 0 || latency_ms < space.write_latency_ms()) space.set_write_latency_ms(latency_ms);
    space.set_free_zone_count(space.free_zone_count() + count_free_zones(*drive));
    space.set_total_zone_count(space.total_zone_count() + drive->get_total_zone_count());
    if (count_free_zones(*drive) <= get_drive_floor(pb::ZONE_CLASS_DATA))
      space.set_full_drive_mask(space.full_drive_mask() | get_drive_bit(drive->get_drive_id()));
  }
  const Duration slow_latency =
      std::max<Duration>(kSlowWriteLatency, kSlowLatencyRatio * 1ms * space.write_latency_ms());
  if (max_latency_ms * 1ms < slow_latency) return space;
  for (const auto& drive : drives_) {
    // A drive may stall with only reads in flight.
    const DriveScheduler& scheduler = drive->get_scheduler();
    if (!drive->is_healthy() || std::max(scheduler.get_write_latency(), scheduler.get_stall_duration()) < slow_latency)
      continue;
    space.add_slow_drive_ids(drive->get_drive_id());
    space.set_slow_free_zone_count(space.slow_free_zone_count() + count_free_zones(*drive));
  }
  return space;
}

ReplicaDirectory::Entry ReplicaDirectory::find_replica(uint64_t drive_id, uint64_t replica_id) const {
  for (const auto& drive : drives_) {
    if (drive->get_drive_id() == drive_id && drive->is_healthy()) return {drive.get(), drive->find_replica(replica_id)};
  }
  return {};
}

ReplicaDirectory::Entry ReplicaDirectory::search_replica(uint64_t replica_id) const {
  for (const auto& drive : drives_) {
    if (auto replica = drive->find_replica(replica_id)) return {drive.get(), std::move(replica)};
  }
  return {};
}

Result<ReplicaDirectory::Entry> ReplicaDirectory::find_writable_replica(const ReplicaName& name,
                                                                        uint64_t root_sequence) const {
  const auto reject = [&](std::string_view reason) {
    ZS_PROBE("target.append_fenced");
    context_.metrics.fenced_appends.Increment();
    return make_error(ErrorCode::kFenced, "replica_id={:016x} on target={} {}", name.replica_id, context_.config.name,
                      reason);
  };
  if (name.boot_id != context_.boot_id) return reject("was sealed by a restart");
  Entry entry = find_replica(name);
  if (!entry.replica) return reject("is not on a healthy drive");
  if (entry.replica->is_sealed || entry.replica->header.is_repair_copy()) return reject("is sealed");
  entry.drive->advance_root_sequence(*entry.replica, root_sequence);
  return entry;
}

ZoneRecordRead ReplicaDirectory::prepare_read(uint64_t drive_id, uint64_t replica_id, uint32_t record_number) const {
  const auto [drive, replica] = find_replica(drive_id, replica_id);
  if (replica && replica->zone) return {.zone = replica->zone, .record_number = record_number};
  const bool is_absent =
      drive != nullptr && drive->get_replica_loss(replica_id, /*boot_id=*/0) == pb::REPLICA_LOSS_NONE;
  return {.record_number = record_number, .presence = is_absent ? Presence::kAbsent : Presence::kUnknown};
}

pb::Replica ReplicaDirectory::make_replica_name(const Entry& entry) const {
  pb::Replica name;
  name.set_replica_id(entry.replica->header.replica_id());
  name.set_target_id(context_.target_id);
  name.set_drive_id(entry.drive->get_drive_id());
  name.set_boot_id(entry.replica->boot_id);
  return name;
}

Error ReplicaDirectory::make_drive_error(const pb::Replica& name) const {
  uint64_t detail = kDriveGoneDetail;
  if (const auto missing = missing_drives_.find(name.drive_id()); missing != missing_drives_.end())
    detail = missing->second;
  for (const auto& drive : drives_) {
    if (drive->get_drive_id() == name.drive_id() && drive->get_state() == pb::DRIVE_STATE_FAILED)
      detail = kDriveFailedDetail;
  }
  // A drive whose headers were not read has drive_id=0, and may be the named one.
  const auto may_be_intact = [&](const auto& drive) {
    return drive->get_scheduler().is_failure_unconfirmed() &&
           (drive->get_drive_id() == 0 || drive->get_drive_id() == name.drive_id());
  };
  if (detail != kDriveGoneDetail && std::ranges::any_of(drives_, may_be_intact)) detail = kDriveDetachedDetail;
  // After an address is reassigned, this target has no record of the drive.
  if (name.target_id() != context_.target_id) detail = kDriveDetachedDetail;
  return {ErrorCode::kUnavailable,
          fmt::format("drive_id={:016x} of target={} is failed, stale or not attached", name.drive_id(),
                      context_.config.name),
          detail};
}

Result<ReplicaDirectory::Entry> ReplicaDirectory::allocate_replica(const pb::ReplicaHeader& header,
                                                                   const pb::ZoneRequest& zone, bool is_standby) {
  const uint64_t replica_id = header.replica_id();
  if (replica_id == kSuperblockReplicaId || header.ByteSizeLong() > kMaxReplicaHeaderSize) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id={} must not be 0, and header size={} must not exceed {}",
                      replica_id, header.ByteSizeLong(), kMaxReplicaHeaderSize);
  }
  if (is_stopping_) return make_error(ErrorCode::kUnavailable, "target={} is stopping", context_.config.name);
  Entry entry = search_replica(replica_id);
  if (entry.replica && !entry.replica->is_sealed) return entry;
  if (entry.replica || forbidden_replica_ids_[0].contains(replica_id) ||
      forbidden_replica_ids_[1].contains(replica_id)) {
    ZS_PROBE("target.late_allocation_rejected");
    return make_error(ErrorCode::kFenced, "replica_id={:016x} was sealed or reset", replica_id);
  }
  ZS_ASSIGN(DriveStore* const drive, choose_drive(is_standby));
  if (!is_standby) ZS_TRY(check_floor(*drive, zone));
  drive->add_replica(header);
  entry = {drive, drive->find_replica(replica_id)};
  if (!is_standby) drive->reserve_zone(*entry.replica);
  return entry;
}

Task<> ReplicaDirectory::stop_writes() {
  is_stopping_ = true;
  std::vector<Entry> entries;
  for (const auto& drive : drives_) {
    for (const auto& [replica_id, replica] : drive->get_replicas()) {
      if (!replica->is_sealed || replica->in_flight_append_count > 0) entries.push_back({drive.get(), replica});
    }
  }
  for (const Entry& entry : entries) entry.drive->seal_replica(entry.replica);
  for (const Entry& entry : entries) co_await entry.replica->wait_for_appends();
}

Result<void> ReplicaDirectory::reserve_zone(const Entry& entry, const pb::ZoneRequest& zone) const {
  if (!entry.replica->is_standby) return {};
  ZS_TRY(check_floor(*entry.drive, zone));
  entry.drive->reserve_zone(*entry.replica);
  return {};
}

uint32_t ReplicaDirectory::count_free_zones(const DriveStore& drive) const {
  return absl::c_linear_search(draining_drive_ids_, drive.get_drive_id()) ? 0 : drive.get_free_zone_count();
}

// The only rule by which a target refuses a zone.
Result<void> ReplicaDirectory::check_floor(const DriveStore& drive, const pb::ZoneRequest& zone) const {
  const uint32_t free_count = get_space().free_zone_count();
  if (free_count > zone.floor() && count_free_zones(drive) > get_drive_floor(zone.zone_class())) {
    record_grant(zone.zone_class());
    return {};
  }
  ZS_PROBE("target.no_space");
  return std::unexpected(Error{ErrorCode::kNoSpace,
                               fmt::format("target={} has free_zone_count={} ({} on drive={}), and {} must leave {}",
                                           context_.config.name, free_count, count_free_zones(drive), drive.get_name(),
                                           pb::ZoneClass_Name(zone.zone_class()), zone.floor()),
                               free_count});
}

Result<DriveStore*> ReplicaDirectory::choose_drive(bool is_standby) const {
  DriveStore* best = nullptr;
  for (const auto& drive : drives_) {
    if (!drive->is_healthy() || absl::c_linear_search(draining_drive_ids_, drive->get_drive_id())) continue;
    if (best == nullptr || drive->get_allocation_score(is_standby) > best->get_allocation_score(is_standby))
      best = drive.get();
  }
  if (best == nullptr) {
    return make_error(ErrorCode::kUnavailable, "target={} has no drive that accepts replicas", context_.config.name);
  }
  if (best->get_unbound_replica_count() >= kMaxUnboundReplicasPerDrive) {
    return make_error(ErrorCode::kOverloaded, "drive={} has unwritten_replica_count={}", best->get_name(),
                      best->get_unbound_replica_count());
  }
  return best;
}

void ReplicaDirectory::forbid_replica_id(uint64_t replica_id) {
  if (forbidden_replica_ids_[0].size() >= kMinForbiddenIdCount) {
    forbidden_replica_ids_[1] = std::exchange(forbidden_replica_ids_[0], {});
  }
  forbidden_replica_ids_[0].insert(replica_id);
}

}  // namespace zonestore
