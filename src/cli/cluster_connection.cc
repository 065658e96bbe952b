#include "cli/cluster_connection.h"

#include <algorithm>

#include "cluster/etcd_coordinator.h"
#include "protocol/cluster_version.h"
#include "rpc/tcp_transport.h"
#include "runtime/socket_address.h"

namespace zonestore {

TlsOptions make_cluster_tls_options(const Settings& settings, const Settings::Node& node) {
  std::string host =
      node.advertise_host.empty() ? parse_host_port(node.listen).value_or(HostPort()).host : node.advertise_host;
  if (host == "0.0.0.0" || host == "::") host.clear();  // A flag or the environment supplies advertise_host.
  return {.certificate_file = settings.cluster_certificate_file,
          .private_key_file = settings.cluster_private_key_file,
          .ca_file = settings.cluster_ca_file,
          .advertised_host = std::move(host)};
}

Result<ClusterConnection> ClusterConnection::create(EventLoop& loop, const Settings& settings,
                                                    const Settings::Node& node, ConnectionThreads threads) {
  if (settings.cluster_secret.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cluster_secret is required: set it in the configuration file or in ZONESTORE_CLUSTER_SECRET");
  }
  ClusterConnection connection;
  connection.loop_ = &loop;
  const bool encrypts_rpcs = !settings.cluster_certificate_file.empty() || !settings.cluster_private_key_file.empty();
  const auto is_https = [](const std::string& url) { return url.starts_with("https:"); };
  if (encrypts_rpcs || std::ranges::any_of(settings.etcd_endpoints, is_https)) {
    ZS_ASSIGN(connection.tls_, TlsContext::create(make_cluster_tls_options(settings, node)));
  }
  const SharedConnections& shared = threads.shared;
  ZS_ASSIGN(connection.coordinator_,
            EtcdCoordinator::create(loop, {.endpoints = settings.etcd_endpoints, .tls = connection.tls_},
                                    shared.etcd_identity, shared.etcd_polls));
  const bool is_node = !node.listen.empty();  // Only nodes block SIGPIPE.
  ZS_ASSIGN(connection.transport_,
            TcpTransport::create(
                loop, {.listen_address = node.listen,
                       .advertised_host = node.advertise_host,
                       .cluster_secret = settings.cluster_secret,
                       .previous_cluster_secret = settings.previous_cluster_secret,
                       .rehearsal = settings.rehearsal,
                       .tls = encrypts_rpcs ? connection.tls_ : nullptr,
                       .etcd_identity = shared.etcd_identity,
                       .cluster_versions = std::make_shared<VersionInterval>(kMinClusterVersion, kMaxClusterVersion),
                       .connection_thread_count = threads.connection_thread_count,
                       .group = shared.transports,
                       .thread_index = threads.thread_index,
                       .use_zero_copy = is_node}));
  return connection;
}

}  // namespace zonestore
