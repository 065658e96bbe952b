#pragma once

#include "range/log_segment_pool.h"

namespace zonestore {

// Paces the mutations that WriteAdmission exempts, mainly deletes, during a zone shortage. Their records and index
// entries take zones before GC frees any, so a burst would otherwise take those that GC and checkpoints need.
class ReserveThrottle {
 public:
  ReserveThrottle(Runtime& runtime, const LogSegmentPool& pool) : runtime_(runtime), pool_(pool) {}

  // Errors: kOverloaded, after a wait of two seconds.
  Task<Result<void>> admit_mutation(size_t request_bytes);

 private:
  Runtime& runtime_;
  const LogSegmentPool& pool_;
  Semaphore queue_lock_{1};
  TimePoint refill_time_;  // When the token bucket will be full again.
};

}  // namespace zonestore
