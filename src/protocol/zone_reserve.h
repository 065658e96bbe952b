#pragma once

#include <cstdint>

namespace zonestore {

// The free zones that each kind of write leaves on a target. Each kind leaves a zone for the next step towards freeing
// one: survivors need a log record, the log may need recovery's rewrite, and a rewrite needs a checkpoint. A checkpoint
// frees zones by itself, so it may take the last one.
inline constexpr uint32_t kRewriteReserveZoneCount = 1;
inline constexpr uint32_t kLogReserveZoneCount = 2;
inline constexpr uint32_t kSurvivorReserveZoneCount = 3;

// Starts the error message of a failed segment allocation, and thus the stall reason of a range that waits for one.
inline constexpr const char* kAllocationFailurePrefix = "cannot allocate a segment";

// Targets report the free zones of each drive that has fewer than this.
inline constexpr uint32_t kLowDriveZoneCount = 3;

}  // namespace zonestore
