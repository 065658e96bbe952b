#include "http/message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>

namespace zonestore {
namespace {

constexpr size_t kInitialHeadersCapacity = 511;

char sanitize_name_byte(char byte) {
  return absl::ascii_isalnum(byte) || std::string_view("-!#$%&'*+.^_`|~").contains(byte) ? byte : '-';
}

char sanitize_value_byte(char byte) {
  return (static_cast<uint8_t>(byte) < ' ' && byte != '\t') || byte == '\x7F' ? ' ' : byte;
}

}  // namespace

std::optional<std::string_view> HttpHead::find_header(std::string_view lowercase_name) const {
  const auto header = std::ranges::find(headers, lowercase_name, &HttpHeader::name);
  return header == headers.end() ? std::nullopt : std::optional(header->value);
}

HttpHeaders& HttpHeaders::add_header(std::string_view name, std::string_view value) {
  const auto has_name = [&](const char* other) { return absl::EqualsIgnoreCase({name.data(), name.size()}, other); };
  if (name.empty() || has_name("content-length") || has_name("transfer-encoding")) return *this;
  has_host_ = has_host_ || has_name("host");
  const auto offset = std::ssize(text_);
  text_.reserve(kInitialHeadersCapacity);
  text_.append(name).append(": ").append(value).append("\r\n");
  const auto name_end = std::ranges::transform(name, text_.begin() + offset, sanitize_name_byte).out;
  std::ranges::transform(value, name_end + 2, sanitize_value_byte);
  return *this;
}

HttpHeaders& HttpHeaders::add_header(std::string_view name, uint64_t value) {
  const absl::AlphaNum digits(value);
  return add_header(name, std::string_view(digits.data(), digits.size()));
}

Task<Result<BufferChain>> HttpBodyReader::read_full_body(size_t max_bytes) {
  BufferChain body;
  while (body.size() <= max_bytes) {
    ZS_CO_ASSIGN(BufferChain bytes, co_await read_body());
    if (bytes.empty()) co_return body;
    body.append(std::move(bytes));
  }
  co_return make_error(ErrorCode::kTooLarge, "HTTP body exceeds max_bytes={}", max_bytes);
}

}  // namespace zonestore
