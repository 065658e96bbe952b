#include "s3/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cstdint>

namespace zonestore {

bool is_valid_utf8(std::string_view text) {
  text.remove_prefix(find_first_byte(text, [](ByteVector bytes) { return bytes > 0x7F; }));
  return text.empty() ||
         google::protobuf::internal::IsStructurallyValidUTF8(text.data(), static_cast<int>(text.size()));
}

void append_hex(std::string& output, std::string_view bytes) {
  const size_t offset = output.size();
  const size_t size = offset + (2 * bytes.size());
  output.resize_and_overwrite(size, [&](char* data, size_t /*capacity*/) {
    write_hex(data + offset, bytes);
    return size;
  });
}

std::string encode_hex(std::string_view bytes) {
  std::string text;
  append_hex(text, bytes);
  return text;
}

std::optional<std::string> decode_hex(std::string_view text) {
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) return std::nullopt;
  return absl::HexStringToBytes({text.data(), text.size()});
}

std::string encode_base64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) return std::nullopt;
  return bytes;
}

void append_percent_encoded(std::string& output, std::string_view bytes, bool keep_slashes) {
  constexpr std::string_view kDigits = "0123456789ABCDEF";
  const uint8_t last_punctuation = keep_slashes ? '/' : '.';
  const auto match_reserved = [&](ByteVector vector) {
    return ~(match_alphanumeric(vector) | match_range(vector, '-', last_punctuation) | (vector == '_') |
             (vector == '~'));
  };
  while (true) {
    const size_t length = find_first_byte(bytes, match_reserved);
    append_text(output, bytes.substr(0, length));
    if (length == bytes.size()) return;
    const auto byte = static_cast<unsigned char>(bytes[length]);
    output += {'%', kDigits[byte >> 4], kDigits[byte & 15]};
    bytes.remove_prefix(length + 1);
  }
}

std::string decode_percent(std::string_view text, bool plus_is_space) {
  if (!text.contains('%') && !(plus_is_space && text.contains('+'))) return std::string(text);
  std::string bytes;
  bytes.reserve(text.size());
  for (size_t index = 0; index < text.size(); ++index) {
    const bool may_be_escape = text[index] == '%' && index + 2 < text.size();
    if (const auto byte = may_be_escape ? parse_integer<uint8_t>(text.substr(index + 1, 2), 16) : std::nullopt) {
      bytes += static_cast<char>(*byte);
      index += 2;
    } else {
      bytes += plus_is_space && text[index] == '+' ? ' ' : text[index];
    }
  }
  return bytes;
}

QueryParameters parse_query(std::string_view query) {
  QueryParameters parameters;
  while (!query.empty()) {
    std::string_view parameter = take_token(query, '&');
    if (parameter.empty()) continue;
    const std::string_view name = take_token(parameter, '=');
    parameters.emplace_back(decode_percent(name, true), decode_percent(parameter, true));
  }
  return parameters;
}

}  // namespace zonestore
