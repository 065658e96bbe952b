#include "s3/form/form_body.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/range_methods.h"
#include "s3/body/request_body.h"

namespace zonestore {

Task<Result<void>> read_form_fields(S3Request& request) {
  ZS_CO_ASSIGN(const std::string text, co_await read_unauthenticated_text(request, kMaxFormFieldsSize));
  ZS_CO_ASSIGN(Form form, parse_form(request.find_header("content-type").value_or(""), text));
  co_return request.set_form(std::move(form));
}

Task<Result<void>> FormBody::open_body() {
  if (const auto text = request_.find_header("content-md5")) {
    ZS_CO_ASSIGN(sent_digests_.md5, parse_content_md5(*text));
  }
  ZS_CO_ASSIGN(sent_digests_.checksum, parse_checksum_header(request_));
  hasher_ = BodyHasher(/*needs_md5=*/true, sent_digests_.checksum.get_algorithm());
  ZS_CO_TRY(request_.ticket.reserve_body(request_.http.content_length.value_or(kMaxBodySize)));
  co_return co_await read_ahead();
}

Task<Result<void>> FormBody::read_ahead() {
  const std::string& delimiter = request_.get_form().delimiter;
  while (true) {
    const size_t end_index = pending_.find(delimiter, size_ - offset_);
    const bool has_ended = end_index != std::string::npos;
    size_ = offset_ + (has_ended ? end_index : pending_.size() - std::min(pending_.size(), delimiter.size() - 1));
    if (size_ > limits_.max_size) {
      co_return make_error(S3Error::kEntityTooLarge, "the file exceeds the limit of {} bytes", limits_.max_size);
    }
    if (has_ended || size_ - offset_ > kMaxRequestPayloadSize) co_return {};
    ZS_CO_ASSIGN(const bool has_more, co_await receive_text(request_, pending_));
    if (!has_more) co_return make_error(S3Error::kMalformedPOSTRequest, "no boundary follows the file");
  }
}

ReadyOrTask<Result<BufferChain>> FormBody::read_bytes(size_t length) {
  BufferChain bytes = Buffer::copy_from(std::string_view(pending_).substr(0, length));
  pending_.erase(0, length);
  offset_ += length;
  if (auto hashing = hasher_.add_bytes(bytes, request_.context.hash_workers)) co_await *hashing;
  ZS_CO_TRY(co_await read_ahead());
  co_return bytes;
}

ReadyOrTask<Result<BodyDigests>> FormBody::finish_body() {
  ZS_CHECK(offset_ == size_);
  if (size_ < limits_.min_size) {
    co_return make_error(S3Error::kEntityTooSmall, "the file has {} bytes; the minimum is {}", size_, limits_.min_size);
  }
  for (bool has_more = true; has_more; pending_.clear()) {  // See HttpExchange::is_abandoned().
    ZS_CO_ASSIGN(has_more, co_await receive_text(request_, pending_));
  }
  co_await hasher_.wait_until_idle();
  BodyDigests computed = hasher_.finish_digests();
  ZS_CO_TRY(compare_digests(sent_digests_, computed));
  co_return computed;
}

}  // namespace zonestore
