// The cost of the I/O layer alone: 64 KiB bodies travel over HTTP to a relay, which sends each by RPC to three sinks.
// bench/run_relay_benchmark starts the processes.

#include <absl/strings/numbers.h>

#include <span>

#include "base/log.h"
#include "http/client.h"
#include "http/server.h"
#include "protocol/target_methods.h"
#include "rpc/tcp_transport.h"

namespace zonestore {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;
constexpr size_t kSinkBytes = size_t{256} << 20;  // Larger than the L3 cache, as a drive is.
constexpr const char* kSecret = "benchmark";

template <typename T>
T require_value(Result<T> result) {
  ZS_CHECK(result.has_value(), "{}", result.error().message);
  return *std::move(result);
}

void run_sink(EventLoop& loop, const std::string& address) {
  std::vector<char> storage(kSinkBytes, 1);
  size_t offset = 0;
  const auto transport =
      require_value(TcpTransport::create(loop, {.listen_address = address, .cluster_secret = kSecret}));
  RpcDispatcher dispatcher(*transport);
  dispatcher.register_handler(
      kAppendRecords, [&](AppendRecordsRequest, BufferChain payload) -> Task<Result<WithPayload<SpaceResponse>>> {
        ZS_CHECK(payload.size() <= kChunkBytes);
        payload.copy_to(&storage[std::exchange(offset, (offset + kChunkBytes) % kSinkBytes)]);
        co_return {};
      });
  loop.run();
}

void run_relay(EventLoop& loop, const std::string& address, std::span<const std::string> sinks) {
  const auto transport = require_value(TcpTransport::create(loop, {.cluster_secret = kSecret}));
  const auto relay_body = [&](HttpExchange& exchange) -> Task<> {
    const Result<BufferChain> body = co_await exchange.read_full_body(kChunkBytes);
    if (!body) co_return;
    std::vector<Task<Result<WithPayload<SpaceResponse>>>> calls;
    calls.reserve(sinks.size());
    for (const std::string& sink : sinks) calls.push_back(call_rpc(*transport, sink, kAppendRecords, {}, 10s, *body));
    for (auto& reply : co_await when_all(std::move(calls))) require_value(std::move(reply));
    exchange.start_response(200, {}, 0);
  };
  const auto server = require_value(HttpServer::create(loop, {.listen_address = address}, relay_body));
  loop.run();
}

// Prints the number of acknowledged appends.
void run_source(EventLoop& loop, const std::string& address, int connection_count, Duration duration) {
  const Buffer body = Buffer::copy_from(std::string(kChunkBytes, 'x'));
  const TimePoint deadline = loop.get_time() + duration;
  uint64_t append_count = 0;
  const auto send_appends = [&]() -> Task<> {
    const auto client = HttpClient::create(loop, {.address = address});
    for (; loop.get_time() < deadline; ++append_count) {
      ZS_CHECK(require_value(co_await client->send_request({.method = "PUT", .body = body})).head.status == 200);
    }
  };
  TaskScope scope;
  for (int index = 0; index < connection_count; ++index) scope.spawn(send_appends());
  loop.run_task(scope.join_tasks());
  fmt::print("{}\n", append_count);
}

int run_role(std::span<const std::string> arguments) {
  EventLoop loop;
  int connection_count = 0;
  int seconds = 0;
  if (arguments.size() == 2 && arguments[0] == "sink") {
    run_sink(loop, arguments[1]);
  } else if (arguments.size() > 2 && arguments[0] == "relay") {
    run_relay(loop, arguments[1], arguments.subspan(2));
  } else if (arguments.size() == 4 && arguments[0] == "source" && absl::SimpleAtoi(arguments[2], &connection_count) &&
             absl::SimpleAtoi(arguments[3], &seconds)) {
    run_source(loop, arguments[1], connection_count, seconds * 1s);
  } else {
    fmt::print(stderr, "arguments: sink ADDRESS | relay ADDRESS SINK... | source ADDRESS CONNECTIONS SECONDS\n");
    return 2;
  }
  return 0;
}

}  // namespace
}  // namespace zonestore

int main(int argc, char** argv) { return zonestore::run_role(std::vector<std::string>(argv + 1, argv + argc)); }
