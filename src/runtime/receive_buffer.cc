#include "runtime/receive_buffer.h"

#include <memory>
#include <mutex>
#include <vector>

namespace zonestore {
namespace {

constexpr size_t kMinSpaceBytes = size_t{68} << 10;
constexpr size_t kBlockBytes = 4 * kMinSpaceBytes;
// Shorter reads are copied, so that a few bytes from a slow sender do not pin a block.
constexpr size_t kMinSliceBytes = size_t{16} << 10;
constexpr size_t kMaxFreeBlocks = 128;

// A LIFO free list: the last block released is the most likely to be in the CPU cache, and its pages are mapped.
class BlockPool : public std::enable_shared_from_this<BlockPool> {
 public:
  Buffer allocate_block() {
    const auto release = [pool = shared_from_this()](char* block) { pool->push_block(std::unique_ptr<char[]>(block)); };
    return {std::shared_ptr<char[]>(pop_block().release(), release), kBlockBytes};
  }

 private:
  std::unique_ptr<char[]> pop_block() {
    const std::scoped_lock lock(mutex_);
    if (free_blocks_.empty()) return std::make_unique_for_overwrite<char[]>(kBlockBytes);
    std::unique_ptr<char[]> block = std::move(free_blocks_.back());
    free_blocks_.pop_back();
    return block;
  }

  void push_block(std::unique_ptr<char[]> block) {
    const std::scoped_lock lock(mutex_);
    if (free_blocks_.size() < kMaxFreeBlocks) free_blocks_.push_back(std::move(block));
  }

  std::mutex mutex_;  // The last slice of a block may be released on any thread.
  std::vector<std::unique_ptr<char[]>> free_blocks_;
};

thread_local Buffer free_space;

}  // namespace

std::span<char> get_receive_space() {
  if (free_space.size() < kMinSpaceBytes) {
    thread_local const auto pool = std::make_shared<BlockPool>();
    free_space = {};  // If no slice of the block remains, the pool returns the same block.
    free_space = pool->allocate_block();
  }
  return {free_space.mutable_data(), free_space.size()};
}

Buffer take_received_bytes(size_t size) {
  if (size < kMinSliceBytes) return Buffer::copy_from(free_space.view().substr(0, size));
  return free_space.take_prefix(size);
}

}  // namespace zonestore
