#include "rpc/tcp_transport.h"

#include <array>

#include "rpc/client_connection.h"
#include "rpc/connection_server.h"
#include "rpc/in_process_endpoint.h"
#include "rpc/rpc.h"
#include "runtime/listener.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

constexpr size_t kLaneCount = std::to_underlying(RpcLane::kBulk) + 1;

// Sends exactly one reply: the handler's, or an error if the handler is cancelled.
class Responder {
 public:
  Responder(std::shared_ptr<ReplySink> sink, uint64_t call_id) : sink_(std::move(sink)), call_id_(call_id) {}
  Responder(Responder&&) = default;
  ~Responder() {
    if (sink_) (*this)(make_error(ErrorCode::kConnectionLost, "the server cancelled the handler"));
  }

  void operator()(Result<RpcMessage> reply) {
    if (reply) {
      if (const Result<void> checked = check_message_size(*reply); !checked) reply = std::unexpected(checked.error());
    }
    std::exchange(sink_, nullptr)->send_reply(call_id_, std::move(reply));
  }

 private:
  std::shared_ptr<ReplySink> sink_;
  uint64_t call_id_;
};

class TcpTransportImpl final : public TcpTransport {
 public:
  TcpTransportImpl(EventLoop& loop, TcpTransportOptions options)
      : loop_(loop),
        options_(std::move(options)),
        endpoint_(std::make_shared<InProcessEndpoint>(loop, options_.max_queued_bytes)) {
    scope_.spawn(endpoint_->deliver_messages(*calls_, std::bind_front(&TcpTransportImpl::dispatch_request, this)));
  }

  ~TcpTransportImpl() override {
    if (!address_.empty()) get_slot(address_).set_endpoint(nullptr);
    endpoint_->close();
  }

  Result<void> start_listener() {
    ZS_ASSIGN(listener_, Listener::listen_for_sockets(loop_, options_.listen_address, /*reuse_port=*/false,
                                                      std::bind_front(&ConnectionServer::add_connection, &server_)));
    listener_->prioritize_events();
    ZS_ASSIGN(HostPort advertised, parse_host_port(listener_->get_address()));
    if (!options_.advertised_host.empty()) advertised.host = options_.advertised_host;
    if (advertised.host == "0.0.0.0" || advertised.host == "::") {
      return make_error(ErrorCode::kInvalidArgument, "listen_address={} is a wildcard: set the advertised host",
                        options_.listen_address);
    }
    address_ = format_host_port(advertised);
    get_slot(address_).set_endpoint(endpoint_);
    return {};
  }

  const std::string& get_address() const override { return address_; }
  void set_dispatcher(RpcDispatcher* dispatcher) override { dispatcher_ = dispatcher; }

  Task<Result<RpcMessage>> send_request(std::string address, CallOptions options, RpcMessage request) override {
    CallTable::Call call(*calls_, options.method_id, std::move(request));
    call.deadline = loop_.get_time() + options.timeout;
    call.request.timing = {.send_time = loop_.get_time(), .timeout = options.timeout};
    if (const Result<void> started = start_call(address, options.lane, call); !started) {
      co_await loop_.yield();  // Otherwise a caller that retries at once would block the loop.
      co_return std::unexpected(started.error());
    }
    if (!call.reply) co_await call.replied.wait_for(loop_, options.timeout);
    if (call.reply) co_return *std::move(call.reply);
    co_return make_error(ErrorCode::kTimeout, "no reply to RPC method_id={} from address={} within timeout={}s",
                         options.method_id, address, to_seconds(options.timeout));
  }

 private:
  struct Peer {
    InProcessSlot* slot = nullptr;
    std::array<std::unique_ptr<ClientConnection>, kLaneCount> connections;
  };

  InProcessSlot& get_slot(const std::string& address) const {
    return InProcessSlot::get_instance(address, options_.cluster_secret);
  }

  Result<void> start_call(const std::string& address, RpcLane lane, CallTable::Call& call) {
    ZS_TRY(check_message_size(call.request.message));
    if (listener_ && address == address_) return endpoint_->send_request(std::move(call.request), calls_);
    Peer& peer = peers_[address];
    if (options_.use_in_process_calls) {
      if (peer.slot == nullptr) peer.slot = &get_slot(address);
      if (const auto endpoint = peer.slot->get_endpoint()) {
        return endpoint->send_request(std::move(call.request), endpoint_);
      }
    }
    std::unique_ptr<ClientConnection>& connection = peer.connections[std::to_underlying(lane)];
    if (!connection) connection = std::make_unique<ClientConnection>(loop_, options_, *calls_, address);
    return connection->enqueue_call(call);
  }

  void dispatch_request(Frame request, std::shared_ptr<ReplySink> sink) {
    Responder respond(std::move(sink), request.call_id);
    if (dispatcher_ == nullptr) {
      respond(make_error(ErrorCode::kUnavailable, "address={} is not serving requests", address_));
    } else {
      dispatcher_->dispatch_request(request.method_id, std::move(request.message), std::move(respond));
    }
  }

  EventLoop& loop_;
  const TcpTransportOptions options_;
  std::string address_;
  RpcDispatcher* dispatcher_ = nullptr;
  const std::shared_ptr<CallTable> calls_ = std::make_shared<CallTable>();
  const std::shared_ptr<InProcessEndpoint> endpoint_;
  boost::unordered_flat_map<std::string, Peer> peers_;
  ConnectionServer server_{loop_, options_, *endpoint_, std::bind_front(&TcpTransportImpl::dispatch_request, this)};
  std::unique_ptr<Listener> listener_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<TcpTransport>> TcpTransport::create(EventLoop& loop, TcpTransportOptions options) {
  if (options.cluster_secret.empty()) return make_error(ErrorCode::kInvalidArgument, "cluster_secret is empty");
  const bool is_server = !options.listen_address.empty();
  auto transport = std::make_unique<TcpTransportImpl>(loop, std::move(options));
  if (is_server) ZS_TRY(transport->start_listener());
  return transport;
}

}  // namespace zonestore
