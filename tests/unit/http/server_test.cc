#include <gmock/gmock.h>

#include "support/test_certificate.h"
#include "unit/http/http_test_fixture.h"

namespace zonestore {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public HttpTestFixture {
 protected:
  std::unique_ptr<Stream> send_text(std::string_view text) {
    auto stream = open_stream(server ? server->get_address() : start_server());
    write_text(*stream, text);
    return stream;
  }

  // Sends `text` and the end of the stream, and returns everything that the server sends.
  std::string exchange_text(std::string_view text) {
    const auto stream = send_text(text);
    loop.run_task(stream->shutdown_write());
    return read_text(*stream);
  }
};

TEST_F(HttpServerTest, AnswersPipelinedRequestsSplitAtEveryOffset) {
  const std::string_view text =
      "PUT /reject HTTP/1.1\r\nHost: a\r\nContent-Length: 6\r\n\r\nunread"
      "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nch\r\nA\r\nunked body\r\n0\r\nT: "
      "v\r\n\r\n"
      "\r\nPUT / HTTP/1.1\r\nHost: a\r\nX-ECHO:\r\nContent-Length: 4\r\n\r\nlast";
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const auto stream = send_text(text.substr(0, offset));
    run_for(1ms);
    write_text(*stream, text.substr(offset));
    ASSERT_THAT(read_text(*stream, "last"),
                AllOf(StartsWith("HTTP/1.1 403"), HasSubstr("\r\n\r\nchunked bodyHTTP/1.1 200"),
                      EndsWith("X-Echo: \r\nContent-Length: 4\r\n\r\nlast")))
        << "offset=" << offset;
  }
}

TEST_F(HttpServerTest, RejectsInvalidRequests) {
  const std::string line = "PUT / HTTP/1.1\r\nHost: a\r\n";
  const std::string chunked = line + "Transfer-Encoding: chunked\r\n";
  const std::vector<std::pair<std::string, int>> cases = {
      {"\x16\x03\x01", 400},
      {"GET / HTTP/1.1\n\n", 400},
      {"GET /a b HTTP/1.1\r\nHost: a\r\n\r\n", 400},
      {line + "Name : value\r\n\r\n", 400},
      {line + "Name: folded\r\n value\r\n\r\n", 400},
      {line + "Content-Length: -1\r\n\r\n", 400},
      {line + "Content-Length:\r\n\r\n", 400},
      {line + "Content-Length: 18446744073709551617\r\n\r\nx", 400},
      {line + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nxy", 400},
      {line + "Content-Length: 9\r\n\r\nshort", 400},
      {chunked + "Content-Length: 5\r\n\r\n0\r\n\r\n", 400},
      {chunked + "\r\n1x\r\na\r\n0\r\n\r\n", 400},
      {chunked + "\r\n1\r\nab\r\n0\r\n\r\n", 400},
      {chunked + "\r\n10000000000000000\r\n\r\n", 400},
      {chunked + "\r\n0\r\n" + std::string(options.max_header_bytes, 'x') + "\r\n\r\n", 400},
      {line + "Name: " + std::string(options.max_header_bytes, 'x') + "\r\n\r\n", 431},
      {"GET / HTTP/1.1\r\n\r\n", 400},
      {line + "Host: a\r\n\r\n", 400},
      {"GET / HTTP/1.0\r\nHost: a\r\nHost: b\r\n\r\n", 400},
      {line + "Transfer-Encoding: identity\r\n\r\n" + line + "\r\n", 400},
      {line + "Transfer-Encoding: identity\r\nContent-Length: 1\r\n\r\nx", 400},
      {line + "Transfer-Encoding: gzip\r\n\r\n", 400},
      {line + "Transfer-Encoding: chunked, gzip\r\n\r\n", 400},
      {line + "Transfer-Encoding: gzip, chunked\r\n\r\n", 501},
      {line + "Transfer-Encoding: identity\r\nTransfer-Encoding: chunked\r\n\r\n", 501},
  };
  for (const auto& [request, expected_status] : cases) {
    EXPECT_THAT(exchange_text(request),
                AllOf(StartsWith(fmt::format("HTTP/1.1 {} ", expected_status)), HasSubstr("Connection: close")))
        << request.substr(0, 100);
  }
}

TEST_F(HttpServerTest, ServesRequestAfterMutatedRequests) {
  const std::string original =
      "PUT / HTTP/1.1\r\nHost: a\r\nA: b\r\nTransfer-Encoding: chunked\r\n\r\n2;e\r\nab\r\n0\r\nT: v\r\n\r\n";
  const std::string alphabet("\r\n \t:;,0fF\xff\0", 12);
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    std::string request = original;
    request.replace(random() % request.size(), random() % 3, random() % 3, alphabet[random() % alphabet.size()]);
    ASSERT_THAT(exchange_text(request), StartsWith("HTTP/1.1 ")) << request;
  }
  EXPECT_THAT(exchange_text(original), EndsWith("\r\n\r\nab"));
}

