#include "http/message.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "http/tokens.h"

namespace zonestore {

std::optional<std::string_view> HttpHead::find_header(std::string_view lowercase_name) const {
  const auto header = std::ranges::find(headers, lowercase_name, &HttpHeader::name);
  return header == headers.end() ? std::nullopt : std::optional(header->value);
}

HttpHeaders& HttpHeaders::add_header(std::string_view name, std::string_view value) {
  if (name.empty() || equals_ignoring_case(name, "content-length") || equals_ignoring_case(name, "transfer-encoding"))
    return *this;
  has_host_ = has_host_ || equals_ignoring_case(name, "host");
  const size_t name_offset = text_.size();
  const size_t value_offset = name_offset + name.size() + 2;
  add_trusted_header(name, value);
  const auto match_unusual_byte = [](ByteVector bytes) { return ~(match_alphanumeric(bytes) | (bytes == '-')); };
  for (size_t index = find_first_byte(name, match_unusual_byte); index < name.size(); ++index) {
    if (!is_token_byte(name[index])) text_[name_offset + index] = '-';
  }
  for (size_t index = 0; (index += find_first_byte(value.substr(index), kMatchControlByte)) < value.size(); ++index)
    text_[value_offset + index] = ' ';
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
