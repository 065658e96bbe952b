#include "production_rig/huge_page_prefault.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/receive_buffer.h"

namespace {

bool is_prefault_enabled = false;

}  // namespace

void zonestore::bench::enable_huge_page_prefault() {
  is_prefault_enabled = true;
  prefault_receive_buffers(/*thread_count=*/1);  // The first connection would otherwise create this pool.
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): those of the C library are reserved.
extern "C" int madvise(void* address, size_t size, int advice) noexcept {
  const auto result = static_cast<int>(syscall(SYS_madvise, address, size, advice));
  if (advice == MADV_HUGEPAGE && is_prefault_enabled) syscall(SYS_madvise, address, size, MADV_POPULATE_WRITE);
  return result;
}