TEST_F(HttpServerTest, SendsContinueOnlyIfHandlerReads) {
  const std::string suffix = " HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n";
  const auto stream = send_text("PUT /" + suffix);
  EXPECT_EQ(read_text(*stream, "\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  write_text(*stream, "body");
  EXPECT_THAT(read_text(*stream, "body"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(read_text(*send_text("PUT /reject" + suffix)),
              AllOf(StartsWith("HTTP/1.1 403"), HasSubstr("Connection: close")));
}

TEST_F(HttpServerTest, DeliversEarlyResponseToClientThatSendsWholeBody) {
  const auto stream = send_text("PUT /reject HTTP/1.1\r\nHost: a\r\nContent-Length: 32000000\r\n\r\n");
  for (int index = 0; index < 32; ++index) write_text(*stream, std::string(1'000'000, 'x'));
  EXPECT_THAT(read_text(*stream), EndsWith("Connection: close\r\n\r\nrejected"));
}

TEST_F(HttpServerTest, FramesResponses) {
  EXPECT_THAT(exchange_text("HEAD /reject HTTP/1.1\r\nHost: a\r\n\r\n"), EndsWith("Content-Length: 8\r\n\r\n"));
  EXPECT_THAT(exchange_text("GET /chunked HTTP/1.1\r\nHost: a\r\n\r\n"),
              EndsWith("\r\n5\r\nfirst\r\n6\r\nsecond\r\n0\r\n\r\n"));
  EXPECT_THAT(exchange_text("GET /chunked HTTP/1.0\r\n\r\n"), EndsWith("Connection: close\r\n\r\nfirstsecond"));
  EXPECT_THAT(exchange_text("GET /no-response HTTP/1.1\r\nHost: a\r\n\r\n"), StartsWith("HTTP/1.1 500"));
}

TEST_F(HttpServerTest, TimesOutPartialHead) {
  options.header_timeout = 20ms;
  EXPECT_THAT(read_text(*send_text("GET / HT")), StartsWith("HTTP/1.1 408"));
}

TEST_F(HttpServerTest, ClosesIdleConnection) {
  options.idle_timeout = 20ms;
  EXPECT_EQ(read_text(*send_text("")), "");
}

TEST_F(HttpServerTest, TimesOutSenderBelowMinimumRate) {
  options.stall_timeout = 50ms;
  const auto stream = send_text("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 500\r\n\r\n");
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    while (co_await stream->write_all(Buffer::copy_from("x"), kTestTimeout)) co_await loop.sleep_for(5ms);
  });
  EXPECT_THAT(read_text(*stream, "read timed out"), StartsWith("HTTP/1.1 400"));
}

// A relay delivers the ciphertext of a request whose body fills a TLS record.
class SlowTlsSenderTest : public HttpTestFixture {
 protected:
  std::string send_request(size_t piece_bytes, Duration piece_interval) {
    options.tls = TestCertificate().create_context();
    const auto server_side = open_stream(start_server());
    const std::string relay_address = start_listener();
    std::unique_ptr<Stream> client;
    std::unique_ptr<Stream> client_side;
    const auto relay_bytes = [&](Stream& source, Stream& destination) -> Task<> {
      while (true) {
        Result<Buffer> bytes = co_await source.read_some(get_deadline());
        if (!bytes || bytes->empty()) co_return;
        while (!bytes->empty()) {
          const bool is_slow = client && &source == client_side.get() && bytes->size() >= piece_bytes;
          Buffer piece = bytes->take_prefix(is_slow ? piece_bytes : bytes->size());
          if (!co_await destination.write_all(std::move(piece), kTestTimeout)) co_return;
          if (is_slow) co_await loop.sleep_for(piece_interval);
        }
      }
    };
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      client = require_value(co_await connect_stream(loop, relay_address, kTestTimeout, options.tls));
    });
    client_side = accept_stream();
    scope.spawn(relay_bytes(*client_side, *server_side));
    scope.spawn(relay_bytes(*server_side, *client_side));
    wait_until([&] { return client != nullptr; });
    write_text(*client, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 16384\r\n\r\n");
    write_text(*client, std::string(16384, '\n'));
    return read_text(*client, "\n");
  }
};

TEST_F(SlowTlsSenderTest, IncompleteRecordCountsTowardTheMinimumRate) {
  options.stall_timeout = 2s;
  EXPECT_THAT(send_request(4096, 600ms), StartsWith("HTTP/1.1 200"));
}

TEST_F(SlowTlsSenderTest, IncompleteRecordBelowTheMinimumRateTimesOut) {
  options.stall_timeout = 200ms;
  EXPECT_THAT(send_request(1024, 150ms), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, ClosesConnectionOfStalledReader) {
  options.stall_timeout = 200ms;
  const auto stream =
      send_text("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 16000000\r\n\r\n" + std::string(16'000'000, 'x'));
  wait_until([&] { return server->get_connection_count() == 0; });
  EXPECT_LT(read_text(*stream).size(), 16'000'000);
}

TEST_F(HttpServerTest, RefusesConnectionsAboveLimit) {
  options.max_connections = 1;
  auto first = send_text("");
  EXPECT_THAT(exchange_text("GET / HTTP/1.1\r\nHost: a\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("max_connections=1")));
  EXPECT_THAT(exchange_text("HEAD / HTTP/1.1\r\nHost: a\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 503"), EndsWith("\r\n\r\n")));
  first.reset();
  wait_until([&] { return server->get_connection_count() == 0; });
  EXPECT_THAT(exchange_text("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ReportsOnlyTheEndOfALongBacklog) {
  constexpr size_t kStreamCount = 400;
  options.backlog_limits = {.max_delay = 0s, .max_request_count = 100};
  std::vector<std::unique_ptr<Stream>> streams;
  while (streams.size() < kStreamCount) {
    streams.push_back(send_text("HEAD / HTTP/1.1\r\nHost: a\r\n\r\n"));
    ASSERT_THAT(read_text(*streams.back(), "\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  }
  const auto send_requests = [&]() -> Task<> {
    for (const auto& stream : streams) {
      require_value(co_await stream->write_all(Buffer::copy_from("HEAD / HTTP/1.1\r\nHost: a\r\n\r\n"), kTestTimeout));
    }
  };
  loop.run_task(send_requests());
  const auto is_served = [&](const auto& stream) { return read_text(*stream, "\r\n\r\n").starts_with("HTTP/1.1 200"); };
  EXPECT_THAT(std::ranges::count_if(streams, is_served), AllOf(testing::Ge(100), testing::Lt(300)));
  write_text(*streams.front(), "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_TRUE(is_served(streams.front()));
}

TEST_F(HttpServerTest, DrainClosesIdleConnectionsAndFinishesRequests) {
  const auto idle = send_text("");
  auto active = send_text("GET /block HTTP/1.1\r\nHost: a\r\n\r\n");
  wait_until([&] { return unblocked.has_waiters(); });
  TaskScope scope;
  scope.spawn(server->drain_connections(1h));
  EXPECT_EQ(read_text(*idle), "");
  unblocked.notify_all();
  EXPECT_THAT(read_text(*active), AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Connection: close")));
  active.reset();
  wait_until([&] { return scope.empty(); });
}

TEST_F(HttpServerTest, DrainCancelsHandlersAtTimeout) {
  const auto active = send_text("GET /block HTTP/1.1\r\nHost: a\r\n\r\n");
  wait_until([&] { return unblocked.has_waiters(); });
  loop.run_task(server->drain_connections(1ms));
  EXPECT_FALSE(unblocked.has_waiters());
  EXPECT_EQ(read_text(*active), "");
}

TEST(HttpHeadersTest, PreventsInjectionAndFramingHeaders) {
  HttpHeaders headers;
  headers.add_header("a\r\nb:", "c\r\nd: é").add_header("Content-Length", 5).add_header("size", 42);
  EXPECT_EQ(headers.get_text(), "a--b-: c  d: é\r\nsize: 42\r\n");
}

}  // namespace
}  // namespace zonestore
