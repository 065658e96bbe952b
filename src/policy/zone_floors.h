#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/result.h"
#include "protocol/target.pb.h"

namespace zonestore {

// The segments that one range may keep below the overflow floor until objects are deleted: recovery's rewrite of
// payloads, a checkpoint segment, and index entries that await a merge.
inline constexpr uint32_t kReservedSegmentsPerRange = 3;

// A smaller target cannot hold the floors of one range in half of its zones.
inline constexpr uint32_t kMinTargetZoneCount = 16;

// On a large target, the allowance for zones that go offline, and as much again for GC's groups and resent payloads.
inline constexpr double kMarginFraction = 0.0015;

// Whether an object of `object_size` may add `added_bytes` to the index without admission. If all objects of a full
// cluster do so, they take half of the margin.
constexpr bool is_within_margin(uint64_t added_bytes, uint64_t object_size) {
  return static_cast<double>(added_bytes) <= kMarginFraction / 2 * static_cast<double>(object_size);
}

struct TargetShape {
  uint32_t zone_count = 0;
  uint32_t drive_count = 1;
  double range_count = 0;  // The ranges that have a replica on the target if each range places one segment.
};

// Returns the free zones that a reservation of `zone_class` leaves on a target, for the steps that it waits for.
// tests/unit/range/zone_class_model_test.cc checks that these values suffice.
inline uint32_t compute_zone_floor(pb::ZoneClass zone_class, const TargetShape& target) {
  constexpr uint32_t kLogFloor = 2;  // A checkpoint's manifest and its new run.
  constexpr uint32_t kReclaimFloor = kLogFloor + 1;
  constexpr uint32_t kMinOverflowFloor = kReclaimFloor + 1;
  if (zone_class == pb::ZONE_CLASS_CHECKPOINT) return 0;
  if (zone_class == pb::ZONE_CLASS_LOG) return kLogFloor;
  if (zone_class == pb::ZONE_CLASS_RECLAIM) return kReclaimFloor;
  const auto margin = static_cast<uint32_t>(std::ceil(kMarginFraction * target.zone_count));
  const auto quota = static_cast<uint32_t>(std::lround(kReservedSegmentsPerRange * target.range_count));
  // The limit applies only after the loss of most targets, or to one with fewer than kMinTargetZoneCount zones.
  const uint32_t limit = std::max(target.zone_count / 2, kMinOverflowFloor);
  const uint32_t overflow_floor = std::min(std::max(kMinOverflowFloor + quota, margin), limit);
  if (zone_class == pb::ZONE_CLASS_OVERFLOW) return overflow_floor;
  return std::max(overflow_floor + margin, std::min(target.drive_count + quota, limit));
}

inline Result<void> check_target_size(uint64_t zone_count) {
  if (zone_count >= kMinTargetZoneCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a target's drives have zone_count={} in all, but it needs at least {}, of which {} stay free for "
                    "deletes, GC and failover: use smaller zones, or larger or more drives",
                    zone_count, kMinTargetZoneCount,
                    compute_zone_floor(pb::ZONE_CLASS_DATA, {.zone_count = kMinTargetZoneCount, .range_count = 1}));
}

// The free zones that a reservation leaves on its drive, whose superblock log moves from zone to zone.
inline uint32_t get_drive_floor(pb::ZoneClass zone_class) { return zone_class == pb::ZONE_CLASS_DATA ? 1 : 0; }

// See pb::TargetSpace::full_drive_mask.
inline uint64_t get_drive_bit(uint64_t drive_id) { return uint64_t{1} << (drive_id % 64); }

}  // namespace zonestore
