#pragma once

#include <memory>
#include <optional>
#include <string>

#include "s3/body/aws_chunked_decoder.h"
#include "s3/body/checksum.h"
#include "s3/limits.h"
#include "s3/s3_request.h"

namespace zonestore {

// Streams the decoded body of an authenticated request, and verifies its size, signatures, Content-MD5 and checksum.
class RequestBody final : public BodySource {
 public:
  struct Options {
    uint64_t max_size = kMaxBodySize;
    S3Error size_error = S3Error::kEntityTooLarge;
    bool needs_md5 = false;
    // If its size is undeclared, get_size() is a lower bound as BodySource describes, instead of the body being
    // buffered.
    bool streams_unsized_body = false;
    // The checksum headers of CompleteMultipartUpload describe the object, not the body.
    bool ignores_checksum = false;
    // The checksum to compute if the client sends none.
    pb::ChecksumAlgorithm default_algorithm = pb::CHECKSUM_NONE;
  };

  explicit RequestBody(S3Request& request) : request_(request) {}

  // Validates the headers and reserves memory. It must succeed before any other call.
  ReadyOrTask<Result<void>> open_body(Options options);

  uint64_t get_size() const override { return size_; }
  ReadyOrTask<Result<BufferChain>> read_bytes(size_t length) override;
  ReadyOrTask<Result<BodyDigests>> finish_body() override;

  // Valid once finish_body() has succeeded.
  const BodyDigests& get_digests() const { return digests_; }

 private:
  Result<void> parse_payload_hash();
  Result<void> parse_digest_headers(const Options& options);
  Task<Result<void>> buffer_unsized_body(uint64_t max_size);
  Task<Result<void>> read_ahead();
  Task<Result<BufferChain>> take_bytes_and_read_ahead(size_t length);
  // Reads until `pending_` has `length` bytes or the body ends.
  ReadyOrTask<Result<void>> receive_bytes(uint64_t length);
  Task<Result<void>> wait_for_bytes(ReadyOrTask<Result<BufferChain>> reading, uint64_t length);
  // Returns `undecoded_` in a later step, or else the next bytes from the client.
  ReadyOrTask<Result<BufferChain>> read_input();
  Result<void> add_received_bytes(Result<BufferChain> received);
  Task<Result<BufferChain>> wait_and_take_bytes(ReadyOrTask<Result<void>> receiving, size_t length);
  ReadyOrTask<Result<BufferChain>> take_bytes(size_t length);
  Task<Result<BodyDigests>> wait_and_verify_body();
  Result<BodyDigests> verify_body();

  S3Request& request_;
  uint64_t size_ = 0;
  uint64_t max_streamed_size_ = 0;  // 0 unless a body of undeclared size is streamed.
  uint64_t taken_size_ = 0;
  uint64_t received_size_ = 0;  // Before decoding.
  bool has_ended_ = false;
  BufferChain pending_;
  std::unique_ptr<AwsChunkedDecoder> decoder_;
  BufferChain undecoded_;
  uint64_t max_framing_size_ = kChunkFramingBytesPerStep;  // Until the next step.
  std::optional<BodyHasher> payload_hash_;
  BodyHasher hasher_;
  BodyDigests digests_;  // Those that the client sent, until finish_body().
};

// Converts an error of HttpExchange::read_body().
std::unexpected<Error> translate_read_error(const Error& error);
Result<Md5Digest> parse_content_md5(std::string_view text);
// Errors: BadDigest if the client sent a digest that differs.
Result<void> compare_digests(const BodyDigests& sent, const BodyDigests& computed);
// Returns the value of the request's x-amz-checksum-ALGORITHM header, or CHECKSUM_NONE.
Result<Checksum> parse_checksum_header(const S3Request& request);

// Appends the next raw bytes of the request's body to `text`. Returns false at the end of the body.
Task<Result<bool>> receive_text(S3Request& request, std::string& text);
// Reads at least `min_size` raw bytes, or the whole body. Like a request head, they are bounded by the connection limit
// and charged to no body budget, so an unauthenticated client cannot displace other bodies.
Task<Result<std::string>> read_unauthenticated_text(S3Request& request, size_t min_size);

// Returns the whole verified body of a request that sends XML.
Task<Result<std::string>> read_document(S3Request& request, uint64_t max_size = kMaxConfigurationSize,
                                        bool ignores_checksum = false);

}  // namespace zonestore
