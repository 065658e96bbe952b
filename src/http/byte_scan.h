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

inline ByteVector load_vector(const char* data, size_t size = sizeof(ByteVector)) {
  ByteVector bytes{};
  std::memcpy(&bytes, data, size);
  return bytes;
}

// Returns one bit per element.
inline uint32_t to_bit_mask(auto comparison) {
  using BitVector = bool __attribute__((ext_vector_type(16)));
  return std::bit_cast<uint16_t>(__builtin_convertvector(comparison, BitVector));
}

// Returns the index of the first byte that `match` selects, or the size of `text`.
template <typename Match>
size_t find_first_byte(std::string_view text, Match match) {
  constexpr size_t kWidth = sizeof(ByteVector);
  if (text.empty()) return 0;
  if (text.size() < kWidth)
    return std::countr_zero(to_bit_mask(match(load_vector(text.data(), text.size()))) | (1U << text.size()));
  const size_t last_offset = text.size() - kWidth;
  for (size_t offset = 0; offset < last_offset; offset += kWidth) {
    if (const uint32_t mask = to_bit_mask(match(load_vector(&text[offset])))) return offset + std::countr_zero(mask);
  }
  return last_offset + std::countr_zero(to_bit_mask(match(load_vector(&text[last_offset]))) | (1U << kWidth));
}

// Like std::string_view::find(), which is slow if the first byte of `pattern` is frequent. Requires: !pattern.empty().
inline size_t find_substring(std::string_view text, std::string_view pattern, size_t offset) {
  const ByteVector first = static_cast<uint8_t>(pattern.front());
  const ByteVector last = static_cast<uint8_t>(pattern.back());
  const size_t end_offset = text.size() - std::min(text.size(), pattern.size() + sizeof(ByteVector));
  for (; offset < end_offset; offset += sizeof(ByteVector)) {
    if (to_bit_mask((load_vector(&text[offset]) == first) &
                    (load_vector(&text[offset + pattern.size() - 1]) == last)) != 0)
      break;
  }
  return text.find(pattern, offset);
}

// Grows `output` once, and copies literals without a call. No part may refer to `output`.
template <typename... Parts>
[[gnu::always_inline, gnu::flatten]] inline void append_text(std::string& output, const Parts&... parts) {
  size_t size = output.size();
  output.resize_and_overwrite((size + ... + std::string_view(parts).size()),
                              [&](char* data, size_t /*capacity*/) __attribute__((always_inline)) {
                                ((size += std::string_view(parts).copy(data + size, std::string_view::npos)), ...);
                                return size;
                              });
}

}  // namespace zonestore
