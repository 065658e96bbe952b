#include "base/huge_pages.h"

#include <sys/mman.h>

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

}  // namespace zonestore
