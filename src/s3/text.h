#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace zonestore {

// Returns nothing unless all of `text` is one number that fits in T.
template <typename T>
std::optional<T> parse_integer(std::string_view text, int base = 10) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// Removes the text up to and including the first `separator`, or all of it, and returns it without the separator.
std::string_view take_token(std::string_view& text, char separator);
std::string_view trim_whitespace(std::string_view text);
bool equals_ignoring_case(std::string_view left, std::string_view right);
bool is_valid_utf8(std::string_view text);

// Uses lowercase digits.
void append_hex(std::string& output, std::string_view bytes);
std::string encode_hex(std::string_view bytes);
std::optional<std::string> decode_hex(std::string_view text);
std::string encode_base64(std::string_view bytes);
std::optional<std::string> decode_base64(std::string_view text);

// Encodes every byte but the unreserved characters of RFC 3986 and, with `keep_slashes`, `/`.
void append_percent_encoded(std::string& output, std::string_view bytes, bool keep_slashes);
// A `%` that does not start an escape sequence stands for itself.
std::string decode_percent(std::string_view text, bool plus_is_space = false);

// Decoded names and values, in their original order.
using QueryParameters = std::vector<std::pair<std::string, std::string>>;
QueryParameters parse_query(std::string_view query);

}  // namespace zonestore
