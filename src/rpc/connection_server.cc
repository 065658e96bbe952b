#include "rpc/connection_server.h"

#include "base/log.h"
#include "rpc/server_connection.h"

namespace zonestore {
namespace {

constexpr Duration kRejectionLogInterval = 10s;

// Returns exactly one reply from any thread to a connection, and releases the connection on its own thread.
class CrossThreadSink final : public ReplySink {
 public:
  CrossThreadSink(const EventLoop& loop, std::shared_ptr<ReplySink> connection, uint64_t call_id)
      : queue_(loop.get_post_queue()), connection_(std::move(connection)), call_id_(call_id) {}
  ~CrossThreadSink() override {
    if (connection_) send_reply(call_id_, make_error(ErrorCode::kTimeout, "the request expired in the server's queue"));
  }

  void send_reply(uint64_t call_id, Result<RpcMessage>&& reply) override {
    queue_->post([connection = std::exchange(connection_, nullptr), call_id, owned = std::move(reply)]() mutable {
      connection->send_reply(call_id, std::move(owned));
    });
  }

 private:
  const std::shared_ptr<PostQueue> queue_;
  std::shared_ptr<ReplySink> connection_;
  const uint64_t call_id_;
};

}  // namespace

ConnectionServer::ConnectionServer(EventLoop& loop, const TcpTransportOptions& options, InProcessEndpoint& endpoint,
                                   RequestCallback on_request)
    : loop_(loop), options_(options), endpoint_(endpoint), on_request_(std::move(on_request)) {
  while (threads_.size() < options.connection_thread_count) threads_.emplace_back("rpc-connections");
}

void ConnectionServer::add_connection(AcceptedSocket socket) {
  if (connection_count_ >= options_.max_connection_count) {
    log_rejection(loop_, fmt::format("max_connection_count={} are open", options_.max_connection_count));
    return;
  }
  ++connection_count_;
  if (threads_.empty()) {
    scope_.spawn(serve_connection(loop_, tls_throttle_, std::move(socket), on_request_));
    return;
  }
  threads_[accepted_count_++ % threads_.size()].spawn_task([this, owned = std::move(socket)](EventLoop& loop) mutable {
    thread_local CpuThrottle tls_throttle(loop);
    return serve_connection(loop, tls_throttle, std::move(owned),
                            std::bind_front(&ConnectionServer::forward_request, this, std::ref(loop)));
  });
}

Task<> ConnectionServer::serve_connection(EventLoop& loop, CpuThrottle& tls_throttle, AcceptedSocket socket,
                                          RequestCallback on_request) {
  std::unique_ptr<Stream> stream = socket.create_stream(loop);
  stream->prioritize_events();
  const Result<void> result =
      co_await serve_rpc_connection(loop, options_, tls_throttle, std::move(stream), std::move(on_request));
  --connection_count_;
  if (!result.error().is_outcome_unknown()) log_rejection(loop, result.error().message);
}

void ConnectionServer::log_rejection(const EventLoop& loop, std::string_view reason) {
  if (loop.get_time() < next_rejection_log_time_.load()) return;
  next_rejection_log_time_ = loop.get_time() + kRejectionLogInterval;
  log_warning("RPC: rejected a connection to address={}: {}", options_.listen_address, reason);
}

void ConnectionServer::forward_request(EventLoop& loop, Frame request, std::shared_ptr<ReplySink> connection) {
  const uint64_t call_id = request.call_id;
  const auto sink = std::make_shared<CrossThreadSink>(loop, std::move(connection), call_id);
  request.timing.send_time = loop.get_time();  // The endpoint compares it with this process's clock.
  if (const Result<void> sent = endpoint_.send_request(std::move(request), sink); !sent)
    sink->send_reply(call_id, std::unexpected(sent.error()));
}

}  // namespace zonestore
