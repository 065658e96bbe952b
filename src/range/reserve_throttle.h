#pragma once

#include "range/checkpointer.h"
#include "range/log_segment_pool.h"

namespace zonestore {

// Paces the mutations that WriteAdmission exempts, mainly deletes, during a zone shortage. Their records and index
// entries take zones before GC frees any, so a burst would otherwise take those that GC and checkpoints need.
class ReserveThrottle {
 public:
  ReserveThrottle(Runtime& runtime, const LogSegmentPool& pool, const Checkpointer& checkpointer)
      : runtime_(runtime), pool_(pool), checkpointer_(checkpointer) {}

  // Errors: kOverloaded, after a wait of two seconds.
  Task<Result<void>> admit_mutation(size_t request_bytes);

 private:
  bool must_wait() const;

  Runtime& runtime_;
  const LogSegmentPool& pool_;
  const Checkpointer& checkpointer_;
  Semaphore queue_lock_{1};
  TimePoint refill_time_;  // When the token bucket will be full again.
};

}  // namespace zonestore
