#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace zonestore {

// The writable zones of one target.
struct TargetZones {
  std::string_view failure_domain;
  uint64_t zone_count = 0;
  uint64_t zone_capacity_bytes = 0;
};

// A segment holds only as much as the smallest of its three zones. Returns the zone capacity at which the most data
// fits, if the targets with smaller zones get no segments. That is the smallest capacity if fewer than three failure
// domains are given, and 0 if `targets` is empty.
uint64_t choose_min_zone_capacity(std::span<const TargetZones> targets);

}  // namespace zonestore
