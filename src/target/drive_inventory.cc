#include "target/drive_inventory.h"

#include <algorithm>
#include <ranges>

#include <absl/algorithm/container.h>
#include "base/log.h"
#include "base/probe.h"
#include "format/zone_header.h"
#include "format/zone_scanner.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr ZoneId kHeaderBatchSize = 64;
constexpr ZoneId kZonesPerStep = 512;
constexpr uint64_t kMinSuperblockScanBytes = uint64_t{64} << 10;
constexpr uint64_t kMaxSuperblockVersionBytes = uint64_t{16} << 10;  // Both copies, with a small TargetList.

class InventoryReader {
 public:
  explicit InventoryReader(DriveScheduler& scheduler) : scheduler_(scheduler), drive_(scheduler.get_drive()) {}

  Task<Result<DriveInventory>> read_inventory() {
    ZS_CO_TRY(co_await scheduler_.flush_writes());
    const ZoneId zone_count = drive_.get_geometry().zone_count;
    for (ZoneId first = 0; first < zone_count; first += kHeaderBatchSize) {
      std::vector<Task<Result<void>>> reads;
      for (ZoneId zone_id = first; zone_id < std::min(first + kHeaderBatchSize, zone_count); ++zone_id) {
        if (drive_.get_zone_info(zone_id).state != ZoneState::kEmpty) reads.push_back(read_header(zone_id));
      }
      for (const Result<void>& result : co_await when_all(std::move(reads))) ZS_CO_TRY(result);
    }
    co_await identify_drive();
    if (inventory_.identity && !inventory_.has_foreign_content)
      ZS_CO_TRY(co_await classify_zones(*inventory_.identity));
    co_return std::move(inventory_);
  }

 private:
  // An error here fails the whole drive until the next restart, which a transient one must not do.
  Task<Result<Buffer>> read_with_retries(ZoneId zone_id, uint64_t offset, size_t length) {
    constexpr int kMaxAttemptCount = 20;
    for (int attempt = 1;; ++attempt) {
      Result<Buffer> bytes = co_await scheduler_.read_from_zone(zone_id, offset, length, IoPriority::kRead);
      if (!has_error(bytes, ErrorCode::kIoError) || attempt == kMaxAttemptCount) co_return bytes;
    }
  }

  Task<Result<void>> read_header(ZoneId zone_id) {
    const Result<Buffer> bytes = co_await read_with_retries(zone_id, 0, kMaxZoneHeaderSize);
    if (!bytes && bytes.error().code != ErrorCode::kZoneOffline) co_return std::unexpected(bytes.error());
    Result<pb::ZoneHeader> header = decode_zone_header(bytes ? bytes->view() : "");
    if (has_error(header, ErrorCode::kCorruption)) {
      headerless_zone_ids_.insert(zone_id);
      co_return {};
    }
    ZS_CO_ASSIGN(headers_[zone_id], std::move(header));
    co_return {};
  }

  // Ends a step when the loops over the headers have visited another kZonesPerStep of them.
  Task<> count_visited_zone() {
    if (++visited_zone_count_ % kZonesPerStep == 0) co_await scheduler_.get_runtime().wait_for_step();
  }

