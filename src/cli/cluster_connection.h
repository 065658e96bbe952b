#pragma once

#include <memory>

#include "cli/settings.h"
#include "cluster/node_environment.h"
#include "cluster/shared_polls.h"
#include "rpc/connection_sharing.h"
#include "rpc/etcd_identity.h"
#include "runtime/event_loop.h"
#include "runtime/tls.h"

namespace zonestore {

// The TLS files of connections within the cluster, for the node with the addresses `node`.
TlsOptions make_cluster_tls_options(const Settings& settings, const Settings::Node& node);

// What the ClusterConnections of a process with several threads share.
struct SharedConnections {
  explicit SharedConnections(size_t thread_count = 1) {
    if (thread_count == 1) return;
    transports = std::make_shared<TransportGroup>(thread_count);
    etcd_polls = std::make_shared<SharedPolls>();
  }

  std::shared_ptr<TransportGroup> transports;
  std::shared_ptr<EtcdIdentity> etcd_identity = std::make_shared<EtcdIdentity>();
  std::shared_ptr<SharedPolls> etcd_polls;
};

struct ConnectionThreads {
  size_t connection_thread_count = 0;  // See TcpTransportOptions.
  SharedConnections shared = SharedConnections();
  size_t thread_index = 0;
};

// The real NodeEnvironment of one thread.
class ClusterConnection {
 public:
  // With an empty `node.listen` it only makes calls.
  static Result<ClusterConnection> create(EventLoop& loop, const Settings& settings, const Settings::Node& node = {},
                                          ConnectionThreads threads = {});

  NodeEnvironment get_environment() const { return {*loop_, *transport_, *coordinator_}; }
  // Null without TLS.
  const std::shared_ptr<TlsContext>& get_tls() const { return tls_; }

 private:
  EventLoop* loop_ = nullptr;
  std::shared_ptr<TlsContext> tls_;
  std::unique_ptr<RpcTransport> transport_;
  std::unique_ptr<Coordinator> coordinator_;
};

}  // namespace zonestore
