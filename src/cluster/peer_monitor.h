#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Verifies a suspicion about a peer with probes on the control lane. An overloaded peer still answers those, so
// overload alone causes no report to the controller.
class PeerMonitor {
 public:
  // `on_failure` is called when a peer becomes unresponsive.
  PeerMonitor(NodeEnvironment environment, std::function<void()> on_failure)
      : environment_(environment), on_failure_(std::move(on_failure)) {}

  // Probes `address` until it answers, or until it has not been suspected for a few seconds.
  void suspect_peer(const std::string& address);
  std::vector<std::string> get_unresponsive_addresses() const;

 private:
  struct Peer {
    TimePoint suspicion_time;
    bool is_unresponsive = false;
  };

  Task<> probe_peer(std::string address);

  NodeEnvironment environment_;
  std::function<void()> on_failure_;
  std::map<std::string, Peer> peers_;
  TaskScope scope_;
};

// Serves kProbePeers.
Task<Result<pb::ProbePeersResponse>> probe_peers(RpcTransport& transport, pb::ProbePeersRequest request);

}  // namespace zonestore
