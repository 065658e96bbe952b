#include "s3/body/aws_chunked_decoder.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "s3/s3_error.h"

namespace zonestore {
namespace {

constexpr size_t kMaxLineLength = 256;
constexpr size_t kMaxTrailerLineCount = 16;

}  // namespace

AwsChunkedDecoder::AwsChunkedDecoder(const SigningContext& signing, std::string_view seed_signature)
    : signing_(signing), previous_signature_(seed_signature) {}

Result<size_t> AwsChunkedDecoder::decode_buffer(const Buffer& input, BufferChain& output, uint64_t max_framing_size) {
  std::string_view remainder = input.view();
  while (!remainder.empty() && framing_size_ < max_framing_size) {
    if (state_ == State::kData) {
      const size_t length = std::min(remaining_chunk_size_, remainder.size());
      if (signing_) chunk_hash_.add_bytes(remainder.substr(0, length));
      output.append(input.slice(input.size() - remainder.size(), length));
      remainder.remove_prefix(length);
      remaining_chunk_size_ -= length;
      if (remaining_chunk_size_ == 0) state_ = State::kDataEnd;
      continue;
    }
    const bool has_line_end = remainder.contains('\n');
    line_ += take_token(remainder, '\n').substr(0, kMaxLineLength + 1);
    if (line_.size() > kMaxLineLength) {
      return make_error(S3Error::kIncompleteBody, "an aws-chunked line exceeds {} bytes", kMaxLineLength);
    }
    if (has_line_end) ZS_TRY(parse_line());
  }
  return input.size() - remainder.size();
}

Result<void> AwsChunkedDecoder::parse_line() {
  const std::string raw_line = std::exchange(line_, {});
  framing_size_ += raw_line.size() + 1;
  const std::string_view line = trim_whitespace(raw_line);
  if (state_ == State::kChunkHeader) return parse_chunk_header(line);
  if (state_ == State::kTrailer) return parse_trailer(line);
  if (raw_line != "\r") return make_error(S3Error::kIncompleteBody, "aws-chunked data does not match its chunk size");
  state_ = State::kChunkHeader;
  return verify_chunk();
}

Result<void> AwsChunkedDecoder::parse_chunk_header(std::string_view line) {
  const auto size = parse_integer<uint64_t>(take_token(line, ';'), 16);
  if (!size) return make_error(S3Error::kIncompleteBody, "an aws-chunked chunk size is malformed");
  if (take_token(line, '=') == "chunk-signature") signature_ = line;
  remaining_chunk_size_ = *size;
  state_ = *size == 0 ? State::kTrailer : State::kData;
  return *size == 0 ? verify_chunk() : Result<void>();
}

Result<void> AwsChunkedDecoder::parse_trailer(std::string_view line) {
  if (++trailer_line_count_ > kMaxTrailerLineCount || (!line.empty() && !line.contains(':'))) {
    return make_error(S3Error::kMalformedTrailerError, "expected at most {} NAME:VALUE lines after the last chunk",
                      kMaxTrailerLineCount);
  }
  if (line.empty()) return {};  // minio-go also sends one before the trailer signature.
  const std::string name = absl::AsciiStrToLower(std::string(take_token(line, ':')));
  if (name == "x-amz-trailer-signature") {
    signature_ = trim_whitespace(line);
  } else {
    trailers_.append(name).append(":").append(trim_whitespace(line)).append("\n");
  }
  return {};
}

Result<void> AwsChunkedDecoder::verify_chunk() {
  if (!signing_) return {};
  const Sha256Digest expected = signing_->sign_digest(std::exchange(chunk_hash_, {}).finish_digest(), "-PAYLOAD",
                                                      fmt::format("{}\n{}\n", previous_signature_, kEmptyPayloadHash));
  previous_signature_ = std::exchange(signature_, {});
  if (matches_signature(expected, previous_signature_)) return {};
  return make_error(S3Error::kSignatureDoesNotMatch, "a chunk signature does not match");
}

Result<void> AwsChunkedDecoder::finish_input() {
  if (state_ != State::kTrailer) return make_error(S3Error::kIncompleteBody, "the aws-chunked body has no last chunk");
  if (!line_.empty()) ZS_TRY(parse_line());
  if (!signing_ || trailers_.empty()) return {};
  const Sha256Digest digest = Sha256().add_bytes(trailers_).finish_digest();
  if (matches_signature(signing_->sign_digest(digest, "-TRAILER", previous_signature_ + '\n'), signature_)) return {};
  return make_error(S3Error::kSignatureDoesNotMatch, "the trailer signature does not match");
}

std::optional<std::string_view> AwsChunkedDecoder::find_trailer(std::string_view lowercase_name) const {
  for (std::string_view lines = trailers_; !lines.empty();) {
    std::string_view line = take_token(lines, '\n');
    if (take_token(line, ':') == lowercase_name) return line;
  }
  return std::nullopt;
}

}  // namespace zonestore
