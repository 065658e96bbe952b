#include "drive/zone_table.h"

namespace zonestore {

Result<void> validate_geometry(const DriveGeometry& geometry) {
  constexpr uint64_t kMinZoneCapacity = uint64_t{256} << 10;
  constexpr uint64_t kMaxZoneCapacity = uint64_t{2} << 30;
  constexpr uint32_t kMaxZoneCount = 1U << 24;
  if (geometry.block_size != 512 && geometry.block_size != 4096) {
    return make_error(ErrorCode::kInvalidArgument, "block_size={} must be 512 or 4096", geometry.block_size);
  }
  if (geometry.zone_capacity_bytes < kMinZoneCapacity || geometry.zone_capacity_bytes > kMaxZoneCapacity ||
      geometry.zone_capacity_bytes % 4096 != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "zone_capacity_bytes={} must be a multiple of 4 KiB from 256 KiB to 2 GiB",
                      geometry.zone_capacity_bytes);
  }
  if (geometry.zone_count < 8 || geometry.zone_count > kMaxZoneCount) {
    return make_error(ErrorCode::kInvalidArgument, "zone_count={} (drive size / zone size) must be from 8 to {}",
                      geometry.zone_count, kMaxZoneCount);
  }
  if (geometry.max_active_zone_count < 4) {
    return make_error(ErrorCode::kInvalidArgument, "max_active_zone_count={} must be at least 4",
                      geometry.max_active_zone_count);
  }
  return {};
}

ZoneInfo ZoneTable::get_zone_info(ZoneId zone_id) const {
  ZoneInfo zone = zones_.at(zone_id);
  if (zone.state >= ZoneState::kFull) zone.write_pointer = geometry_.zone_capacity_bytes;
  return zone;
}

Result<uint64_t> ZoneTable::reserve_append(ZoneId zone_id, size_t length) {
  ZS_TRY(check_writable(zone_id));
  if (length == 0 || length > geometry_.max_append_bytes || length % geometry_.block_size != 0) {
    return make_error(ErrorCode::kInvalidArgument, "append length={} must be a multiple of block_size={} in (0, {}]",
                      length, geometry_.block_size, geometry_.max_append_bytes);
  }
  const ZoneInfo zone = get_zone_info(zone_id);
  const uint64_t end = zone.write_pointer + length;
  if (end > geometry_.zone_capacity_bytes) {
    return make_error(ErrorCode::kZoneFull,
                      "append of length={} at write_pointer={} exceeds the capacity of zone_id={}", length,
                      zone.write_pointer, zone_id);
  }
  if (!zone.is_active() && active_zone_count_ >= geometry_.max_active_zone_count) {
    return make_error(ErrorCode::kTooManyActiveZones, "cannot open zone_id={}: active_zone_count={}", zone_id,
                      active_zone_count_);
  }
  set_zone(zone_id, {end == geometry_.zone_capacity_bytes ? ZoneState::kFull : ZoneState::kOpen, end});
  return zone.write_pointer;
}

Result<void> ZoneTable::check_read(ZoneId zone_id, uint64_t offset, size_t length) const {
  ZS_TRY(check_online(zone_id));
  const uint64_t capacity = geometry_.zone_capacity_bytes;
  if ((offset | length) % geometry_.block_size != 0 || length == 0 || offset > capacity || length > capacity - offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "read of offset={} length={} must be aligned to block_size={} and within zone capacity={}",
                      offset, length, geometry_.block_size, capacity);
  }
  return {};
}

Result<void> ZoneTable::check_online(ZoneId zone_id) const {
  if (zone_id >= zones_.size()) {
    return make_error(ErrorCode::kInvalidArgument, "zone_id={} is not below zone_count={}", zone_id, zones_.size());
  }
  if (zones_[zone_id].state == ZoneState::kOffline) {
    return make_error(ErrorCode::kZoneOffline, "zone_id={} is offline", zone_id);
  }
  return {};
}

Result<void> ZoneTable::check_writable(ZoneId zone_id) const {
  ZS_TRY(check_online(zone_id));
  if (zones_[zone_id].state == ZoneState::kReadOnly) {
    return make_error(ErrorCode::kZoneReadOnly, "zone_id={} is read-only", zone_id);
  }
  return {};
}

Result<void> ZoneTable::finish_zone(ZoneId zone_id) {
  ZS_TRY(check_writable(zone_id));
  set_zone(zone_id, {ZoneState::kFull, zones_[zone_id].write_pointer});
  return {};
}

Result<void> ZoneTable::reset_zone(ZoneId zone_id) {
  ZS_TRY(check_writable(zone_id));
  set_zone(zone_id, {});
  return {};
}

void ZoneTable::set_zone(ZoneId zone_id, ZoneInfo zone) {
  if (zones_.at(zone_id).is_active()) --active_zone_count_;
  if (zone.is_active()) ++active_zone_count_;
  zones_[zone_id] = zone;
}

}  // namespace zonestore
