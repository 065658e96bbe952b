#include "base/io_buffer_pool.h"

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <mutex>
#include <span>
#include <vector>

#include "base/huge_pages.h"

namespace zonestore {

// A first-fit allocator. Preferring low addresses keeps the resident and the cached part small.
class IoBufferPool::Arena {
 public:
  using Extent = std::span<char>;

  explicit Arena(Buffer memory)
      : memory_(std::move(memory)), free_extents_{Extent(memory_.mutable_data(), memory_.size())} {}

  // Returns null if no free extent has `size` bytes.
  char* allocate_extent(size_t size) {
    const std::scoped_lock lock(mutex_);
    const auto extent = std::ranges::find_if(free_extents_, [&](Extent free) { return free.size() >= size; });
    if (extent == free_extents_.end()) return nullptr;
    char* const start = extent->data();
    *extent = extent->subspan(size);
    if (extent->empty()) free_extents_.erase(extent);
    return start;
  }

  void release_extent(Extent released) {
    const std::scoped_lock lock(mutex_);
    auto next = std::ranges::lower_bound(free_extents_, released.data(), {}, &Extent::data);
    if (next != free_extents_.end() && are_adjacent(released, *next)) {
      released = {released.data(), released.size() + next->size()};
      next = free_extents_.erase(next);
    }
    if (next != free_extents_.begin() && are_adjacent(*std::prev(next), released)) {
      Extent& previous = *std::prev(next);
      previous = {previous.data(), previous.size() + released.size()};
    } else {
      free_extents_.insert(next, released);
    }
  }

 private:
  static bool are_adjacent(Extent first, Extent second) { return first.data() + first.size() == second.data(); }

  Buffer memory_;
  std::mutex mutex_;                  // A Buffer may be released on any thread.
  std::vector<Extent> free_extents_;  // Sorted by address. No two are adjacent.
};

Result<IoBufferPool> IoBufferPool::create(size_t capacity_bytes) {
  ZS_ASSIGN(Buffer memory, map_huge_pages(capacity_bytes));
  return IoBufferPool(std::make_shared<Arena>(std::move(memory)));
}

Buffer IoBufferPool::allocate_pages(size_t min_size) {
  const size_t size = boost::alignment::align_up(min_size, kPageSize);
  char* const start = arena_->allocate_extent(size);
  if (start == nullptr) return Buffer::allocate_aligned(size, kPageSize);
  return {std::shared_ptr<char[]>(start, [arena = arena_, size](char* data) { arena->release_extent({data, size}); }),
          size};
}

}  // namespace zonestore
