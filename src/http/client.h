#pragma once

#include <memory>
#include <string>

#include "http/message.h"
#include "runtime/event_loop.h"
#include "runtime/tls.h"

namespace zonestore {

struct HttpEndpoint {
  std::string address;  // HOST:PORT.
  bool is_https = false;
};

// Parses http://HOST[:PORT] or https://HOST[:PORT], with an optional final slash.
Result<HttpEndpoint> parse_http_endpoint(std::string_view url);

struct HttpClientOptions {
  std::string address;              // HOST:PORT, and the Host header of requests that have none.
  std::shared_ptr<TlsContext> tls;  // Null for plain HTTP.
  Duration connect_timeout = 5s;
  // The longest wait for a response head, for more of its body, or for the server to accept more of a request.
  Duration stall_timeout = 60s;
  StreamPriority priority = StreamPriority::kNormal;
};

struct HttpClientRequest {
  std::string method = "GET";
  std::string target = "/";  // The path and query, percent-encoded.
  HttpHeaders headers;
  BufferChain body;
};

struct HttpClientResponse {
  HttpHead head;
  BufferChain body;
};

// One HTTP/1.1 connection, for one request at a time. A request connects if there is no reusable connection, so the
// client stays usable after an error, a cancellation or an unread response. A request is never sent twice.
// Errors: kUnreachable (not sent), kInvalidArgument, kTimeout, kConnectionLost and those of read_body().
class HttpClient : public HttpBodyReader {
 public:
  static std::unique_ptr<HttpClient> create(EventLoop& loop, HttpClientOptions options);

  // Sends `request` and reads the whole response. A truncated response is kConnectionLost.
  Task<Result<HttpClientResponse>> send_request(HttpClientRequest request, size_t max_body_bytes = size_t{256} << 20);

  // The streaming form: start_request(), write_body() until `streamed_bytes` have followed `request.body`,
  // read_response_head(), then read_body() until it is empty. Responses with status 1xx are skipped.
  virtual Task<Result<void>> start_request(HttpClientRequest request, uint64_t streamed_bytes) = 0;
  virtual Task<Result<void>> write_body(BufferChain bytes) = 0;
  virtual Task<Result<HttpHead>> read_response_head() = 0;
};

}  // namespace zonestore
