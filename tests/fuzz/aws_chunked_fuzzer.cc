// The decoded body must not depend on how the input is divided into reads.
#include "fuzz/fuzz_target.h"
#include "s3/body/aws_chunked_decoder.h"

namespace zonestore {
namespace {

std::optional<std::string> decode_body(AwsChunkedDecoder decoder, std::string_view input, size_t read_size) {
  BufferChain output;
  for (size_t offset = 0; offset < input.size(); offset += read_size) {
    if (!decoder.decode_buffer(Buffer::copy_from(input.substr(offset, read_size)), output)) return std::nullopt;
  }
  if (!decoder.finish_input()) return std::nullopt;
  return output.to_string().append(decoder.find_trailer("x-amz-checksum-crc32").value_or(""));
}

}  // namespace

void fuzz_input(std::string_view input) {
  ZS_CHECK(decode_body({}, input, 1) == decode_body({}, input, input.size()));
  const HmacKey signing_key("key");
  ZS_CHECK(!decode_body({SigningContext{.signing_key = &signing_key}, "seed"}, input, input.size()));
}

}  // namespace zonestore
