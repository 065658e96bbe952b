// Replaces operator new and delete by a per-thread LIFO cache in front of mimalloc (journal/hot-path.md).
//
// Payload copies evict a free block from the processor's caches, and mimalloc waits for it, to read its free list.
// These stacks never read a block. Sanitizer builds keep their own allocator.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

#include <mimalloc.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <string_view>
#include <tuple>

namespace {

constexpr size_t kMaxCachedSize = 8192;
constexpr uint16_t kMaxBlocksPerClass = 512;

// Sizes up to 128 have classes 16 bytes apart. Above that, each power of two has four, as in mimalloc.
constexpr size_t get_size_class(size_t size) {
  if (size <= 128) return size == 0 ? 0 : (size - 1) / 16;
  const size_t shift = std::bit_width(size - 1) - 3;
  return (4 * (shift - 4)) + ((size - 1) >> shift);
}

constexpr size_t get_class_size(size_t size_class) {
  return size_class < 8 ? (size_class + 1) * 16 : (5 + (size_class % 4)) << ((size_class / 4) + 3);
}

static_assert([] {
  for (size_t size = 1; size <= kMaxCachedSize; ++size) {
    const size_t class_size = get_class_size(get_size_class(size));
    if (class_size < size || get_size_class(class_size) != get_size_class(size)) return false;
  }
  return true;
}());

constexpr size_t kClassCount = get_size_class(kMaxCachedSize) + 1;

struct BlockCache {
  void* pop_block(size_t size_class) { return stacks[size_class][--block_counts[size_class]]; }

  uint16_t max_block_count = 0;
  std::array<uint16_t, kClassCount> block_counts{};
  std::array<std::array<void*, kMaxBlocksPerClass>, kClassCount> stacks{};
};

constinit thread_local BlockCache cache;

// The cache accepts blocks from the thread's first allocation until its exit.
struct BlockCacheOwner {
  BlockCacheOwner() { cache.max_block_count = kMaxBlocksPerClass; }
  ~BlockCacheOwner() {
    cache.max_block_count = 0;
    for (size_t size_class = 0; size_class < kClassCount; ++size_class) {
      while (cache.block_counts[size_class] > 0) mi_free(cache.pop_block(size_class));
    }
  }
};

[[gnu::noinline]] void* allocate_block(size_t size_class) {
  thread_local const BlockCacheOwner kOwner;
  return mi_new(get_class_size(size_class));
}

// mi_new() would abort without a message, and ignores std::set_new_handler(). This must not allocate, as the log does.
void report_allocation_failure(int error_number, void* /*argument*/) {
  if (error_number != ENOMEM) return;
  constexpr std::string_view kMessage =
      "zonestore: out of memory; check RLIMIT_AS, RLIMIT_DATA, vm.overcommit_memory and vm.max_map_count\n";
  alarm(3);  // Ends the process if standard error blocks.
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  std::abort();
}

[[gnu::constructor]] void register_error_handler() { mi_register_error(report_allocation_failure, nullptr); }

}  // namespace

void* operator new(size_t size) {
  if (size > kMaxCachedSize) return mi_new(size);
  const size_t size_class = get_size_class(size);
  return cache.block_counts[size_class] == 0 ? allocate_block(size_class) : cache.pop_block(size_class);
}

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(size > kMaxCachedSize ? size : get_class_size(get_size_class(size)));
}

void operator delete(void* block, size_t size) noexcept {
  const size_t size_class = get_size_class(size);
  if (block != nullptr && size_class < kClassCount && cache.block_counts[size_class] < cache.max_block_count) {
    cache.stacks[size_class][cache.block_counts[size_class]++] = block;
  } else {
    mi_free(block);
  }
}

void operator delete(void* block) noexcept {
  const size_t size = mi_usable_size(block);
  operator delete(block, get_class_size(get_size_class(size)) == size ? size : SIZE_MAX);
}

#endif
