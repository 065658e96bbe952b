#include "runtime/receive_buffer.h"

#include <algorithm>
#include <cstring>

#include "base/io_buffer_pool.h"

namespace zonestore {
namespace {

constexpr size_t kMinSpaceBytes = size_t{68} << 10;
constexpr size_t kBlockBytes = 4 * kMinSpaceBytes;
// Huge pages make it cheaper to send the received bytes by reference (journal/hot-path.md).
constexpr size_t kPoolBytes = size_t{256} << 20;
constexpr size_t kPrefaultBytesPerThread = size_t{16} << 20;
// Shorter reads are copied, so that a few bytes from a slow sender do not pin a block.
constexpr size_t kMinSliceBytes = size_t{16} << 10;

thread_local Buffer free_space;

IoBufferPool& get_pool() {
  static IoBufferPool pool = IoBufferPool::create(kPoolBytes).value();
  return pool;
}

}  // namespace

void prefault_receive_buffers(size_t thread_count) {
  Buffer pages = get_pool().allocate_pages(std::min(thread_count * kPrefaultBytesPerThread, kPoolBytes));
  std::memset(pages.mutable_data(), 0, pages.size());
}

std::span<char> get_receive_space() {
  if (free_space.size() < kMinSpaceBytes) {
    free_space = {};  // If no slice of the block remains, the pool can return the same memory.
    free_space = get_pool().allocate_pages(kBlockBytes);
  }
  return {free_space.mutable_data(), free_space.size()};
}

Buffer take_received_bytes(size_t size) {
  if (size < kMinSliceBytes) return Buffer::copy_from(free_space.view().substr(0, size));
  return free_space.take_prefix(size);
}

}  // namespace zonestore
