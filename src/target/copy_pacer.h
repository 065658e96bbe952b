#pragma once

#include <array>

#include "protocol/target.pb.h"
#include "runtime/runtime.h"

namespace zonestore {

// Limits the mean number of batches that replica copies have in flight at one target. Each batch is charged the time
// that it took, so the byte rate follows from the hardware and its other load, and needs no setting.
class CopyPacer {
 public:
  // Charges one batch, and returns how long its worker must pause before the next. `concurrency` is the limit for
  // COPY_PRIORITY_REPAIR. Each priority has four times the limit of the next, and also delays the lower ones.
  Duration charge_batch(TimePoint now, pb::CopyPriority priority, Duration batch_duration, double concurrency);

 private:
  std::array<TimePoint, pb::CopyPriority_ARRAYSIZE> idle_times_{};  // When the charges so far have passed.
};

}  // namespace zonestore
