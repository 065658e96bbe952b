#pragma once

#include <cstddef>

#include "base/buffer.h"
#include "base/result.h"

namespace zonestore {

// Maps `size` zero bytes at a huge page boundary, and requests transparent huge pages for them. A page becomes resident
// when it is first written.
Result<Buffer> map_huge_pages(size_t size);

}  // namespace zonestore
