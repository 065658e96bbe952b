#include "cluster/peer_monitor.h"

#include "base/probe.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr size_t kMaxPeerCount = 32;
constexpr Duration kProbeTimeout = 600ms;
constexpr Duration kIndirectProbeTimeout = 500ms;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kSuspicionLifetime = 5s;

}  // namespace

Task<Result<pb::ProbePeersResponse>> probe_peers(RpcTransport& transport, pb::ProbePeersRequest request) {
  pb::ProbePeersResponse response;
  TaskScope scope;
  for (const std::string& address : request.addresses()) {
    scope.spawn([&, address]() -> Task<> {
      const auto reply = co_await call_rpc(transport, address, kProbeNode, {}, kIndirectProbeTimeout);
      if (reply) response.add_reached_addresses(address);
      if (reply && reply->message.calls_controller()) response.add_calling_addresses(address);
      if (reply && !reply->message.misses_owners()) response.add_connected_addresses(address);
    });
  }
  co_await scope.join_tasks();
  co_return response;
}

void PeerMonitor::suspect_peer(const std::string& address) {
  if (address.empty() || (peers_.size() >= kMaxPeerCount && !peers_.contains(address))) return;
  const auto [peer, is_new] = peers_.try_emplace(address);
  peer->second.suspicion_time = environment_.runtime.get_time();
  if (is_new) scope_.spawn(probe_peer(address));
}

std::vector<std::string> PeerMonitor::get_unresponsive_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, peer] : peers_) {
    if (peer.is_unresponsive) addresses.push_back(address);
  }
  return addresses;
}

Task<> PeerMonitor::probe_peer(std::string address) {
  Peer& peer = peers_.at(address);
  while (environment_.runtime.get_time() < peer.suspicion_time + kSuspicionLifetime) {
    if (co_await call_rpc(environment_.transport, address, kProbeNode, {}, kProbeTimeout)) break;
    if (!std::exchange(peer.is_unresponsive, true)) {
      ZS_PROBE("membership.peer_unresponsive");
      on_failure_();
    }
    co_await environment_.runtime.sleep_for(kProbeInterval);
  }
  peers_.erase(address);
}

}  // namespace zonestore
