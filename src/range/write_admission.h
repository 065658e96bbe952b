#pragma once

#include <cstdint>

#include "base/result.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace zonestore {

// Paces the writes that add data. An LSN is never abandoned, so a write can be refused only before it has one.
class WriteAdmission {
 public:
  virtual ~WriteAdmission() = default;
  // Waits for about a second, or for two if the write continues a staged body. A retry with the same `key`
  // keeps its position in the queue.
  // Errors: kNoSpace (the cluster is full), kOverloaded (GC is behind).
  // The payload counts as occupied space until the permit is released, by when the targets have reported it.
  virtual Task<Result<Semaphore::Permit>> admit_write(std::string_view key, uint64_t payload_bytes,
                                                      bool continues_body) = 0;
};

}  // namespace zonestore