  Task<> identify_drive() {
    // A Read Only zone keeps its header when the drive is formatted again, so it counts only if no other zone has one.
    std::map<uint64_t, std::vector<ZoneId>> zone_ids;  // By drive id.
    size_t header_count = 0;
    for (const auto& [zone_id, header] : headers_) {
      co_await count_visited_zone();
      if (drive_.get_zone_info(zone_id).is_defective()) continue;
      zone_ids[header.drive().drive_id()].push_back(zone_id);
      ++header_count;
    }
    if (!zone_ids.empty()) {
      const auto most = std::ranges::max_element(zone_ids, {}, [](const auto& entry) { return entry.second.size(); });
      inventory_.identity = headers_.at(most->second.front()).drive();
      inventory_.has_foreign_content = 2 * most->second.size() <= header_count;
      zone_ids.erase(most);
    }
    // A misdirected write has replaced whatever such a zone held.
    for (const auto& [drive_id, other_zone_ids] : zone_ids) {
      for (const ZoneId zone_id : other_zone_ids) {
        headers_.erase(zone_id);
        headerless_zone_ids_.insert(zone_id);
      }
    }
    if (inventory_.identity) co_return;
    if (!headers_.empty()) inventory_.identity = headers_.begin()->second.drive();
    // An interrupted format leaves at most one zone without a header.
    inventory_.has_foreign_content = std::ranges::count_if(headerless_zone_ids_, [&](ZoneId zone_id) {
                                       return !drive_.get_zone_info(zone_id).is_defective();
                                     }) > 1;
  }

  Task<Result<void>> classify_zones(pb::DriveIdentity identity) {
    for (const auto& [zone_id, header] : headers_) {
      co_await count_visited_zone();
      if (header.has_replica()) continue;
      ZS_CO_ASSIGN(const ZoneScan scan, co_await scan_superblock_tail(identity, zone_id));
      if (adopt_newer_superblock(scan)) inventory_.superblock_zone_id = zone_id;
    }
    std::map<ZoneId, ZoneScan> headerless_scans;
    for (const ZoneId zone_id : headerless_zone_ids_) {
      inventory_.obsolete_zone_ids.push_back(zone_id);
      ZS_CO_ASSIGN(headerless_scans[zone_id], co_await scan_for_superblocks(identity, zone_id, 0, UINT64_MAX));
      if (adopt_newer_superblock(headerless_scans[zone_id])) inventory_.superblock_zone_id.reset();
    }
    for (const auto& [zone_id, scan] : headerless_scans) {
      if (!is_retired(zone_id)) record_loss(zone_id, scan);
    }
    while (!headers_.empty()) {
      co_await count_visited_zone();
      auto entry = headers_.extract(headers_.begin());
      const ZoneId zone_id = entry.key();
      const pb::ZoneHeader& header = entry.mapped();
      if (header.has_replica() && header.drive().drive_id() == identity.drive_id() && !is_retired(zone_id)) {
        inventory_.replica_zones.insert(inventory_.replica_zones.end(), std::move(entry));
      } else if (zone_id != inventory_.superblock_zone_id) {
        inventory_.obsolete_zone_ids.push_back(zone_id);
      }
    }
    co_return {};
  }

  bool is_retired(ZoneId zone_id) const {
    return absl::c_linear_search(inventory_.superblock.retired_zone_ids(), zone_id);
  }

  Task<Result<ZoneScan>> scan_for_superblocks(const pb::DriveIdentity& identity, ZoneId zone_id, uint64_t start_offset,
                                              uint64_t end_offset) {
    const ZoneInfo zone = drive_.get_zone_info(zone_id);
    const auto read = [this, zone_id](uint64_t offset, size_t length) {
      return read_with_retries(zone_id, offset, length);
    };
    return scan_zone(read, {identity.envelope_key(), kSuperblockReplicaId, drive_.get_geometry().block_size},
                     zone.state == ZoneState::kOffline ? 0 : std::min(zone.write_pointer, end_offset), start_offset);
  }

  // Returns the newest versions, which have every slice of the footer hints. The write pointer is only an upper bound,
  // and the blocks below it may hold versions from an earlier use of the zone. Those are older than its first ones.
  Task<Result<ZoneScan>> scan_superblock_tail(const pb::DriveIdentity& identity, ZoneId zone_id) {
    const uint64_t end = drive_.get_zone_info(zone_id).write_pointer;
    const size_t slice_count = FooterHints::count_slices(drive_.get_geometry().zone_count);
    uint64_t length = kMinSuperblockScanBytes + (slice_count * kMaxSuperblockVersionBytes);
    if (length < end) {
      ZS_CO_ASSIGN(const ZoneScan head, co_await scan_for_superblocks(identity, zone_id, 0, kMinSuperblockScanBytes));
      for (; length < end && !head.summary.records.empty(); length *= 8) {
        ZS_CO_ASSIGN(ZoneScan tail, co_await scan_for_superblocks(identity, zone_id, end - length, end));
        const bool has_all_slices = tail.summary.records.size() >= 2 * slice_count;
        if (has_all_slices && tail.summary.get_record_limit() >= head.summary.get_record_limit()) co_return tail;
      }
    }
    co_return co_await scan_for_superblocks(identity, zone_id, 0, end);
  }

