#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/result.h"

namespace zonestore::lsm {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are stored in native byte order");

// Appends the format version and a checksum.
void append_trailer(std::string& bytes);
// Verifies the trailer and returns the bytes before it.
Result<std::string_view> verify_trailer(std::string_view bytes);

// The zigzag code of `value - base` modulo 2^64, which is small if the values are close.
inline uint64_t encode_delta(uint64_t value, uint64_t base) {
  const uint64_t delta = value - base;
  return (delta << 1) ^ (0 - (delta >> 63));
}
inline uint64_t decode_delta(uint64_t code, uint64_t base) { return base + ((code >> 1) ^ (0 - (code & 1))); }

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline void append_string(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

template <typename T>
void append_element(std::string& array, T element) {
  array.append(reinterpret_cast<const char*>(&element), sizeof(T));
}

// Requires: index < array.size() / sizeof(T).
template <typename T>
T load_element(std::string_view array, size_t index) {
  T element;
  std::memcpy(&element, &array[index * sizeof(T)], sizeof(T));
  return element;
}

// A read past the end returns zero or an empty string, and sets a persistent failure flag.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes = {}) : next_(bytes.begin()), end_(bytes.end()) {}

  size_t get_remaining_size() const { return static_cast<size_t>(end_ - next_); }
  bool has_failed() const { return has_failed_; }
  void set_failed() { has_failed_ = true; }

  uint8_t read_byte() {
    if (next_ != end_) [[likely]]
      return static_cast<uint8_t>(*next_++);
    set_failed();
    return 0;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t byte = read_byte();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    set_failed();
    return 0;
  }

  std::string_view read_bytes(uint64_t size) {
    if (size > get_remaining_size()) [[unlikely]] {
      set_failed();
      return {};
    }
    next_ += size;
    return {next_ - size, size};
  }

  std::string_view read_string() { return read_bytes(read_varint()); }

 private:
  const char* next_;
  const char* end_;
  bool has_failed_ = false;
};

}  // namespace zonestore::lsm
