#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace zonestore {

// Which deleted or replaced versions of a key are kept, and for how long. The default keeps none.
struct KeepPolicy {
  Duration day_length{};
  // The largest recent trip that is worth keeping. A larger one would evict all others, and then itself.
  uint64_t max_trip_size = 0;
  int64_t bucket_duration_ms = 0;  // If not 0, every version is kept that long.
};

}  // namespace zonestore