  bool adopt_newer_superblock(const ZoneScan& scan) {
    const uint64_t previous_write_count = inventory_.superblock.write_count();
    for (const auto& [record_number, entry] : scan.summary.records) {
      pb::Superblock superblock;
      if (superblock.ParseFromString(std::string(entry.metadata)) &&
          superblock.write_count() > inventory_.superblock.write_count()) {
        inventory_.footer_hints.load_slice(superblock);
        inventory_.superblock = std::move(superblock);
      }
    }
    return inventory_.superblock.write_count() > previous_write_count;
  }

  // Makes sure that the replica which the headerless zone may have held is never reported as absent.
  void record_loss(ZoneId zone_id, const ZoneScan& scan) {
    pb::Superblock& superblock = inventory_.superblock;
    const ZoneInfo zone = drive_.get_zone_info(zone_id);
    const bool has_envelopes = !scan.other_replica_ids.empty() || !scan.summary.records.empty();
    if (!has_envelopes && zone.write_pointer <= kMaxZoneHeaderSize) {
      ZS_PROBE("target.torn_zone_header");
      return;
    }
    ZS_PROBE("target.zone_header_lost");
    log_warning("zone_id={} of drive={} has no readable header", zone_id, drive_.get_name());
    superblock.mutable_lost_replica_ids()->Add(scan.other_replica_ids.begin(), scan.other_replica_ids.end());
    const bool has_overflow = superblock.lost_replica_ids_size() > kMaxLostReplicaCount;
    if (has_overflow) superblock.clear_lost_replica_ids();
    if (has_overflow || zone.state == ZoneState::kOffline || (zone.is_active() && !has_envelopes)) {
      superblock.set_unidentified_loss(pb::REPLICA_LOSS_DAMAGE);
    } else if (!zone.is_active()) {
      // With the write pointer hidden, the envelopes may be stale and the header may have been the only write.
      superblock.set_unidentified_loss(std::max(superblock.unidentified_loss(), pb::REPLICA_LOSS_POSSIBLE));
    } else {
      return;
    }
    superblock.clear_boot_ids_after_loss();
  }

  DriveScheduler& scheduler_;
  const ZonedDrive& drive_;
  std::map<ZoneId, pb::ZoneHeader> headers_;
  std::set<ZoneId> headerless_zone_ids_;
  size_t visited_zone_count_ = 0;
  DriveInventory inventory_;
};

}  // namespace

Task<Result<DriveInventory>> read_drive_inventory(DriveScheduler& scheduler) {
  const ZonedDrive& drive = scheduler.get_drive();
  const auto is_offline = [&](ZoneId zone_id) { return drive.get_zone_info(zone_id).state == ZoneState::kOffline; };
  // If a zone goes offline after its header was read, the next pass counts it as destroyed.
  for (ptrdiff_t previous_count = 0;;) {
    InventoryReader reader(scheduler);
    Result<DriveInventory> inventory = co_await reader.read_inventory();
    if (!has_error(inventory, ErrorCode::kZoneOffline)) co_return inventory;
    const ptrdiff_t offline_count =
        std::ranges::count_if(std::views::iota(ZoneId{0}, drive.get_geometry().zone_count), is_offline);
    if (offline_count <= std::exchange(previous_count, offline_count)) co_return inventory;
  }
}

}  // namespace zonestore
