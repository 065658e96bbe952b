#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/backlog_probe.h"
#include "http/message.h"
#include "runtime/event_loop.h"
#include "runtime/tls.h"

namespace zonestore {

// The position of a request on its connection.
struct HttpConnectionInfo {
  // Random. A request that did not wait for the previous response counts as the first of a new connection.
  uint64_t id = 0;
  uint32_t request_number = 0;
  std::optional<TimePoint> previous_response_time;
  Duration client_clock_lead{};  // The largest argument of HttpExchange::record_clock_lead(), or 0.
};

// One request and its response. The first read_body() sends "100 Continue" if the client expects it. A handler may
// respond without reading the body: the server discards the rest, or closes once the client has seen the response.
// The body of a response to HEAD, and of status 204 or 304, is not sent.
class HttpExchange : public HttpBodyReader {
 public:
  virtual const HttpHead& get_request() const = 0;
  virtual bool is_encrypted() const = 0;
  // The client's HOST:PORT.
  virtual std::string_view get_peer_address() const = 0;
  // Whether a proxy forwarded the request, so that many clients may share the connection.
  bool is_proxied() const { return get_request().find_header("x-forwarded-for").has_value(); }
  // Whether the request waited to be read beyond the server's `backlog_limits`. The handler should then refuse it.
  virtual bool is_backlogged() const = 0;
  // When the request's first byte arrived, at the earliest. See HttpServer::backdate_input().
  virtual TimePoint get_arrival_time() const = 0;
  // When the last byte of the request's head was read.
  virtual TimePoint get_head_end_time() const { return get_arrival_time(); }
  // Whether the client has closed or half-closed the connection. It is false between the first read_body() and the end
  // of the body, so that read_body() reports a truncation: a handler that reads a body must finish it before it
  // commits.
  virtual bool is_abandoned() const = 0;
  virtual HttpConnectionInfo get_connection() const { return {}; }
  // Reports that the client's clock is ahead of the server's by at least `lead`.
  virtual void record_clock_lead(Duration /*lead*/) {}
  // Exempts the connection from `evicts_unauthenticated_connections`, and selects `authenticated_write_timeout`.
  virtual void mark_authenticated() {}
  // Closes the connection when the handler returns, without sending or completing a response.
  virtual void abort_exchange() {}

  // Sends a complete response with one write.
  virtual ReadyOrTask<Result<void>> send_response(int status, HttpHeaders headers, BufferChain body) = 0;

  // Starts a streamed response, which is chunked if `content_length` is absent. The head is sent with the first
  // write_body(), or when the handler returns (which is how to answer HEAD). The response ends when the handler
  // returns; if it is then shorter than `content_length`, the connection closes and the client sees a failure.
  virtual void start_response(int status, HttpHeaders headers, std::optional<uint64_t> content_length) = 0;
  virtual ReadyOrTask<Result<void>> write_body(BufferChain bytes) = 0;
  // See Stream.
  virtual Task<size_t> wait_for_write_capacity(Duration /*timeout*/) { co_return SIZE_MAX; }
};

// A handler that returns without a response produces status 500. A client's disconnection does not cancel it.
using HttpHandler = std::function<Task<>(HttpExchange&)>;

// At most this many connections above `max_connections` are being sent status 503. A further one closes the oldest.
inline constexpr size_t kMaxRefusedConnections = 256;

struct HttpServerOptions {
  // HOST:PORT; port 0 selects a free port.
  std::string listen_address = "127.0.0.1:0";
  // Lets one server per thread share `listen_address`. Connections are spread evenly among them.
  bool reuse_port = false;
  // If not empty, a second HOST:PORT, all of whose connections this server gets.
  std::string exclusive_address;
  std::shared_ptr<TlsContext> tls;

  // A larger request line plus headers gets status 431.
  size_t max_header_bytes = size_t{32} << 10;
  // Further connections to this server get status 503.
  size_t max_connections = 16384;
  // Instead, close the connection whose last request ended earliest. For a server whose requests are all short.
  bool evicts_oldest_connection = false;
  // A further connection's request takes the slot of the oldest connection that no handler has marked as authenticated.
  bool evicts_unauthenticated_connections = false;
  // Selects the health checks, which are answered on further connections too, because a full server has not failed.
  std::function<bool(const HttpHead&)> is_probe;
  // A connection without a request closes after this time.
  Duration idle_timeout = 120s;
  // The time allowed for the TLS handshake, and for a request head from its first byte (status 408).
  Duration header_timeout = 10s;
  // The longest total wait for each 4 KiB of a request body, and for the client to accept more of a response.
  Duration stall_timeout = 30s;
  // It replaces `stall_timeout` for the response to an authenticated request, whose handler bounds its memory. A proxy
  // accepts nothing until its own client has read over 1 MiB, so a slow reader behind it looks stalled for minutes.
  Duration authenticated_write_timeout = 10min;
  BacklogLimits backlog_limits;
};

// An HTTP/1.1 server on one EventLoop. Destruction cancels the handlers and closes the connections.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> create(EventLoop& loop, HttpServerOptions options, HttpHandler handler);
  virtual ~HttpServer() = default;

  // The numeric HOST:PORT that is bound.
  virtual const std::string& get_address() const = 0;
  virtual size_t get_connection_count() const = 0;

  // Declares that the input so far, read or not, may have arrived as early as `time`. Call it after a stall.
  virtual void backdate_input(TimePoint time) = 0;

  // Stops listening, closes idle connections, and gives requests in progress `timeout` to end.
  virtual Task<> drain_connections(Duration timeout) = 0;
};

}  // namespace zonestore
