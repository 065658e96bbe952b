#include "s3/body/request_body.h"

#include <algorithm>

#include "protocol/range_methods.h"

namespace zonestore {
namespace {

// An append or a document of unknown size is buffered, so it has a lower limit.
constexpr uint64_t kMaxUnsizedBodySize = uint64_t{4} << 20;

// A client that sends tiny packets or chunks must not pin one buffer per byte.
void compact_fragments(BufferChain& chain) {
  constexpr size_t kMaxFragmentCount = 64;
  constexpr size_t kMinMeanFragmentSize = 512;
  const auto count = static_cast<size_t>(chain.end() - chain.begin());
  if (count > kMaxFragmentCount && chain.size() < count * kMinMeanFragmentSize) chain = chain.flatten();
}

Task<Result<BufferChain>> return_after(Task<> task, BufferChain bytes) {
  co_await task;
  co_return bytes;
}

Task<Result<BufferChain>> return_after_hashing(std::optional<Task<>> first, std::optional<Task<>> second,
                                               BufferChain bytes) {
  if (first) co_await *first;
  if (second) co_await *second;
  co_return bytes;
}

}  // namespace

std::unexpected<Error> translate_read_error(const Error& error) {
  if (error.code == ErrorCode::kOverloaded) return std::unexpected(error);
  return make_error(error.code == ErrorCode::kTimeout ? S3Error::kRequestTimeout : S3Error::kIncompleteBody, "{}",
                    error.message);
}

Result<Md5Digest> parse_content_md5(std::string_view text) {
  constexpr size_t kMd5Size = 16;
  const std::string md5 = decode_base64(text).value_or("");
  if (md5.size() == kMd5Size) return Md5Digest(md5);
  return make_error(S3Error::kInvalidDigest, "Content-MD5={} is invalid", text);
}

Result<void> compare_digests(const BodyDigests& sent, const BodyDigests& computed) {
  if (!sent.md5.empty() && sent.md5 != computed.md5) {
    return make_error(S3Error::kBadDigest, "Content-MD5 does not match the body");
  }
  if (sent.checksum.get_algorithm() == pb::CHECKSUM_NONE || sent.checksum.value == computed.checksum.value) return {};
  return make_error(S3Error::kBadDigest, "{} does not match the body",
                    get_checksum_definition(sent.checksum.get_algorithm()).header_name);
}

Result<Checksum> parse_checksum_header(const S3Request& request) {
  Checksum checksum;
  for (auto [name, value] : request.get_headers()) {
    if (!name.starts_with(kChecksumHeaderPrefix)) continue;
    const std::string_view algorithm_name = name.substr(kChecksumHeaderPrefix.size());
    if (algorithm_name == "algorithm" || algorithm_name == "type" || algorithm_name == "mode") continue;
    ZS_ASSIGN(const pb::ChecksumAlgorithm algorithm, parse_checksum_algorithm(algorithm_name));
    if (checksum.get_algorithm() != pb::CHECKSUM_NONE || algorithm == pb::CHECKSUM_NONE) {
      return make_error(S3Error::kInvalidRequest, "Expecting a single x-amz-checksum- header");
    }
    // A composite checksum ends in -PARTCOUNT.
    const auto bytes = decode_base64(take_token(value, '-'));
    if (!bytes || bytes->size() != get_checksum_definition(algorithm).size) {
      return make_error(S3Error::kBadDigest, "{} is not the base64 encoding of {} bytes", name,
                        get_checksum_definition(algorithm).size);
    }
    checksum = {algorithm, *bytes};
  }
  return checksum;
}

Result<void> RequestBody::parse_payload_hash() {
  const Authentication& authentication = request_.authentication;
  const std::string_view hash = authentication.payload_hash;
  if (hash == kUnsignedPayload) return {};
  if (hash.size() == kEmptyPayloadHash.size()) {
    payload_hash_.emplace(/*needs_md5=*/false, pb::CHECKSUM_SHA256);
  } else if (hash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    decoder_ = std::make_unique<AwsChunkedDecoder>();
  } else if (hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" || hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER") {
    const SigningContext signing{.signing_key = &authentication.identity->signing_key,
                                 .amz_time = authentication.amz_time,
                                 .scope = authentication.credential_scope};
    decoder_ = std::make_unique<AwsChunkedDecoder>(signing, authentication.signature);
  } else {
    return make_error(S3Error::kInvalidArgument, "x-amz-content-sha256={} is not supported", hash);
  }
  return {};
}

Result<void> RequestBody::parse_digest_headers(const Options& options) {
  if (const auto text = request_.find_header("content-md5")) {
    ZS_ASSIGN(digests_.md5, parse_content_md5(*text));
  }
  if (!options.ignores_checksum) {
    ZS_ASSIGN(digests_.checksum, parse_checksum_header(request_));
  }
  if (const auto trailer = request_.find_header("x-amz-trailer")) {
    if (!decoder_ || !digests_.checksum.value.empty() ||
        !equals_ignoring_case(trailer->substr(0, kChecksumHeaderPrefix.size()), kChecksumHeaderPrefix)) {
      return make_error(S3Error::kInvalidRequest, "x-amz-trailer must name the only checksum of a streaming payload");
    }
    ZS_ASSIGN(const auto algorithm, parse_checksum_algorithm(trailer->substr(kChecksumHeaderPrefix.size())));
    digests_.checksum = {algorithm, {}};
  }
  const pb::ChecksumAlgorithm sent_algorithm = digests_.checksum.get_algorithm();
  hasher_ = BodyHasher(options.needs_md5 || !digests_.md5.empty(),
                       sent_algorithm == pb::CHECKSUM_NONE ? options.default_algorithm : sent_algorithm);
  return {};
}

ReadyOrTask<Result<void>> RequestBody::open_body(Options options) {
  ZS_TRY(parse_payload_hash());
  ZS_TRY(parse_digest_headers(options));
  std::optional<uint64_t> size;
  if (!request_.http.is_chunked) size = request_.http.content_length.value_or(0);
  if (decoder_) {
    size = request_.find_header("x-amz-decoded-content-length").and_then([](std::string_view text) {
      return parse_integer<uint64_t>(text);
    });
  }
  if (!size && options.streams_unsized_body) {
    max_streamed_size_ = options.max_size;
    ZS_TRY(request_.ticket.reserve_body(options.max_size));
    return read_ahead();
  }
  if (!size) return buffer_unsized_body(std::min(options.max_size, kMaxUnsizedBodySize));
  size_ = *size;
  if (size_ > options.max_size) {
    return make_error(options.size_error, "the body has {} bytes; the limit is {}", size_, options.max_size);
  }
  return request_.ticket.reserve_body(size_);
}

Task<Result<void>> RequestBody::buffer_unsized_body(uint64_t max_size) {
  ZS_CO_TRY(request_.ticket.reserve_body(max_size));
  ZS_CO_TRY(co_await receive_bytes(max_size + 1));
  size_ = pending_.size();
  if (size_ <= max_size) co_return {};
  co_return make_error(S3Error::kMissingContentLength, "a body of more than {} bytes needs Content-Length", max_size);
}

Task<Result<void>> RequestBody::read_ahead() {
  ZS_CO_TRY(co_await receive_bytes(kMaxRequestPayloadSize + 1));
  size_ = taken_size_ + pending_.size();
  if (size_ <= max_streamed_size_) co_return {};
  co_return make_error(S3Error::kEntityTooLarge, "the body exceeds the limit of {} bytes", max_streamed_size_);
}

Task<Result<BufferChain>> RequestBody::take_bytes_and_read_ahead(size_t length) {
  ZS_CO_ASSIGN(BufferChain bytes, co_await take_bytes(length));
  taken_size_ += length;
  ZS_CO_TRY(co_await read_ahead());
  co_return bytes;
}

ReadyOrTask<Result<void>> RequestBody::receive_bytes(uint64_t length) {
  while (pending_.size() < length && !has_ended_) {
    ReadyOrTask<Result<BufferChain>> reading = read_input();
    if (!reading.await_ready()) return wait_for_bytes(std::move(reading), length);
    ZS_TRY(add_received_bytes(reading.await_resume()));
  }
  return {};
}

Task<Result<void>> RequestBody::wait_for_bytes(ReadyOrTask<Result<BufferChain>> reading, uint64_t length) {
  ZS_CO_TRY(add_received_bytes(co_await request_.ticket.wait_for_client(std::move(reading))));
  while (pending_.size() < length && !has_ended_)
    ZS_CO_TRY(add_received_bytes(co_await request_.ticket.wait_for_client(read_input())));
  co_return {};
}

ReadyOrTask<Result<BufferChain>> RequestBody::read_input() {
  if (undecoded_.empty()) return request_.exchange.read_body();
  max_framing_size_ = decoder_->get_framing_size() + kChunkFramingBytesPerStep;
  return return_after(request_.context.decoding_queue.wait_for_step(), std::exchange(undecoded_, {}));
}

Result<void> RequestBody::add_received_bytes(Result<BufferChain> received) {
  if (!received) return translate_read_error(received.error());
  const size_t input_size = received->size();
  if (decoder_) {
    for (const Buffer& buffer : *received) {
      ZS_ASSIGN(const size_t offset, decoder_->decode_buffer(buffer, pending_, max_framing_size_));
      if (offset < buffer.size()) undecoded_.append(buffer.slice(offset, buffer.size() - offset));
    }
  } else {
    pending_.append(*std::move(received));
  }
  const size_t consumed_size = input_size - undecoded_.size();
  request_.ticket.record_progress(consumed_size);
  received_size_ += consumed_size;
  has_ended_ = input_size == 0 || received_size_ == request_.http.content_length;
  compact_fragments(pending_);
  return {};
}

ReadyOrTask<Result<BufferChain>> RequestBody::read_bytes(size_t length) {
  if (max_streamed_size_ != 0) return take_bytes_and_read_ahead(length);
  ReadyOrTask<Result<void>> receiving = receive_bytes(length);
  if (!receiving.await_ready()) return wait_and_take_bytes(std::move(receiving), length);
  ZS_TRY(receiving.await_resume());
  return take_bytes(length);
}

Task<Result<BufferChain>> RequestBody::wait_and_take_bytes(ReadyOrTask<Result<void>> receiving, size_t length) {
  ZS_CO_TRY(co_await receiving);
  co_return co_await take_bytes(length);
}

ReadyOrTask<Result<BufferChain>> RequestBody::take_bytes(size_t length) {
  if (pending_.size() < length) {
    return make_error(S3Error::kIncompleteBody, "the body is shorter than its declared {} bytes", size_);
  }
  BufferChain bytes = pending_.take_prefix(length);
  HashWorkers& workers = request_.context.hash_workers;
  std::optional<Task<>> payload_hashing = payload_hash_ ? payload_hash_->add_bytes(bytes, workers) : std::nullopt;
  std::optional<Task<>> hashing = hasher_.add_bytes(bytes, workers);
  if (!payload_hashing && !hashing) return bytes;
  return return_after_hashing(std::move(payload_hashing), std::move(hashing), std::move(bytes));
}

ReadyOrTask<Result<BodyDigests>> RequestBody::finish_body() {
  if (!has_ended_ || hasher_.is_busy() || (payload_hash_ && payload_hash_->is_busy())) return wait_and_verify_body();
  return verify_body();
}

Task<Result<BodyDigests>> RequestBody::wait_and_verify_body() {
  ZS_CO_TRY(co_await receive_bytes(1));
  co_await hasher_.wait_until_idle();
  if (payload_hash_) co_await payload_hash_->wait_until_idle();
  co_return verify_body();
}

Result<BodyDigests> RequestBody::verify_body() {
  if (!pending_.empty()) {
    return make_error(S3Error::kIncompleteBody, "the body is longer than its declared {} bytes", size_);
  }
  if (decoder_) ZS_TRY(decoder_->finish_input());
  if (payload_hash_ && !equals_ignoring_case(encode_hex(payload_hash_->finish_digests().checksum.value.view()),
                                             request_.authentication.payload_hash)) {
    return make_error(S3Error::kXAmzContentSHA256Mismatch, "x-amz-content-sha256 does not match the body");
  }
  if (digests_.checksum.get_algorithm() != pb::CHECKSUM_NONE && digests_.checksum.value.empty()) {
    const std::string_view name = get_checksum_definition(digests_.checksum.get_algorithm()).header_name;
    const auto trailer = decoder_->find_trailer(name).and_then(decode_base64);
    if (!trailer) return make_error(S3Error::kMalformedTrailerError, "the trailer {} is missing or malformed", name);
    // A longer value stays empty, which matches no checksum.
    if (trailer->size() <= get_checksum_definition(digests_.checksum.get_algorithm()).size)
      digests_.checksum.value = ChecksumValue(*trailer);
  }
  BodyDigests computed = hasher_.finish_digests();
  ZS_TRY(compare_digests(digests_, computed));
  digests_ = computed;
  return computed;
}

Task<Result<bool>> receive_text(S3Request& request, std::string& text) {
  const Result<BufferChain> received = co_await request.ticket.wait_for_client(request.exchange.read_body());
  if (!received) co_return translate_read_error(received.error());
  request.ticket.record_progress(received->size());
  for (const Buffer& buffer : *received) text += buffer.view();
  co_return !received->empty();
}

Task<Result<std::string>> read_unauthenticated_text(S3Request& request, size_t min_size) {
  std::string text;
  for (bool has_more = true; has_more && text.size() < min_size;) {
    ZS_CO_ASSIGN(has_more, co_await receive_text(request, text));
  }
  co_return text;
}

Task<Result<std::string>> read_document(S3Request& request, uint64_t max_size, bool ignores_checksum) {
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body(
      {.max_size = max_size, .size_error = S3Error::kMaxMessageLengthExceeded, .ignores_checksum = ignores_checksum}));
  ZS_CO_ASSIGN(const BufferChain bytes, co_await body.read_bytes(body.get_size()));
  ZS_CO_TRY(co_await body.finish_body());
  co_return bytes.to_string();
}

}  // namespace zonestore
