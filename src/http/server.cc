#include "http/server.h"

#include <absl/cleanup/cleanup.h>

#include "http/server_exchange.h"
#include "runtime/listener.h"

namespace zonestore {
namespace {

constexpr size_t kMinBodyProgressBytes = 4096;
constexpr Duration kLingerSilenceTimeout = 2s;
// By default the kernel accepts 4 MiB for a client that reads nothing, which then looks fast and gets read-ahead.
constexpr int kMaxUnsentBytes = 128 << 10;
// Of all connections together. It equals the number of descriptors that the event loop serves in one iteration.
constexpr uint64_t kMaxPipelinedRequestsPerIteration = 64;

int get_error_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kTimeout:
      return 408;
    case ErrorCode::kTooLarge:
      return 431;
    case ErrorCode::kNotImplemented:
      return 501;
    case ErrorCode::kOverloaded:
      return 503;
    default:
      return 400;
  }
}

// Whether `prefix` probably starts a GET or a HEAD. The method is hidden in a TLS record, so a short one counts.
bool is_read_request(std::string_view prefix) {
  constexpr char kTlsApplicationData = 23;
  constexpr uint8_t kMaxLengthHighByte = 7;  // Below 2 KiB.
  if (prefix.size() == kInputPrefixSize && prefix[0] == kTlsApplicationData)
    return static_cast<uint8_t>(prefix[3]) <= kMaxLengthHighByte;
  return prefix.starts_with("GET ") || prefix.starts_with("HEAD ");
}

class HttpServerImpl final : public HttpServer {
 public:
  HttpServerImpl(EventLoop& loop, HttpServerOptions options, HttpHandler handler)
      : context_{.loop = loop, .options = std::move(options)}, handler_(std::move(handler)) {}

  Result<void> start_listeners() {
    const HttpServerOptions& options = context_.options;
    ZS_TRY(add_listener(options.listen_address, options.reuse_port));
    address_ = listeners_.front()->get_address();
    if (!options.exclusive_address.empty()) ZS_TRY(add_listener(options.exclusive_address, /*reuse_port=*/false));
    return {};
  }

  const std::string& get_address() const override { return address_; }
  size_t get_connection_count() const override { return admitted_count_; }

  void backdate_input(TimePoint time) override {
    for (Connection& connection : connections_) {
      connection.request_arrival_time = std::min(connection.request_arrival_time, time);
      if (connection.tcp_stream != nullptr) connection.tcp_stream->backdate_input(time);
    }
  }

  Task<> drain_connections(Duration timeout) override {
    listeners_.clear();
    context_.is_draining = true;
    for (Connection& connection : connections_) {
      if (connection.is_idle) connection.scope.cancel_tasks();
    }
    const TimePoint deadline = get_deadline(timeout);
    while (!connections_.empty() && context_.loop.get_time() < deadline) {
      co_await connection_closed_.wait_until(context_.loop, deadline);
    }
    scope_.cancel_tasks();
  }

 private:
  struct Connection : ListHook, HttpConnectionState {
    bool is_admitted = false;
    bool is_idle = false;
    Stream* tcp_stream = nullptr;  // Below TLS. Null once it is closed.
    TaskScope scope;
  };

  // Oldest first.
  using EvictionQueue = boost::intrusive::list<
      HttpConnectionState, boost::intrusive::constant_time_size<false>,
      boost::intrusive::member_hook<HttpConnectionState, decltype(HttpConnectionState::eviction_hook),
                                    &HttpConnectionState::eviction_hook>>;

  TimePoint get_deadline(Duration timeout) const { return context_.loop.get_time() + timeout; }

  Result<void> add_listener(const std::string& address, bool reuse_port) {
    const auto accept = [this](std::unique_ptr<Stream> stream) { scope_.spawn(track_connection(std::move(stream))); };
    ZS_ASSIGN(auto listener, Listener::listen(context_.loop, address, reuse_port, accept));
    listener->limit_unsent_bytes(kMaxUnsentBytes);
    listeners_.push_back(std::move(listener));
    return {};
  }

  Task<> track_connection(std::unique_ptr<Stream> stream) {
    Connection connection;
    connection.idle_start_time = context_.loop.get_time();
    connection.is_admitted = admitted_count_ < context_.options.max_connections ||
                             (context_.options.evicts_oldest_connection && evict_oldest_connection());
    if (!connection.is_admitted && refused_count_ >= kMaxRefusedConnections) evict_first_connection(refused_queue_);
    register_connection(connection);
    connection.peer_address = stream->get_peer_address();
    const absl::Cleanup decrement_count = [&] { --(connection.is_admitted ? admitted_count_ : refused_count_); };
    connection.tcp_stream = stream.get();
    connections_.push_back(connection);
    connection.scope.spawn(serve_connection(connection, std::move(stream)));
    co_await connection.scope.join_tasks();
    connection_closed_.notify_all();
  }

  bool evict_oldest_connection() {
    Connection* oldest = nullptr;
    for (Connection& connection : connections_) {
      if (connection.scope.empty()) continue;
      if (oldest == nullptr || connection.idle_start_time < oldest->idle_start_time) oldest = &connection;
    }
    if (oldest == nullptr) return !connections_.empty();  // They are all about to end.
    evict_connection(*oldest);
    return true;
  }

  static bool evict_first_connection(EvictionQueue& queue) {
    if (queue.empty()) return false;
    evict_connection(static_cast<Connection&>(queue.front()));
    return true;
  }

  static void evict_connection(Connection& connection) {
    connection.eviction_hook.unlink();
    connection.tcp_stream = nullptr;
    connection.scope.cancel_tasks();
  }

