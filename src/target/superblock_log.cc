#include "target/superblock_log.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "format/record_run.h"
#include "format/zone_header.h"

namespace zonestore {
namespace {

// With one copy, a single damaged block would lower the write count and make the whole drive stale.
constexpr uint32_t kCopyCount = 2;
// It is the zone count of an 8 TiB drive with 1 GiB zones, and both copies fit in the smallest zone.
constexpr size_t kMaxDamagedReplicaCount = 8192;

BufferChain encode_copy(const pb::Superblock& superblock, const ZoneFormat& format, uint32_t copy_index) {
  const RecordFields fields{.record_number = static_cast<uint32_t>(superblock.write_count() * kCopyCount) + copy_index};
  return encode_single_record(fields, superblock.SerializeAsString(), /*payload=*/{}, format);
}

}  // namespace

void SuperblockLog::load_inventory(const DriveInventory& inventory) {
  identity_ = inventory.identity.value_or(pb::DriveIdentity());
  stored_ = inventory.superblock;
  next_ = inventory.superblock;
  footer_hints_ = inventory.footer_hints;
  zone_id_ = inventory.superblock_zone_id;
  zone_cluster_version_ = stored_.membership().cluster_version().number();
  obsolete_zone_ids_ = inventory.obsolete_zone_ids;
  offline_replica_ids_.clear();
}

bool SuperblockLog::request_cluster_version(const ClusterVersion& version) {
  if (version.number <= get_cluster_version().number) return true;
  if (allocator_.get_free_zone_count() == 0) return false;
  raise_cluster_version(*next_.mutable_membership(), version);
  return true;
}

bool SuperblockLog::update_damaged_replicas() {
  const std::set<uint64_t>& damaged_ids = scheduler_.get_damaged_replica_ids();
  const auto listed_ids = damaged_ids | std::views::take(kMaxDamagedReplicaCount);
  const bool has_new_id = !std::ranges::includes(next_.damaged_replica_ids(), listed_ids);
  next_.clear_damaged_replica_ids();
  for (const uint64_t replica_id : listed_ids) next_.add_damaged_replica_ids(replica_id);
  // After a restart, the scrubber then finds the unlisted ones first.
  if (damaged_ids.size() > kMaxDamagedReplicaCount)
    next_.set_scrubbed_replica_id(*next_.damaged_replica_ids().rbegin());
  return has_new_id;
}

bool SuperblockLog::has_unsaved_changes() const {
  return next_.scrubbed_replica_id() != stored_.scrubbed_replica_id() || footer_hints_.has_unstored_slices() ||
         !std::ranges::equal(next_.damaged_replica_ids(), stored_.damaged_replica_ids());
}

Task<Result<void>> SuperblockLog::write_superblock() {
  const Semaphore::Permit permit = co_await write_mutex_.acquire();
  std::set<ZoneId> retired_zone_ids = allocator_.get_retired_zone_ids();
  for (const ZoneId zone_id : obsolete_zone_ids_) {
    if (scheduler_.get_drive().get_zone_info(zone_id).is_defective()) retired_zone_ids.insert(zone_id);
  }
  // Otherwise the next mount would take the zone that this write replaces for a lost replica.
  if (zone_id_ && scheduler_.get_drive().get_zone_info(*zone_id_).is_defective()) retired_zone_ids.insert(*zone_id_);
  next_.mutable_retired_zone_ids()->Assign(retired_zone_ids.begin(), retired_zone_ids.end());
  next_.set_write_count(next_.write_count() + 1);
  footer_hints_.store_slice(next_);
  pb::Superblock superblock = next_;  // Other tasks may change next_ during the write.
  for (const auto& [zone_id, replica_id] : offline_replica_ids_) {
    if (superblock.lost_replica_ids_size() >= kMaxLostReplicaCount) break;
    superblock.add_lost_replica_ids(replica_id);
    superblock.add_retired_zone_ids(zone_id);
  }

  const ZoneFormat format{identity_.envelope_key(), kSuperblockReplicaId, scheduler_.get_geometry().block_size};
  ZS_CO_ASSIGN(const ZoneId zone_id, co_await prepare_zone(kCopyCount * encode_copy(superblock, format, 0).size(),
                                                           superblock.membership().cluster_version().number()));
  for (uint32_t index = 0; index < kCopyCount; ++index) {
    ZS_CO_TRY(
        co_await scheduler_.append_to_zone(zone_id, encode_copy(superblock, format, index), WriteKind::kMetadata));
  }
  ZS_CO_TRY(co_await scheduler_.flush_writes());
  stored_ = superblock;
  has_replica_header_ = false;
  for (const ZoneId obsolete_zone_id : std::exchange(obsolete_zone_ids_, {})) {
    ZS_CO_TRY(co_await allocator_.release_zone(obsolete_zone_id));
  }
  co_return {};
}

Task<Result<void>> SuperblockLog::rewrite_superblock() {
  Semaphore::Permit permit = co_await write_mutex_.acquire();
  if (zone_id_) {
    const ZoneId zone_id = *zone_id_;
    const Result<Buffer> bytes = co_await scheduler_.read_from_zone(zone_id, 0, kMaxZoneHeaderSize, IoPriority::kRead);
    if (!bytes && bytes.error().code != ErrorCode::kZoneOffline) co_return std::unexpected(bytes.error());
    const Result<pb::ZoneHeader> header = decode_zone_header(bytes ? bytes->view() : "");
    if (header && header->has_replica()) {
      has_replica_header_ = true;
      co_await abandon_zone(zone_id);
    }
  }
  permit.reset();
  const Result<void> written = co_await write_superblock();
  // A full drive may get a free zone only after the erasure of a stale drive.
  if (has_error(written, ErrorCode::kNoSpace) && !has_replica_header_) co_return {};
  co_return written;
}

Task<> SuperblockLog::abandon_zone(ZoneId zone_id) {
  obsolete_zone_ids_.push_back(zone_id);
  zone_id_.reset();
  footer_hints_.mark_unstored();
  if (allocator_.get_free_slot_count() == 0) co_await allocator_.finish_zone(zone_id);
}

Task<Result<ZoneId>> SuperblockLog::prepare_zone(size_t append_bytes, uint32_t cluster_version) {
  if (const std::optional<ZoneId> current = zone_id_) {
    const uint64_t limit = scheduler_.get_geometry().zone_capacity_bytes;
    const bool has_space = scheduler_.get_drive().get_zone_info(*current).write_pointer + append_bytes <= limit;
    if (has_space && cluster_version <= zone_cluster_version_) co_return *current;
    ZS_PROBE("target.superblock_zone_replaced");
    co_await abandon_zone(*current);
  }
  pb::ZoneHeader header;
  *header.mutable_drive() = identity_;
  header.set_cluster_version(cluster_version);
  ZS_CO_ASSIGN(const ZoneId opened, co_await allocator_.open_zone(std::move(header)));
  zone_id_ = opened;
  zone_cluster_version_ = cluster_version;
  co_return opened;
}

}  // namespace zonestore
