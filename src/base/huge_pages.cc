#include "base/huge_pages.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <boost/align/align_up.hpp>
#include <cstdint>

#include "base/file_descriptor.h"

namespace zonestore {

Result<Buffer> map_huge_pages(size_t size) {
  constexpr size_t kHugePageSize = size_t{2} << 20;
  const size_t mapped_size = size + kHugePageSize;
  void* address = mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED)
    return make_error(ErrorCode::kNoSpace, "cannot allocate memory of size={}: {}", size, describe_errno());
  madvise(address, mapped_size, MADV_HUGEPAGE);
  const auto unmap_memory = [mapped_size](char* data) { munmap(data, mapped_size); };
  const Buffer mapping(std::shared_ptr<char[]>(static_cast<char*>(address), unmap_memory), mapped_size);
  return mapping.slice(-reinterpret_cast<uintptr_t>(address) % kHugePageSize, size);
}

void reserve_huge_page_heap([[maybe_unused]] size_t size) {
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
  constexpr size_t kArenaAlignment = size_t{64} << 20;
  void* const address =
      mmap(nullptr, size + kArenaAlignment, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return;
  void* const arena = boost::alignment::align_up(address, kArenaAlignment);
  madvise(arena, size, MADV_HUGEPAGE);
  if (!mi_manage_os_memory(arena, size, /*is_committed=*/true, /*is_large=*/false, /*is_zero=*/true, /*numa_node=*/-1))
    return;
  // This thread has had a segment of small pages since before main(). Blocks that are never written use it up.
  constexpr size_t kFillerSize = size_t{256} << 10;
  for (size_t filled_size = 0; filled_size < kArenaAlignment; filled_size += kFillerSize) {
    if (reinterpret_cast<uintptr_t>(mi_malloc(kFillerSize)) - reinterpret_cast<uintptr_t>(arena) < size) break;
  }
#endif
}

}  // namespace zonestore
