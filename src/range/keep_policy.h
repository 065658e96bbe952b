#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace zonestore {

class TripAdmission {
 public:
  virtual ~TripAdmission() = default;

  // Returns whether there is space to keep a recent trip of `size` that is being deleted or replaced.
  virtual bool can_keep_trip(uint64_t size) = 0;
  // Reports that the deletion or replacement of such a trip, whether it is kept or not, has entered the log.
  virtual void count_deleted_trip(uint64_t size) = 0;
};

// Which deleted or replaced versions of a key are kept, and for how long. The default keeps none.
struct KeepPolicy {
  Duration day_length{};
  TripAdmission* trip_admission = nullptr;
  int64_t bucket_duration_ms = 0;  // If not 0, every version is kept that long.
};

}  // namespace zonestore
