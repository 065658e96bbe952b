#pragma once

#include <cstdint>

namespace zonestore {

// The log leaves this many zones free on each target. They are for checkpoints, which alone can free zones without any
// other write.
inline constexpr uint32_t kLogReserveZoneCount = 1;

}  // namespace zonestore
