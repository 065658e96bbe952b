#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "http/tokens.h"
#include "protocol/hex.h"

namespace zonestore {

bool is_valid_utf8(std::string_view text);

// Uses lowercase digits.
template <size_t kSize>
std::array<char, 2 * kSize> encode_hex_array(const std::array<char, kSize>& bytes) {
  std::array<char, 2 * kSize> digits;
  write_hex(digits.data(), {bytes.data(), bytes.size()});
  return digits;
}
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
