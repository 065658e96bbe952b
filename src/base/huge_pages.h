#pragma once

#include <cstddef>

#include "base/buffer.h"
#include "base/result.h"

namespace zonestore {

// Maps `size` zero bytes at a huge page boundary, and requests transparent huge pages for them. A page becomes resident
// when it is first written.
Result<Buffer> map_huge_pages(size_t size);

// Makes the next `size` bytes that the heap grows by use huge pages. They are never returned to the kernel.
void reserve_huge_page_heap(size_t size);

}  // namespace zonestore
