#include "http/client.h"

#include <fmt/compile.h>

#include <algorithm>

#include "http/message_reader.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

constexpr size_t kMaxResponseHeaderBytes = size_t{256} << 10;

bool is_valid_in_request_line(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](uint8_t byte) { return byte > ' ' && byte != 0x7F; });
}

std::unexpected<Error> make_no_request_error() {
  return make_error(ErrorCode::kConnectionLost, "no HTTP request is in progress");
}

class HttpClientImpl final : public HttpClient {
 public:
  HttpClientImpl(EventLoop& loop, HttpClientOptions options) : loop_(loop), options_(std::move(options)) {}

  Task<Result<void>> start_request(HttpClientRequest request, uint64_t streamed_bytes) override {
    if (!is_valid_in_request_line(request.method) || !is_valid_in_request_line(request.target)) {
      co_return make_error(ErrorCode::kInvalidArgument, "HTTP method or target is empty or contains whitespace");
    }
    // An idle connection has input only if the server has closed it.
    if (!is_connection_idle() || !has_error(co_await stream_->read_some(TimePoint()), ErrorCode::kTimeout)) {
      ZS_CO_TRY(co_await open_connection());
    }
    keep_alive_ = false;
    is_head_request_ = request.method == "HEAD";
    BufferChain output = format_request_head(request, request.body.size() + streamed_bytes);
    output.append(std::move(request.body));
    unsent_bytes_ = output.size() + streamed_bytes;
    co_return co_await write_body(std::move(output));
  }

  Task<Result<void>> write_body(BufferChain bytes) override {
    if (!reader_) co_return make_no_request_error();
    const size_t size = bytes.size();
    if (size > unsent_bytes_) {
      co_return make_error(ErrorCode::kInvalidArgument, "size={} exceeds the body's unsent_bytes={}", size,
                           unsent_bytes_);
    }
    ZS_CO_TRY(co_await stream_->write_all(std::move(bytes), options_.stall_timeout));
    unsent_bytes_ -= size;
    co_return {};
  }

  Task<Result<HttpHead>> read_response_head() override {
    if (!reader_) co_return make_no_request_error();
    const TimePoint deadline = loop_.get_time() + options_.stall_timeout;
    while (true) {
      Result<HttpHead> head = co_await reader_->read_head(HttpMessageType::kResponse, deadline);
      if (!head) {
        co_return make_error(has_error(head, ErrorCode::kTimeout) ? ErrorCode::kTimeout : ErrorCode::kConnectionLost,
                             "no HTTP response from address={}: {}", options_.address, head.error().message);
      }
      if (head->status < 200) continue;
      if (is_head_request_) reader_->omit_body();
      keep_alive_ = head->keep_alive;
      co_return head;
    }
  }

  ReadyOrTask<Result<BufferChain>> read_body() override {
    if (!reader_) return make_no_request_error();
    return reader_->read_body();
  }

 private:
  bool is_connection_idle() const {
    // Further input would be taken for the response to the next request.
    return reader_ && keep_alive_ && unsent_bytes_ == 0 && reader_->is_body_complete() && !reader_->has_input();
  }

  Task<Result<void>> open_connection() {
    reader_.reset();
    stream_.reset();
    ZS_CO_ASSIGN(stream_, co_await connect_stream(loop_, options_.address, options_.connect_timeout, options_.tls,
                                                  options_.priority));
    const MessageReader::Limits limits{.max_header_bytes = kMaxResponseHeaderBytes,
                                       .stall_timeout = options_.stall_timeout};
    reader_ = std::make_unique<MessageReader>(loop_, *stream_, limits);
    co_return {};
  }

  Buffer format_request_head(const HttpClientRequest& request, uint64_t content_length) const {
    fmt::basic_memory_buffer<char, 2048> head;
    const fmt::appender output(head);
    fmt::format_to(output, FMT_COMPILE("{} {} HTTP/1.1\r\n"), request.method, request.target);
    if (!request.headers.has_host()) fmt::format_to(output, FMT_COMPILE("Host: {}\r\n"), options_.address);
    if (content_length > 0 || request.method == "PUT" || request.method == "POST") {
      fmt::format_to(output, FMT_COMPILE("Content-Length: {}\r\n"), content_length);
    }
    fmt::format_to(output, FMT_COMPILE("{}\r\n"), request.headers.get_text());
    return Buffer::copy_from({head.data(), head.size()});
  }

  EventLoop& loop_;
  const HttpClientOptions options_;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<MessageReader> reader_;
  uint64_t unsent_bytes_ = 0;
  bool keep_alive_ = false;  // False from the start of a request until its response head allows reuse.
  bool is_head_request_ = false;
};

}  // namespace

Result<HttpEndpoint> parse_http_endpoint(std::string_view url) {
  HttpEndpoint endpoint{.is_https = url.starts_with("https://")};
  if (endpoint.is_https || url.starts_with("http://")) {
    std::string& address = endpoint.address;
    address = url.substr(url.find("//") + 2);
    if (address.ends_with('/')) address.pop_back();
    if (!address.contains(':') || address.ends_with(']')) address += endpoint.is_https ? ":443" : ":80";
    if (is_valid_in_request_line(address) && address.find_first_of("/?#@") == std::string::npos &&
        parse_host_port(address)) {
      return endpoint;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "url='{}' is not http://HOST[:PORT] or https://HOST[:PORT]", url);
}

std::unique_ptr<HttpClient> HttpClient::create(EventLoop& loop, HttpClientOptions options) {
  return std::make_unique<HttpClientImpl>(loop, std::move(options));
}

Task<Result<HttpClientResponse>> HttpClient::send_request(HttpClientRequest request, size_t max_body_bytes) {
  ZS_CO_TRY(co_await start_request(std::move(request), 0));
  HttpClientResponse response;
  ZS_CO_ASSIGN(response.head, co_await read_response_head());
  Result<BufferChain> body = co_await read_full_body(max_body_bytes);
  if (has_error(body, ErrorCode::kIncompleteBody) || has_error(body, ErrorCode::kInvalidArgument)) {
    body.error().code = ErrorCode::kConnectionLost;
  }
  ZS_CO_ASSIGN(response.body, std::move(body));
  co_return response;
}

}  // namespace zonestore
