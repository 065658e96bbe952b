#pragma once

#include <cstddef>
#include <memory>

#include "base/buffer.h"
#include "base/result.h"

namespace zonestore {

// Covers one drive's commands in flight, and its read results that wait to be sent or copied.
inline constexpr size_t kDriveBufferPoolBytes = size_t{32} << 20;

// Allocates buffers for direct I/O from transparent huge pages. Such a buffer is physically contiguous, so the kernel
// pins it in one step and the device receives one scatter-gather segment instead of one per page.
// Buffers may outlive the pool.
class IoBufferPool {
 public:
  static constexpr size_t kPageSize = 4096;

  // Only the part of `capacity_bytes` that has been allocated at the same time becomes resident.
  static Result<IoBufferPool> create(size_t capacity_bytes);

  // Returns `min_size` uninitialized bytes, rounded up and aligned to kPageSize. They come from the heap if the pool
  // has no free extent of that size.
  Buffer allocate_pages(size_t min_size);

 private:
  class Arena;

  explicit IoBufferPool(std::shared_ptr<Arena> arena) : arena_(std::move(arena)) {}

  std::shared_ptr<Arena> arena_;
};

}  // namespace zonestore
