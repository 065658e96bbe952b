#pragma once

#include <cstddef>
#include <cstdint>

// An object counts its small appends, so that a quota can charge their overhead. See journal/quotas.md.
namespace zonestore {

// What one append takes on a drive besides its data: an envelope, a log record and a footer entry, of which the last
// two contain the key.
constexpr uint64_t estimate_append_overhead(size_t key_size) { return (2 * key_size) + 256; }

// The overhead of any other append is at most an eighth of its data. One of 20 KiB is never small.
constexpr bool is_small_append(size_t key_size, uint64_t length) {
  return length > 0 && length < 8 * estimate_append_overhead(key_size);
}

}  // namespace zonestore
