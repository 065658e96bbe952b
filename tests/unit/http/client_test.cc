#include "http/client.h"

#include <gmock/gmock.h>

#include "support/random_bytes.h"
#include "support/test_certificate.h"
#include "unit/http/http_test_fixture.h"

namespace zonestore {
namespace {

class HttpClientTest : public HttpTestFixture, public testing::WithParamInterface<bool> {
 protected:
  HttpClientTest() {
    if (GetParam()) options.tls = TestCertificate().create_context();
    options.listen_address = reserve_address();
    client = HttpClient::create(loop, {.address = start_server(), .tls = options.tls});
  }

  void verify_echo(size_t size) {
    const std::string body = make_random_bytes(size);
    const auto response = await_value(client->send_request(
        {.method = "PUT", .headers = HttpHeaders().add_header("X-Echo", size), .body = Buffer::copy_from(body)}));
    EXPECT_EQ(response.head.status, 200);
    EXPECT_EQ(response.head.find_header("x-echo"), std::to_string(size));
    EXPECT_TRUE(response.body.to_string() == body);
  }

  std::unique_ptr<HttpClient> client;
};

INSTANTIATE_TEST_SUITE_P(WithTls, HttpClientTest, testing::Bool());

TEST_P(HttpClientTest, ReusesConnection) {
  server.reset();
  options.max_connections = 1;
  start_server();
  EXPECT_EQ(await_value(client->send_request({.method = "HEAD", .target = "/reject"})).head.content_length, 8);
  EXPECT_EQ(await_value(client->send_request({.target = "/chunked"})).body.to_string(), "firstsecond");
  for (size_t size = 0; size < 10'000'000; size = (size * 4) + 1) verify_echo(size);
}

TEST_P(HttpClientTest, StreamsRequestBodyAndSkipsContinue) {
  await_value(
      client->start_request({.method = "PUT", .headers = HttpHeaders().add_header("Expect", "100-continue")}, 4));
  await_value(client->write_body(Buffer::copy_from("ab")));
  EXPECT_EQ(await_error(client->write_body(Buffer::copy_from("cde"))).code, ErrorCode::kInvalidArgument);
  await_value(client->write_body(Buffer::copy_from("cd")));
  EXPECT_EQ(await_value(client->read_response_head()).status, 200);
  EXPECT_EQ(await_value(client->read_full_body(4)).to_string(), "abcd");
}

TEST_P(HttpClientTest, StaysUsableAfterErrorsAndCancellation) {
  EXPECT_EQ(await_error(client->send_request({.target = "/a\r\nb"})).code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(await_error(client->send_request({.target = "/truncated"})).code, ErrorCode::kConnectionLost);
  EXPECT_EQ(await_error(client->send_request({.target = "/chunked"}, 3)).code, ErrorCode::kTooLarge);
  EXPECT_EQ(await_error(run_with_timeout(loop, 20ms, client->send_request({.target = "/block"}))).code,
            ErrorCode::kTimeout);
  unblocked.notify_all();
  verify_echo(10);
}

TEST_P(HttpClientTest, ReconnectsAfterServerClosesIdleConnection) {
  verify_echo(10);
  server.reset();
  run_for(20ms);
  EXPECT_EQ(await_error(client->send_request({})).code, ErrorCode::kUnreachable);
  start_server();
  verify_echo(20);
}

TEST(HttpEndpointTest, ParsesSchemeHostAndPort) {
  EXPECT_THAT(parse_http_endpoint("http://store:9000/").value(), testing::FieldsAre("store:9000", false));
  EXPECT_THAT(parse_http_endpoint("https://[::1]").value(), testing::FieldsAre("[::1]:443", true));
  for (const char* url : {"", "store:80", "ftp://store", "http://", "http://store/path", "http://user@store"}) {
    EXPECT_FALSE(parse_http_endpoint(url)) << url;
  }
}

}  // namespace
}  // namespace zonestore
