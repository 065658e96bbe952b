#pragma once

#include <cstdint>

namespace zonestore {

// The free zones that each kind of write leaves on a target for the next step towards freeing one: survivors need a log
// record, and the log needs recovery's rewrite or a checkpoint. Those two may take the last zone.
inline constexpr uint32_t kLogReserveZoneCount = 1;
inline constexpr uint32_t kSurvivorReserveZoneCount = 2;
inline constexpr uint32_t kRepairReserveZoneCount = 3;
// A target with fewer free zones is used only if three failure domains cannot be had otherwise, so that it still has a
// reserve if a failure makes it indispensable.
inline constexpr uint32_t kMinFreeZoneCount = 6;

// Starts the error message of a failed segment allocation, and thus the stall reason of a range that waits for one.
inline constexpr const char* kAllocationFailurePrefix = "cannot allocate a segment";

// Targets report the free zones of each drive that has fewer than this.
inline constexpr uint32_t kLowDriveZoneCount = 3;

}  // namespace zonestore
