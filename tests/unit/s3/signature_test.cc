// The expected signatures are the examples of the Amazon S3 API Reference, "Authenticating Requests".
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "s3/body/aws_chunked_decoder.h"
#include "s3/s3_error.h"
#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

using testing::EndsWith;

constexpr std::string_view kScope = "20130524/us-east-1/s3/aws4_request";

std::string sign_example(std::string_view target, RequestSigner::Headers headers = {}) {
  headers.emplace_back("host", "examplebucket.s3.amazonaws.com");
  RequestSigner signer({.access_key_id = kExampleKeyId, .secret_access_key = kExampleSecret});
  signer.sign_request("GET", target, kEmptyPayloadHash, kExampleTimeSeconds, headers);
  return headers.back().second;
}

TEST(RequestSignerTest, ReproducesPublishedSignatures) {
  EXPECT_THAT(sign_example("/test.txt", {{"range", "bytes=0-9"}}),
              EndsWith("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
  EXPECT_THAT(sign_example("/?lifecycle"),
              EndsWith("fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543"));
  EXPECT_THAT(sign_example("/?prefix=J&max-keys=2"),
              EndsWith("34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

AwsChunkedDecoder make_signed_decoder(std::string_view seed_signature) {
  static const HmacKey kSigningKey = derive_signing_key(kExampleSecret, kScope);
  return {{.signing_key = &kSigningKey, .amz_time = "20130524T000000Z", .scope = kScope}, seed_signature};
}

std::string make_example_chunks(std::string_view first, std::string_view second, std::string_view last) {
  return fmt::format("10000;chunk-signature={}\r\n{}\r\n400;chunk-signature={}\r\n{}\r\n0;chunk-signature={}\r\n",
                     first, std::string(65536, 'a'), second, std::string(1024, 'a'), last);
}

// Returns the decoded bytes, or the name of the error.
std::string decode_body(AwsChunkedDecoder decoder, std::string_view body, size_t read_size = 4096) {
  BufferChain output;
  Result<void> result;
  for (size_t offset = 0; result && offset < body.size(); offset += read_size) {
    const Result<size_t> size = decoder.decode_buffer(Buffer::copy_from(body.substr(offset, read_size)), output);
    if (!size) result = std::unexpected(size.error());
  }
  if (result) result = decoder.finish_input();
  return result ? output.to_string() : std::string(get_error_name(to_s3_error(result.error())));
}

TEST(AwsChunkedDecoderTest, VerifiesChunkSignatures) {
  const auto decoder = make_signed_decoder("4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9");
  std::string body = make_example_chunks("ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
                                         "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
                                         "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") +
                     "\r\n";
  for (const size_t read_size : {1, 7, 100000})
    EXPECT_EQ(decode_body(decoder, body, read_size), std::string(66560, 'a'));
  body[1000] = 'b';
  EXPECT_EQ(decode_body(decoder, body), "SignatureDoesNotMatch");
  EXPECT_EQ(decode_body(decoder, "1\r\na\r\n0\r\n\r\n"), "SignatureDoesNotMatch");
}

TEST(AwsChunkedDecoderTest, VerifiesTrailerSignature) {
  const auto decoder = make_signed_decoder("106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e");
  const std::string chunks = make_example_chunks("b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
                                                 "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
                                                 "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992");
  const std::string signature =
      "x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n";
  EXPECT_EQ(decode_body(decoder, chunks + "x-amz-checksum-crc32c:sOO8/Q==\r\n" + signature), std::string(66560, 'a'));
  EXPECT_EQ(decode_body(decoder, chunks + "x-amz-checksum-crc32c:AAAAAA==\r\n" + signature), "SignatureDoesNotMatch");
}

TEST(AwsChunkedDecoderTest, SlicesInputAndKeepsTrailers) {
  const Buffer input = Buffer::copy_from("5\r\nhello\r\n0\r\nX-Amz-Checksum-CRC32: NhCmhg==\r\n\r\n");
  AwsChunkedDecoder decoder;
  BufferChain output;
  ASSERT_TRUE(decoder.decode_buffer(input, output));
  EXPECT_EQ(output.to_string(), "hello");
  EXPECT_EQ(output.begin()->data(), input.data() + 3);
  EXPECT_EQ(decoder.find_trailer("x-amz-checksum-crc32"), "NhCmhg==");
}

TEST(AwsChunkedDecoderTest, RejectsMalformedFraming) {
  for (const char* body :
       {"", "5\r\nhel", "5\r\nhello\r\n", "4\r\nhello\r\n0\r\n", "-1\r\n", "10000000000000000\r\n"}) {
    EXPECT_EQ(decode_body({}, body), "IncompleteBody") << body;
  }
  EXPECT_EQ(decode_body({}, std::string(1000, '0') + "\r\n"), "IncompleteBody");
  EXPECT_EQ(decode_body({}, "0\r\nno colon\r\n"), "MalformedTrailerError");
  EXPECT_EQ(decode_body({}, "0\r\n" + std::string(100, '\n')), "MalformedTrailerError");
}

}  // namespace
}  // namespace zonestore
