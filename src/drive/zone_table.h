#pragma once

#include <vector>

#include "drive/zoned_drive.h"

namespace zonestore {

// The zone state machine and the limits of a zoned namespace. Every drive checks and applies its commands here.
class ZoneTable {
 public:
  explicit ZoneTable(const DriveGeometry& geometry) : geometry_(geometry), zones_(geometry.zone_count) {}

  const DriveGeometry& get_geometry() const { return geometry_; }
  // What the host sees.
  ZoneInfo get_zone_info(ZoneId zone_id) const;
  // The bytes consumed by appends, whatever the state.
  uint64_t get_written_bytes(ZoneId zone_id) const { return zones_.at(zone_id).write_pointer; }

  // Advances the write pointer and returns the offset of the append.
  Result<uint64_t> reserve_append(ZoneId zone_id, size_t length);
  Result<void> check_read(ZoneId zone_id, uint64_t offset, size_t length) const;
  // Fails if the zone does not exist, or is Read Only or Offline.
  Result<void> check_writable(ZoneId zone_id) const;
  Result<void> finish_zone(ZoneId zone_id);
  Result<void> reset_zone(ZoneId zone_id);

  // Applies a change that no command causes: stored state, power loss or a media defect.
  void set_zone(ZoneId zone_id, ZoneInfo zone);

 private:
  Result<void> check_online(ZoneId zone_id) const;

  DriveGeometry geometry_;
  std::vector<ZoneInfo> zones_;
  uint32_t active_zone_count_ = 0;
};

}  // namespace zonestore
