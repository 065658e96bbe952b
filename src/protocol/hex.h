#pragma once

#include <cstdint>
#include <string_view>

namespace zonestore {

// Writes two lowercase digits for each byte. It uses no table, so that the compiler vectorizes it.
inline void write_hex(char* __restrict digits, std::string_view bytes) {
  const auto to_digit = [](uint8_t value) { return static_cast<char>(value + (value < 10 ? '0' : 'a' - 10)); };
  for (size_t index = 0; index < bytes.size(); ++index) {
    digits[2 * index] = to_digit(static_cast<uint8_t>(bytes[index]) >> 4);
    digits[(2 * index) + 1] = to_digit(bytes[index] & 15);
  }
}

}  // namespace zonestore
