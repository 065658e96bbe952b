#include "http/head_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "http/tokens.h"

namespace zonestore {
namespace {

constexpr size_t kTypicalHeaderCount = 16;
constexpr std::string_view kLineEnd = "\r\n";

// Implements the grammar of RFC 9112 without its optional leniency: no bare LF, folded line or extra whitespace.
class HeadParser {
 public:
  explicit HeadParser(HttpHead& head) : head_(head), text_(head.storage.view()) {}

  Result<void> parse_head(HttpMessageType type) {
    if (!(type == HttpMessageType::kRequest ? parse_request_line() : parse_status_line()))
      return make_error(ErrorCode::kInvalidArgument, "malformed HTTP head: invalid start line");
    head_.headers.reserve(kTypicalHeaderCount);
    while (!skip_prefix(kLineEnd)) {
      const std::string_view name = take_lowercase_name();
      const bool has_name = !name.empty() && skip_prefix(":");
      const std::string_view value = trim_whitespace(take_until(kMatchControlByte));
      if (!has_name || !skip_prefix(kLineEnd) || !interpret_header(name, value))
        return make_error(ErrorCode::kInvalidArgument, "malformed HTTP head: invalid header name='{}'", name);
      head_.headers.push_back({.name = name, .value = value});
    }
    if (type == HttpMessageType::kRequest) ZS_TRY(check_request_headers());
    if (has_unknown_coding_)
      return make_error(ErrorCode::kNotImplemented, "the only supported Transfer-Encoding is chunked");
    const bool ends_with_connection = can_have_body(head_.status) && !head_.content_length && !head_.is_chunked;
    head_.keep_alive = head_.keep_alive && !ends_with_connection;
    return {};
  }

 private:
  // RFC 9112, sections 3.2 and 6.3. A proxy may find another host, or another end of the body, in such a request.
  Result<void> check_request_headers() const {
    if (host_count_ > 1 || (host_count_ == 0 && !head_.is_http_1_0))
      return make_error(ErrorCode::kInvalidArgument, "a request needs one Host header, but has {}", host_count_);
    if (has_unknown_coding_ && !head_.is_chunked)
      return make_error(ErrorCode::kInvalidArgument, "the last Transfer-Encoding of a request must be chunked");
    return {};
  }

  bool skip_prefix(std::string_view prefix) {
    if (!text_.starts_with(prefix)) return false;
    text_.remove_prefix(prefix.size());
    return true;
  }

  std::string_view take_prefix(size_t size) {
    const std::string_view prefix = text_.substr(0, size);
    text_.remove_prefix(prefix.size());
    return prefix;
  }

  std::string_view take_until(auto match) { return take_prefix(find_first_byte(text_, match)); }

  std::string_view take_lowercase_name() {
    char* const name = head_.storage.mutable_data() + (text_.data() - head_.storage.data());
    for (size_t size = 0;; ++size) {
      size += find_first_byte(text_.substr(size), [](ByteVector bytes) {
        return ~(match_range(bytes, 'a', 'z') | match_range(bytes, '0', '9') | (bytes == '-'));
      });
      if (size == text_.size() || !is_token_byte(name[size])) return take_prefix(size);
      name[size] = absl::ascii_tolower(name[size]);
    }
  }

  bool parse_version() {
    if (skip_prefix("HTTP/1.1")) return true;
    head_.is_http_1_0 = true;
    head_.keep_alive = false;
    return skip_prefix("HTTP/1.0");
  }

  bool parse_request_line() {
    head_.method = take_prefix(std::ranges::find_if_not(text_, is_token_byte) - text_.begin());
    if (head_.method.empty() || !skip_prefix(" ")) return false;
    head_.target = take_until([](ByteVector bytes) { return (bytes <= ' ') | (bytes == 0x7F); });
    return !head_.target.empty() && skip_prefix(" ") && parse_version() && skip_prefix(kLineEnd);
  }

  bool parse_status_line() {
    if (!parse_version() || !skip_prefix(" ")) return false;
    const std::optional<uint16_t> status = parse_integer<uint16_t>(take_prefix(3));
    // Some servers omit the space together with the reason.
    if (!status || !(skip_prefix(" ") || text_.starts_with(kLineEnd))) return false;
    head_.status = *status;
    take_until(kMatchControlByte);
    return skip_prefix(kLineEnd);
  }

  bool interpret_header(std::string_view name, std::string_view value) {
    if (name == "host") ++host_count_;
    if (name == "content-length") return parse_content_length(value);
    if (name == "transfer-encoding") return parse_transfer_encoding(value);
    return (name != "connection" && name != "proxy-connection") || parse_connection_options(value);
  }

  // A proxy may have joined equal values with commas.
  bool parse_content_length(std::string_view values) {
    if (head_.is_chunked || values.empty() || values.ends_with(',')) return false;
    while (!values.empty()) {
      const auto length = parse_integer<uint64_t>(trim_whitespace(take_token(values, ',')));
      if (!length || *length != head_.content_length.value_or(*length)) return false;
      head_.content_length = length;
    }
    return true;
  }

  bool parse_transfer_encoding(std::string_view codings) {
    if (head_.is_chunked || head_.content_length) return false;
    const size_t last_start = codings.rfind(',') + 1;  // 0 without a comma.
    head_.is_chunked = equals_ignoring_case(trim_whitespace(codings.substr(last_start)), "chunked");
    has_unknown_coding_ |= !head_.is_chunked || last_start > 0;
    return true;
  }

  bool parse_connection_options(std::string_view options) {
    while (!options.empty()) {
      const std::string_view option = trim_whitespace(take_token(options, ','));
      if (!std::ranges::all_of(option, is_token_byte)) return false;
      if (equals_ignoring_case(option, head_.is_http_1_0 ? "keep-alive" : "close"))
        head_.keep_alive = head_.is_http_1_0;
    }
    return true;
  }

  HttpHead& head_;
  std::string_view text_;  // The part that is not parsed yet.
  bool has_unknown_coding_ = false;
  int host_count_ = 0;
};

}  // namespace

Result<HttpHead> parse_http_head(HttpMessageType type, Buffer bytes) {
  Result<HttpHead> head;
  head->storage = std::move(bytes);
  if (Result<void> parsed = HeadParser(*head).parse_head(type); !parsed)
    head = std::unexpected(std::move(parsed).error());
  return head;
}

}  // namespace zonestore
