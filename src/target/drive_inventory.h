#pragma once

#include <map>
#include <optional>
#include <vector>

#include "format/zone.pb.h"
#include "target/drive_scheduler.h"
#include "target/footer_hints.h"

namespace zonestore {

// Of pb::Superblock::lost_replica_ids.
inline constexpr int kMaxLostReplicaCount = 256;

// What the zone headers and the superblock of a drive say.
struct DriveInventory {
  std::optional<pb::DriveIdentity> identity;  // No value on an empty drive.
  bool has_foreign_content = false;           // Data of another program, or no drive id is in most zone headers.
  std::map<ZoneId, pb::ZoneHeader> replica_zones;
  // The newest stored superblock, plus the losses that this inventory found.
  pb::Superblock superblock;
  FooterHints footer_hints;
  std::optional<ZoneId> superblock_zone_id;
  // Zones without usable content. They may be reset once `superblock` has been written again.
  std::vector<ZoneId> obsolete_zone_ids;
};

// Flushes the drive, so that everything read later is durable, then reads the header of each written zone.
Task<Result<DriveInventory>> read_drive_inventory(DriveScheduler& scheduler);

}  // namespace zonestore
