#include "rpc/tcp_transport.h"

#include <array>

#include "rpc/client_connection.h"
#include "rpc/connection_server.h"
#include "rpc/connection_sharing.h"
#include "rpc/in_process_endpoint.h"
#include "rpc/rpc.h"
#include "runtime/listener.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

constexpr size_t kLaneCount = std::to_underlying(RpcLane::kProbe) + 1;

class TcpTransportImpl final : public TcpTransport {
 public:
  TcpTransportImpl(EventLoop& loop, TcpTransportOptions options)
      : loop_(loop),
        options_(std::move(options)),
        endpoint_(std::make_shared<InProcessEndpoint>(loop, options_.max_queued_bytes)) {
    scope_.spawn(endpoint_->deliver_messages(*calls_, std::bind_front(&TcpTransportImpl::dispatch_request, this)));
    if (!options_.group) return;
    sharing_.emplace(loop, options_.group, options_.thread_index, std::bind_front(&TcpTransportImpl::start_call, this));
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
  void require_peer_version(uint32_t cluster_version) override {
    if (cluster_version > options_.cluster_versions->min) options_.cluster_versions->min = cluster_version;
  }

  void start_call(RpcCall& call, const std::string& address, const CallOptions& options,
                  RpcMessage&& request) override {
    std::unique_ptr<Peer>& peer = peers_[address];
    if (!peer) peer = add_peer(address);
    const uint64_t call_id = calls_->add_call(call, peer->address, options);
    if (Result<void> sent = route_request(*peer, call, call_id, options, std::move(request)); !sent)
      scope_.spawn(fail_call(call_id, std::move(sent).error()));
  }

 private:
  struct Peer {
    std::string address;
    bool is_this_transport;
    InProcessSlot& slot;
    size_t keeper_index = 0;
    std::array<std::unique_ptr<ClientConnection>, kLaneCount> connections = {};
    std::array<CallRateMeter, kLaneCount> call_rates = {};
  };

  bool shares_connections() const { return sharing_ && peers_.size() > options_.max_unshared_peer_count; }

  // The other lanes measure this thread's own delay and links.
  static bool is_shared_lane(RpcLane lane) { return lane == RpcLane::kAppend || lane == RpcLane::kBulk; }

  std::unique_ptr<Peer> add_peer(const std::string& address) {
    if (sharing_ && peers_.size() == options_.max_unshared_peer_count + 1) {
      for (const auto& [other_address, other] : peers_) {
        if (other) set_idle_timeouts(*other);
      }
    }
    return std::make_unique<Peer>(address, listener_ && address == address_, get_slot(address),
                                  sharing_ ? options_.group->choose_keeper(address) : 0);
  }

  // A keeper's connection stays open, because some networks delay the first packets after a long silence.
  void set_idle_timeouts(Peer& peer) const {
    for (const RpcLane lane : {RpcLane::kControl, RpcLane::kAppend, RpcLane::kBulk}) {
      const auto& connection = peer.connections[std::to_underlying(lane)];
      if (connection && (!is_shared_lane(lane) || peer.keeper_index != options_.thread_index))
        connection->set_idle_timeout(options_.idle_timeout);
    }
  }

  bool uses_keeper(Peer& peer, RpcLane lane) {
    if (!shares_connections() || !is_shared_lane(lane) || peer.keeper_index == options_.thread_index) return false;
    CallRateMeter& rate = peer.call_rates[std::to_underlying(lane)];
    rate.record_call(loop_.get_time());
    return !rate.is_frequent(loop_.get_time()) && sharing_->accepts_calls(peer.keeper_index);
  }

  InProcessSlot& get_slot(const std::string& address) const {
    return InProcessSlot::get_instance(address, options_.cluster_secret);
  }

  Result<void> route_request(Peer& peer, RpcCall& call, uint64_t call_id, const CallOptions& options,
                             RpcMessage&& request) {
    ZS_TRY(check_message_size(request.get_size()));
    const auto make_frame = [&] {
      return Frame{
          FrameType::kRequest, options.method_id, call_id, {loop_.get_time(), options.timeout}, std::move(request)};
    };
    if (peer.is_this_transport) return endpoint_->send_request(make_frame(), calls_);
    if (options_.use_in_process_calls) {
      if (const auto endpoint = peer.slot.get_endpoint())
        return endpoint->send_request(make_frame(), endpoint_, /*is_urgent=*/options.lane != RpcLane::kAppend);
    }
    if (uses_keeper(peer, options.lane)) {
      sharing_->hand_off_call(peer.keeper_index, {peer.address, options, loop_.get_time(), std::move(request),
                                                  RpcResponder(endpoint_, call_id)});
      return {};
    }
    std::unique_ptr<ClientConnection>& connection = peer.connections[std::to_underlying(options.lane)];
    if (!connection) {
      connection = std::make_unique<ClientConnection>(loop_, options_, *calls_, peer.address, options.lane);
      if (shares_connections()) set_idle_timeouts(peer);
    }
    return connection->enqueue_call(call, std::move(request));
  }

  Task<> fail_call(uint64_t call_id, Error error) {
    co_await loop_.yield();  // Otherwise a caller that retries at once would block the loop.
    calls_->send_reply(call_id, std::unexpected(std::move(error)));
  }

  void dispatch_request(Frame&& request, std::shared_ptr<ReplySink>&& sink) {
    RpcResponder responder(std::move(sink), request.call_id);
    if (dispatcher_ == nullptr) {
      responder.send_reply(make_error(ErrorCode::kUnavailable, "address={} is not serving requests", address_));
    } else {
      dispatcher_->dispatch_request(request.method_id, std::move(request.message), std::move(responder));
    }
  }

  EventLoop& loop_;
  const TcpTransportOptions options_;
  std::string address_;
  RpcDispatcher* dispatcher_ = nullptr;
  const std::shared_ptr<CallTable> calls_ = std::make_shared<CallTable>(loop_);
  const std::shared_ptr<InProcessEndpoint> endpoint_;
  boost::unordered_flat_map<std::string, std::unique_ptr<Peer>> peers_;
  ConnectionServer server_{loop_, options_, *endpoint_, std::bind_front(&TcpTransportImpl::dispatch_request, this)};
  std::unique_ptr<Listener> listener_;
  std::optional<ConnectionSharing> sharing_;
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
