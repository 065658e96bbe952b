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

// Lets GC's copies free space somewhat faster than the log consumes it on one target. Beyond that they keep only a
// fraction of a batch in flight. A group of large victims would otherwise saturate the target for a minute.
class CollectionPacer {
 public:
  struct Batch {
    uint64_t freed_bytes = 0;
    Duration duration{};
  };

  // Returns how long the worker of `batch` must pause. `total_log_bytes` is what the target has written to log replicas
  // since its start. `concurrency` is that of CopyPacer.
  Duration charge_batch(TimePoint now, Batch batch, uint64_t total_log_bytes, double concurrency);

 private:
  uint64_t total_log_bytes_ = 0;
  uint64_t excess_bytes_ = 0;  // Freed ahead of the log's consumption.
  TimePoint idle_time_;
};

}  // namespace zonestore
