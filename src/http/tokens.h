// The lexical elements of HTTP headers.
#pragma once

#include <algorithm>
#include <charconv>
#include <optional>
#include <string_view>

#include "http/byte_scan.h"

namespace zonestore {

// Selects the bytes that a header's value cannot have.
inline constexpr auto kMatchControlByte = [](ByteVector bytes) {
  return ((bytes < ' ') & (bytes != '\t')) | (bytes == 0x7F);
};

constexpr char to_lowercase(char byte) { return byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte | 0x20) : byte; }

// Whether a method or a header's name can have `byte`.
constexpr bool is_token_byte(char byte) {
  if ((to_lowercase(byte) >= 'a' && to_lowercase(byte) <= 'z') || (byte >= '0' && byte <= '9')) return true;
  return byte != ':' && std::string_view("-!#$%&'*+.^_`|~").contains(byte);
}

// Returns nothing unless all of `text` is one number that fits in T.
template <typename T>
std::optional<T> parse_integer(std::string_view text, int base = 10) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// Removes the text up to and including the first `separator`, or all of it, and returns it without the separator.
inline std::string_view take_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  return token;
}

inline std::string_view trim_whitespace(std::string_view text) {
  const auto is_whitespace = [](char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); };
  while (!text.empty() && is_whitespace(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_whitespace(text.back())) text.remove_suffix(1);
  return text;
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right,
                            [](char first, char second) { return to_lowercase(first) == to_lowercase(second); });
}

}  // namespace zonestore
