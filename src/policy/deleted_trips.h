#pragma once

#include <chrono>
#include <cstdint>

#include "base/result.h"

namespace zonestore {

// No signature from before a deletion outlasts it: a presigned URL is valid for 7 days, and clocks may differ.
inline constexpr std::chrono::days kDeletedTripRetention{8};

inline bool prevents_recreation(int64_t deleted_ms, int64_t now_ms) {
  return deleted_ms != 0 && std::chrono::milliseconds(now_ms - deleted_ms) < std::chrono::days(1);
}

inline std::unexpected<Error> make_recreation_error() {
  return make_error(ErrorCode::kPermissionDenied,
                    "an append-only credential cannot recreate a trip that was deleted in the last day");
}

}  // namespace zonestore
