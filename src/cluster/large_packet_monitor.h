#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

// Every gateway thread and target replies with the request's payload. It avoids the control lane, because a dropped
// packet blocks its connection.
inline constexpr RpcMethod<pb::ProbeNodeRequest, pb::ProbeNodeResponse> kEchoPayload{307, RpcLane::kBulk};
// Served by every controller. Like kProbePeers, but `reached_addresses` are those that answer kEchoPayload.
inline constexpr RpcMethod<pb::ProbePeersRequest, pb::ProbePeersResponse> kEchoPeers{308};

// Serves kEchoPeers.
Task<Result<pb::ProbePeersResponse>> echo_peers(RpcTransport& transport, pb::ProbePeersRequest request);

// The request exceeds a jumbo frame, so an MTU black hole drops it as it does a root.
Task<bool> does_coordinator_answer_large_request(NodeEnvironment environment);

// Finds gateway threads that answer probes, but whose link drops full-size packets (an MTU black hole). An overloaded
// thread delays a probe as much as an echo, and neither waits for a range or a drive.
class LargePacketMonitor {
 public:
  using TargetSampler = std::function<std::vector<TargetInfo>()>;

  // `on_failure` is called when a peer becomes unresponsive.
  LargePacketMonitor(NodeEnvironment environment, TargetSampler sample_targets, std::function<void()> on_failure)
      : environment_(environment), sample_targets_(std::move(sample_targets)), on_failure_(std::move(on_failure)) {}

  // Checks `address` until a check finds no fault, or until it has not been suspected for a few seconds.
  void suspect_peer(const std::string& address);
  std::vector<std::string> get_unresponsive_addresses() const;

 private:
  struct Peer {
    TimePoint suspicion_time;
    bool is_unresponsive = false;
  };

  Task<> monitor_peer(std::string address);
  Task<bool> answers_only_probes(std::string address);
  // Also returns false for a few seconds after most have not.
  Task<bool> do_most_targets_echo();

  NodeEnvironment environment_;
  TargetSampler sample_targets_;
  std::function<void()> on_failure_;
  std::map<std::string, Peer> peers_;
  TimePoint link_recovery_time_ = TimePoint::min();
  TaskScope scope_;
};

}  // namespace zonestore
