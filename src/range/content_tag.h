#pragma once

#include <xxhash.h>

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

namespace zonestore {

// Identifies the content of a chunk. A reader compares it with the record's envelope, so a wrong location never
// yields another object's bytes. The value is stored.
inline uint64_t compute_content_tag(std::string_view key, uint64_t version, uint64_t stream, uint64_t offset) {
  static_assert(std::endian::native == std::endian::little);
  const std::array<uint64_t, 4> fields = {XXH3_64bits(key.data(), key.size()), version, stream, offset};
  return XXH3_64bits(fields.data(), sizeof(fields));
}

}  // namespace zonestore
