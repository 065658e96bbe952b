#include "bench/client/response_reader.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <pugixml.hpp>

#include "bench/recorder.h"

namespace zonestore::bench {
namespace {

bool is_retryable(int status, std::string_view body) {
  return status >= 500 || status == 408 || status == 429 ||
         (status == 400 && body.contains("<Code>RequestTimeout</Code>"));
}

}  // namespace

Task<Result<void>> ResponseReader::read_response(const HttpHead* head, HttpBodyReader* body) {
  const bool is_success = head->status / 100 == 2;
  if (is_success && request_.method == Method::kGet && request_.content.id != 0) {
    ZS_CO_TRY(co_await verify_stream(head, body));
  } else {
    ZS_CO_ASSIGN(const BufferChain chain, co_await body->read_full_body(ContentPool::kMaxBlockBytes));
    const Buffer bytes = chain.flatten();
    if (is_retryable(head->status, bytes.view())) {
      co_return std::unexpected(Error{.code = ErrorCode::kUnknownOutcome,
                                      .message = std::string(bytes.view()),
                                      .detail = static_cast<uint64_t>(head->status)});
    }
    if (is_success) {
      parse_success(*head, bytes.view());
    } else if (response_.is_mutation() || head->status != 404) {
      response_.last_error = bytes.view();
    }
  }
  response_.status = head->status;
  co_return {};
}

Task<Result<void>> ResponseReader::verify_stream(const HttpHead* head, HttpBodyReader* body) {
  const auto range = head->find_header("content-range");
  response_.object_size = range ? parse_number(range->substr(range->rfind('/') + 1)) : head->content_length.value_or(0);
  while (true) {
    ZS_CO_ASSIGN(const BufferChain bytes, co_await body->read_body());
    if (bytes.empty()) break;
    for (const Buffer& buffer : bytes) {
      response_.is_corrupt |= !pool_.verify_bytes(request_.content, request_.offset + response_.length, buffer.view());
      response_.length += buffer.size();
    }
    const int64_t now_us = to_microseconds(runtime_.get_time());
    response_.wait_us = std::max(response_.wait_us, now_us - std::exchange(response_.last_progress_us, now_us));
    if (response_.first_byte_us == 0) response_.first_byte_us = now_us;
  }
  const uint64_t expected_length = request_.length > 0 ? request_.length : response_.object_size - request_.offset;
  response_.is_corrupt |= response_.length != expected_length;
  co_return {};
}

void ResponseReader::parse_success(const HttpHead& head, std::string_view body) {
  if (request_.method == Method::kAppend) {
    response_.object_size = parse_number(head.find_header("x-amz-object-size").value_or(""));
  } else if (request_.method == Method::kHead) {
    response_.object_size = parse_number(head.find_header("content-length").value_or(""));
  } else if (request_.method == Method::kList) {
    parse_listing(body);
  } else if (request_.method == Method::kGet) {
    response_.content_id = pool_.identify_content(body).value_or(0);
    response_.is_corrupt = response_.content_id == 0;
    response_.object_size = response_.length = body.size();
  }
}

void ResponseReader::parse_listing(std::string_view body) {
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(body.data(), body.size());
  const pugi::xml_node root = document.child("ListBucketResult");
  response_.is_corrupt = !is_well_formed || root.empty();
  response_.is_truncated = root.child("IsTruncated").text().as_bool();
  for (const pugi::xml_node& entry : root.children("Contents")) {
    response_.listing.emplace_back(entry.child_value("Key"), parse_number(entry.child_value("Size")));
    response_.is_corrupt |= !response_.listing.back().key.starts_with(request_.key);
  }
}

uint64_t ResponseReader::parse_number(std::string_view text) {
  uint64_t value = 0;
  response_.is_corrupt |= !absl::SimpleAtoi({text.data(), text.size()}, &value);
  return value;
}

}  // namespace zonestore::bench
