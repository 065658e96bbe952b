#pragma once

#include <cstdint>

#include "base/result.h"
#include "range/keep_policy.h"
#include "runtime/ready_or_task.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace zonestore {

struct WriteSize {
  uint64_t payload_bytes = 0;
  uint64_t metadata_bytes = 0;  // Of one record.
};

// The zones that one range has reserved for new data.
class ReservedSpace {
 public:
  virtual ~ReservedSpace() = default;

  virtual uint64_t get_unclaimed_bytes() const = 0;
  // Returns a claim on enough reserved bytes for the write, or null if it would have to wait.
  virtual Semaphore::Permit try_claim_space(WriteSize size) = 0;
  // Waits for further reservations, in arrival order. Errors at `deadline`: kNoSpace; kUnavailable for other causes.
  virtual Task<Result<Semaphore::Permit>> claim_space(WriteSize size, TimePoint deadline) = 0;
};

// Admits the writes that add data. An LSN is never abandoned, so a write can be refused only before it has one.
class WriteAdmission {
 public:
  virtual ~WriteAdmission() = default;

  // Paces the write, and returns its claim on `space`. Waits for about a second, or for two if the write is part of a
  // staged body. A retry with the same `write_id` keeps its position in the queue.
  // Errors: kNoSpace (the cluster is full), kOverloaded (GC is behind), kUnavailable.
  virtual ReadyOrTask<Result<Semaphore::Permit>> admit_write(uint64_t write_id, WriteSize size, bool is_staged,
                                                             ReservedSpace& space) = 0;
  // For a bucket without a setting.
  virtual KeepPolicy get_default_keep_policy() = 0;
};

}  // namespace zonestore