  void register_connection(Connection& connection) {
    ++(connection.is_admitted ? admitted_count_ : refused_count_);
    (connection.is_admitted ? unauthenticated_queue_ : refused_queue_).push_back(connection);
  }

  // Only a complete request evicts, so that a burst of handshakes does not cancel those that are about to finish.
  bool try_admit_connection(Connection& connection) {
    if (!context_.options.evicts_unauthenticated_connections || !evict_first_connection(unauthenticated_queue_))
      return false;
    --refused_count_;
    connection.eviction_hook.unlink();
    connection.is_admitted = true;
    register_connection(connection);
    return true;
  }

  Task<> serve_connection(Connection& connection, std::unique_ptr<Stream> stream) {
    const HttpServerOptions& options = context_.options;
    const absl::Cleanup forget_stream = [&] { connection.tcp_stream = nullptr; };
    if (options.tls) {
      auto session = co_await options.tls->accept_session(std::move(stream), get_deadline(options.header_timeout),
                                                          &handshake_throttle_);
      if (!session) co_return;
      stream = *std::move(session);
    }
    connection.stream = stream.get();
    MessageReader reader(context_.loop, *stream,
                         {.max_header_bytes = options.max_header_bytes,
                          .stall_timeout = options.stall_timeout,
                          .min_progress_bytes = kMinBodyProgressBytes,
                          .decoding_queue = &decoding_queue_});
    TimePoint previous_start_time;
    for (bool keep_alive = true; keep_alive;) {
      const Duration idle_timeout = connection.is_admitted ? options.idle_timeout : kLingerSilenceTimeout;
      connection.is_idle = true;
      connection.idle_start_time = context_.loop.get_time();
      if (context_.is_draining) co_return;
      if (connection.info.id == 0 || reader.has_input()) {
        connection.info = {.id = context_.loop.generate_random() | 1};
      } else {
        ++connection.info.request_number;
        connection.info.previous_response_time = connection.idle_start_time;
      }
      if (!reader.has_input() && !reader.add_input(co_await stream->read_some(get_deadline(idle_timeout)))) co_return;
      connection.is_idle = false;
      connection.request_arrival_time = stream->get_arrival_time();
      // The loop's time is constant within an iteration.
      if (previous_start_time == context_.loop.get_time()) co_await wait_for_later_iteration();
      previous_start_time = context_.loop.get_time();
      keep_alive = co_await serve_request(connection, reader);
    }
    co_await close_gracefully(*stream, reader);
  }

  // Pipelined requests that complete without waiting would otherwise keep the thread from everything else.
  Task<> wait_for_later_iteration() {
    const Semaphore::Permit permit = co_await pipelined_request_slots_.acquire();
    co_await context_.loop.yield();
  }

  // Returns whether another request may follow.
  Task<bool> serve_request(Connection& connection, MessageReader& reader) {
    auto head = co_await reader.read_head(HttpMessageType::kRequest, get_deadline(context_.options.header_timeout));
    // The refusal of a HEAD has no body either.
    const std::string_view refused_method = head && head->method == "HEAD" ? "HEAD" : "";
    if (!connection.is_admitted && head && context_.options.is_probe && context_.options.is_probe(*head)) {
      head->keep_alive = false;
    } else if (!connection.is_admitted && !(head && try_admit_connection(connection))) {
      head = make_error(ErrorCode::kOverloaded, "server is at max_connections={}", context_.options.max_connections);
    }
    // A connection that only writes never wakes a thread that batches.
    if (head && (head->method == "GET" || head->method == "HEAD")) connection.stream->set_urgent_input(is_read_request);
    ServerExchange exchange(context_, connection, reader,
                            head ? std::move(*head) : HttpHead{.method = refused_method, .keep_alive = false});
    if (head) {
      co_await handler_(exchange);
    } else if (!co_await exchange.send_error(get_error_status(head.error().code), head.error().message)) {
      co_return false;
    }
    co_return exchange.is_ready_for_next_request() || co_await exchange.finish_exchange();
  }

  // Closing a socket with unread input resets it, which can destroy the response before the client reads it.
  Task<> close_gracefully(Stream& stream, MessageReader& reader) {
    co_await stream.shutdown_write();
    // A client may read only after it has sent its body, so a refused body gets as much time as an accepted one.
    // No admission limit covers discarded input, so it is background work.
    while (!reader.is_body_complete() && co_await reader.read_body()) co_await discard_queue_.wait_for_step();
    const TimePoint deadline = get_deadline(context_.options.stall_timeout);
    while (context_.loop.get_time() < deadline) {
      const Result<Buffer> bytes = co_await stream.read_some(get_deadline(kLingerSilenceTimeout));
      if (!bytes || bytes->empty()) break;
      co_await discard_queue_.wait_for_step();
    }
  }

  HttpServerContext context_;
  HttpHandler handler_;
  std::string address_;
  size_t admitted_count_ = 0;
  size_t refused_count_ = 0;
  IntrusiveList<Connection> connections_;
  EvictionQueue unauthenticated_queue_;
  EvictionQueue refused_queue_;
  CpuThrottle handshake_throttle_{context_.loop};
  Semaphore pipelined_request_slots_{kMaxPipelinedRequestsPerIteration};
  StepQueue decoding_queue_{context_.loop};
  StepQueue discard_queue_{context_.loop};
  Condition connection_closed_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::create(EventLoop& loop, HttpServerOptions options,
                                                       HttpHandler handler) {
  auto server = std::make_unique<HttpServerImpl>(loop, std::move(options), std::move(handler));
  ZS_TRY(server->start_listeners());
  return server;
}

}  // namespace zonestore
