#include "runtime/receive_buffer.h"

#include "base/io_buffer_pool.h"

namespace zonestore {
namespace {

constexpr size_t kMinSpaceBytes = size_t{68} << 10;
constexpr size_t kBlockBytes = 4 * kMinSpaceBytes;
// Huge pages make it cheaper to send the received bytes by reference (journal/hot-path.md).
constexpr size_t kPoolBytes = size_t{256} << 20;
// Shorter reads are copied, so that a few bytes from a slow sender do not pin a block.
constexpr size_t kMinSliceBytes = size_t{16} << 10;

thread_local Buffer free_space;

}  // namespace

std::span<char> get_receive_space() {
  if (free_space.size() < kMinSpaceBytes) {
    static IoBufferPool pool = IoBufferPool::create(kPoolBytes).value();
    free_space = {};  // If no slice of the block remains, the pool can return the same memory.
    free_space = pool.allocate_pages(kBlockBytes);
  }
  return {free_space.mutable_data(), free_space.size()};
}

Buffer take_received_bytes(size_t size) {
  if (size < kMinSliceBytes) return Buffer::copy_from(free_space.view().substr(0, size));
  return free_space.take_prefix(size);
}

}  // namespace zonestore
