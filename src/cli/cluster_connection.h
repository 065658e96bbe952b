#pragma once

#include <memory>

#include "cli/settings.h"
#include "cluster/node_environment.h"
#include "runtime/event_loop.h"
#include "runtime/tls.h"

namespace zonestore {

// The TLS files of connections within the cluster, for the node with the addresses `node`.
TlsOptions make_cluster_tls_options(const Settings& settings, const Settings::Node& node);

// The real NodeEnvironment of one thread.
class ClusterConnection {
 public:
  // With an empty `node.listen` it only makes calls.
  static Result<ClusterConnection> create(EventLoop& loop, const Settings& settings, const Settings::Node& node = {},
                                          size_t connection_thread_count = 0);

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
