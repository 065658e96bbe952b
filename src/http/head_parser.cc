#include "http/head_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>

namespace zonestore {
namespace {

namespace beast = boost::beast;
using BeastError = beast::error_code;
using BeastView = beast::string_view;

constexpr size_t kTypicalHeaderCount = 16;
constexpr int kHttpVersion10 = 10;

template <bool IsRequest>
class HeadParser final : public beast::http::basic_parser<IsRequest> {
 public:
  Result<HttpHead> parse_head(Buffer bytes) {
    head_.storage = std::move(bytes);
    head_.headers.reserve(kTypicalHeaderCount);
    this->header_limit(head_.storage.size());
    this->body_limit(boost::none);
    BeastError error;
    this->put(boost::asio::const_buffer(head_.storage.data(), head_.storage.size()), error);
    if (error) return make_error(ErrorCode::kInvalidArgument, "malformed HTTP head: {}", error.message());
    if (has_unknown_coding_) {
      return make_error(ErrorCode::kNotImplemented, "the only supported Transfer-Encoding is chunked");
    }
    if (const auto length = this->content_length()) head_.content_length = *length;
    head_.is_chunked = this->chunked();
    head_.keep_alive = this->keep_alive();
    return std::move(head_);
  }

 private:
  void on_request_impl(beast::http::verb, BeastView method, BeastView target, int version, BeastError&) override {
    head_.method = method;
    head_.target = target;
    head_.is_http_1_0 = version == kHttpVersion10;
  }

  void on_response_impl(int status, BeastView, int version, BeastError&) override {
    head_.status = status;
    head_.is_http_1_0 = version == kHttpVersion10;
  }

  void on_field_impl(beast::http::field field, BeastView name, BeastView value, BeastError& error) override {
    const std::string_view storage = head_.storage.view();
    // Beast unfolds a multi-line value into a temporary. RFC 9112, section 5.2, allows rejecting it.
    if (!value.empty() && (std::less()(value.data(), storage.begin()) || std::less()(storage.end(), value.data()))) {
      error = beast::http::error::bad_obs_fold;
      return;
    }
    if (field == beast::http::field::transfer_encoding && !beast::iequals(value, "chunked") &&
        !beast::iequals(value, "identity")) {
      has_unknown_coding_ = true;
    }
    std::ranges::transform(name, head_.storage.mutable_data() + (name.data() - storage.data()), absl::ascii_tolower);
    head_.headers.push_back({.name = name, .value = value.empty() ? name.substr(0, 0) : value});
  }

  // MessageReader decodes bodies, as slices of its input.
  void on_header_impl(BeastError&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, BeastError&) override {}
  size_t on_body_impl(BeastView, BeastError&) override { return 0; }
  void on_chunk_header_impl(uint64_t, BeastView, BeastError&) override {}
  size_t on_chunk_body_impl(uint64_t, BeastView, BeastError&) override { return 0; }
  void on_finish_impl(BeastError&) override {}

  HttpHead head_;
  bool has_unknown_coding_ = false;
};

}  // namespace

Result<HttpHead> parse_http_head(HttpMessageType type, Buffer bytes) {
  if (type == HttpMessageType::kRequest) return HeadParser<true>().parse_head(std::move(bytes));
  return HeadParser<false>().parse_head(std::move(bytes));
}

}  // namespace zonestore
