#include <gmock/gmock.h>

#include <map>

#include "unit/http/http_test_fixture.h"

namespace zonestore {
namespace {

using testing::StartsWith;

class HttpServerFairnessTest : public HttpTestFixture {
 protected:
  // Returns the most requests that the server started in one iteration of the event loop.
  int count_requests_per_iteration(int connection_count, int requests_per_connection) {
    std::map<TimePoint, int> request_counts;
    int total_count = 0;
    server = require_value(HttpServer::create(loop, options, [&](HttpExchange& exchange) -> Task<> {
      ++request_counts[loop.get_time()];
      ++total_count;
      std::ignore = co_await exchange.send_response(204, {}, {});
    }));
    std::string text;
    for (int index = 0; index < requests_per_connection; ++index) text += "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n";
    std::vector<std::unique_ptr<Stream>> streams;
    streams.reserve(connection_count);
    for (int index = 0; index < connection_count; ++index) streams.push_back(open_stream(server->get_address()));
    for (const auto& stream : streams) write_text(*stream, text);
    wait_until([&] { return total_count == connection_count * requests_per_connection; });
    server.reset();
    return std::ranges::max_element(request_counts, {}, [](const auto& entry) { return entry.second; })->second;
  }
};

TEST_F(HttpServerFairnessTest, ConnectionStartsOneRequestPerIteration) {
  EXPECT_EQ(count_requests_per_iteration(1, 500), 1);
}

TEST_F(HttpServerFairnessTest, ManyPipeliningConnectionsDoNotLengthenAnIteration) {
  EXPECT_LE(count_requests_per_iteration(300, 20), 128);
}

TEST_F(HttpServerFairnessTest, BodiesOfTinyChunksAlternateWithBackgroundWork) {
  constexpr size_t kConnectionCount = 8;
  constexpr size_t kChunkCount = 5000;
  constexpr std::string_view kChunk = "1\r\nx\r\n";
  size_t started_count = 0;
  size_t decoded_count = 0;
  server = require_value(HttpServer::create(loop, options, [&](HttpExchange& exchange) -> Task<> {
    decoded_count += require_value(co_await exchange.read_body()).size();
    ++started_count;
    co_await unblocked.wait();
    while (const size_t size = require_value(co_await exchange.read_body()).size()) decoded_count += size;
  }));
  std::string text = "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (size_t index = 0; index < kChunkCount; ++index) text += kChunk;
  std::vector<std::unique_ptr<Stream>> streams(kConnectionCount);
  for (auto& stream : streams) {
    stream = open_stream(server->get_address());
    write_text(*stream, text + "0\r\n\r\n");
  }
  wait_until([&] { return started_count == kConnectionCount; });
  constexpr size_t kMaxChunksPerStep = (kChunkFramingBytesPerStep / (kChunk.size() - 1)) + 1;
  EXPECT_LE(decoded_count, kConnectionCount * kMaxChunksPerStep);

  unblocked.notify_all();
  const auto run_background_work = [&]() -> Task<> {
    while (decoded_count < kConnectionCount * kChunkCount) {
      const size_t previous_count = decoded_count;
      co_await loop.wait_for_step();
      EXPECT_LE(decoded_count - previous_count, kMaxChunksPerStep);
    }
  };
  loop.run_task(run_background_work());
  server.reset();
}

TEST_F(HttpServerFairnessTest, EmptyLinesCountAgainstTheHeadLimit) {
  const auto stream = open_stream(start_server());
  write_text(*stream, std::string(options.max_header_bytes + 1, '\n') + "GET / HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_THAT(read_text(*stream, "\n"), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerFairnessTest, NewConnectionEvictsTheOldestSilentOrStalledOne) {
  options.max_connections = 2;
  options.evicts_oldest_connection = true;
  const auto silent = open_stream(start_server());
  wait_until([&] { return server->get_connection_count() == 1; });
  const auto stalled = open_stream(server->get_address());
  write_text(*stalled, "GET /block HTTP/1.1\r\nHost: a\r\n\r\n");
  wait_until([&] { return unblocked.has_waiters(); });

  std::vector<std::unique_ptr<Stream>> probes;
  for (Stream* evicted : {silent.get(), stalled.get()}) {
    Stream& probe = *probes.emplace_back(open_stream(server->get_address()));
    write_text(probe, "GET / HTTP/1.1\r\nHost: a\r\n\r\n");
    ASSERT_THAT(read_text(probe, "\n"), StartsWith("HTTP/1.1 200"));
    EXPECT_EQ(read_text(*evicted), "");
  }
  EXPECT_EQ(server->get_connection_count(), 2);
}

}  // namespace
}  // namespace zonestore
