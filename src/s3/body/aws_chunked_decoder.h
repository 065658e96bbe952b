#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "s3/auth/signature_v4.h"

namespace zonestore {

// Decodes the aws-chunked content encoding: chunks of `SIZE[;chunk-signature=HEX]\r\nDATA\r\n`, an empty chunk,
// trailer lines, and an empty line. The output consists of slices of the input.
class AwsChunkedDecoder {
 public:
  AwsChunkedDecoder() = default;
  // Requires a signature on each chunk and on the trailer, chained from the request's `seed_signature`.
  AwsChunkedDecoder(const SigningContext& signing, std::string_view seed_signature);

  // A chunk's data is appended to `output` before its signature is verified.
  // Returns the number of bytes consumed, which is all of `input` unless get_framing_size() reaches `max_framing_size`.
  Result<size_t> decode_buffer(const Buffer& input, BufferChain& output, uint64_t max_framing_size = UINT64_MAX);
  // The consumed bytes that were not data.
  uint64_t get_framing_size() const { return framing_size_; }
  // Verifies that the input was complete.
  Result<void> finish_input();
  std::optional<std::string_view> find_trailer(std::string_view lowercase_name) const;

 private:
  enum class State : uint8_t { kChunkHeader, kData, kDataEnd, kTrailer };

  Result<void> parse_line();
  Result<void> parse_chunk_header(std::string_view line);
  Result<void> parse_trailer(std::string_view line);
  Result<void> verify_chunk();

  State state_ = State::kChunkHeader;
  std::string line_;
  uint64_t remaining_chunk_size_ = 0;
  uint64_t framing_size_ = 0;
  size_t trailer_line_count_ = 0;
  std::string trailers_;  // One `name:value\n` each, as they are signed.

  std::optional<SigningContext> signing_;
  Sha256 chunk_hash_;
  std::string previous_signature_;
  std::string signature_;
};

}  // namespace zonestore
