// Searching and joining of the short strings of a request head.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace zonestore {

// A comparison of vectors yields -1 in each element for which it holds, and 0 in the others.
using ByteVector = uint8_t __attribute__((ext_vector_type(16)));

inline auto match_range(ByteVector bytes, uint8_t first, uint8_t last) {
  return static_cast<ByteVector>(bytes - first) <= static_cast<uint8_t>(last - first);
}

inline auto match_alphanumeric(ByteVector bytes) {
  return match_range(bytes | 0x20, 'a', 'z') | match_range(bytes, '0', '9');
}

// Returns the index of the first byte that `match` selects, or the size of `text`.
template <typename Match>
size_t find_first_byte(std::string_view text, Match match) {
  using BitVector = bool __attribute__((ext_vector_type(16)));
  constexpr size_t kWidth = sizeof(ByteVector);
  const auto find_in_vector = [&](const char* data, size_t size) -> size_t {
    ByteVector bytes{};
    std::memcpy(&bytes, data, size);
    return std::countr_zero(std::bit_cast<uint16_t>(__builtin_convertvector(match(bytes), BitVector)));
  };
  if (text.empty()) return 0;
  if (text.size() < kWidth) return std::min(find_in_vector(text.data(), text.size()), text.size());
  const size_t last_offset = text.size() - kWidth;
  for (size_t offset = 0;; offset = std::min(offset + kWidth, last_offset)) {
    const size_t index = find_in_vector(text.data() + offset, kWidth);
    if (index < kWidth || offset == last_offset) return offset + index;
  }
}

// Grows `output` once, and copies literals without a call. No part may refer to `output`.
template <typename... Parts>
[[gnu::always_inline]] inline void append_text(std::string& output, const Parts&... parts) {
  size_t size = output.size();
  output.resize_and_overwrite((size + ... + std::string_view(parts).size()), [&](char* data, size_t /*capacity*/) {
    ((size += std::string_view(parts).copy(data + size, std::string_view::npos)), ...);
    return size;
  });
}

}  // namespace zonestore
