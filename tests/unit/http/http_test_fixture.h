#pragma once

#include "http/server.h"
#include "support/loopback_test.h"

namespace zonestore {

// Runs a server whose behavior the request target selects.
class HttpTestFixture : public LoopbackTest {
 protected:
  const std::string& start_server() {
    server = require_value(HttpServer::create(loop, options, std::bind_front(&HttpTestFixture::handle_request, this)));
    return server->get_address();
  }

  HttpServerOptions options;
  Condition unblocked;
  std::unique_ptr<HttpServer> server;

 private:
  Task<> handle_request(HttpExchange& exchange) {
    const std::string_view target = exchange.get_request().target;
    if (target == "/no-response") co_return;
    if (target == "/block") co_await unblocked.wait();
    Result<void> result;
    if (target == "/reject" || exchange.is_backlogged()) {
      result = co_await exchange.send_response(403, {}, Buffer::copy_from("rejected"));
    } else if (target == "/chunked" || target == "/truncated") {
      exchange.start_response(200, {}, target == "/chunked" ? std::nullopt : std::optional(100));
      for (const char* part : {"first", "", "second"}) result = co_await exchange.write_body(Buffer::copy_from(part));
    } else if (const Result<BufferChain> body = co_await exchange.read_full_body(size_t{16} << 20)) {
      HttpHeaders headers;
      headers.add_header("X-Echo", exchange.get_request().find_header("x-echo").value_or("absent"));
      result = co_await exchange.send_response(200, headers, *body);
    } else {
      result = co_await exchange.send_response(400, {}, Buffer::copy_from(body.error().message));
    }
  }
};

}  // namespace zonestore
