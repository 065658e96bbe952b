#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "rpc/etcd_identity.h"
#include "rpc/transport.h"
#include "runtime/event_loop.h"
#include "runtime/tls.h"

namespace zonestore {

class TransportGroup;

// The cluster versions with which a transport can work. Two peers must have one in common.
struct VersionInterval {
  std::atomic<uint8_t> min = 1;  // The handshakes of any thread read it.
  uint8_t max = 1;
};

struct TcpTransportOptions {
  // HOST:PORT; port 0 selects a free port. If empty, the transport only makes calls.
  std::string listen_address;
  // The HOST of get_address(). If empty, the bound address, which then must not be a wildcard.
  std::string advertised_host;
  // Both ends of a connection prove that they know it. Required.
  std::string cluster_secret;
  // Optional. While the secret is being changed, it suffices that both ends share one of the two.
  std::string previous_cluster_secret;
  // Both ends must have the same one. It is empty outside a rehearsal, which has the live cluster's secret.
  std::string rehearsal;
  // If set, encrypts connections in both directions. Every node must agree.
  std::shared_ptr<TlsContext> tls;
  // If set, connections to and from peers that use another etcd fail.
  std::shared_ptr<EtcdIdentity> etcd_identity;
  std::shared_ptr<VersionInterval> cluster_versions = std::make_shared<VersionInterval>();

  // Covers name resolution, TCP, TLS and authentication.
  Duration connect_timeout = 3s;
  // After a failed attempt to connect, calls to that peer and lane fail with kUnreachable for this long.
  Duration reconnect_backoff = 50ms;
  // A connection is closed when it has been silent for this long after a request or a ping.
  Duration silence_timeout = 4s;
  // An idle connection is pinged at this interval.
  Duration keepalive_interval = 5s;
  // A connection is closed when its peer accepts no bytes for this long, or its client is this late with a ping.
  Duration stall_timeout = 20s;
  // How long an abandoned connection waits for its peer to read zero-copy messages. It exceeds the 15 minutes after
  // which Linux reports a dead host, because only that frees their memory.
  Duration drain_timeout = 20min;
  // Per connection. Above it, requests fail with kOverloaded, and a server stops reading requests.
  size_t max_queued_bytes = size_t{64} << 20;
  size_t max_concurrent_calls = 16384;
  // Extra threads for the accepted connections. Handlers always run on the thread of the transport.
  size_t connection_thread_count = 0;
  // Whether calls to another transport of this process bypass the sockets.
  bool use_in_process_calls = true;
  // If set, and once this transport has called more than max_unshared_peer_count addresses, the group shares its
  // connections on the append and bulk lanes. The others are then closed after idle_timeout without a call.
  std::shared_ptr<TransportGroup> group;
  size_t thread_index = 0;
  size_t max_unshared_peer_count = 64;
  Duration idle_timeout = 5s;
  // Accepted connections beyond it are closed.
  size_t max_connection_count = 16384;
  // Whether large messages are sent without a copy, unless `tls` is set. Requires: SIGPIPE is blocked or ignored.
  bool use_zero_copy = false;
};

// The RpcTransport of one EventLoop. It must outlive its dispatcher and its calls.
class TcpTransport : public RpcTransport {
 public:
  static Result<std::unique_ptr<TcpTransport>> create(EventLoop& loop, TcpTransportOptions options);
};

}  // namespace zonestore
