#include "cluster/large_packet_monitor.h"

#include "base/log.h"
#include "cluster/coordinator_keys.h"
#include "cluster/isolation_monitor.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr size_t kEchoPayloadBytes = 10'000;  // Exceeds a jumbo frame, and fits in TCP's initial window.
constexpr size_t kKeyPaddingBytes = kEchoPayloadBytes / 4 * 3;  // Keys are sent in base64.
constexpr int kRequiredEchoFailureCount = 4;
constexpr size_t kMaxMonitoredPeerCount = 32;
constexpr Duration kCallTimeout = 600ms;
constexpr Duration kMinCheckInterval = 1s;
constexpr Duration kMonitoringDuration = 5s;

// Version 0.2.0 answers with kNotImplemented, after it has received the payload.
Task<bool> answers_echo(RpcTransport& transport, std::string address) {
  const auto reply = co_await call_rpc(transport, std::move(address), kEchoPayload, {}, kCallTimeout,
                                       Buffer::copy_from(std::string(kEchoPayloadBytes, '\0')));
  co_return reply || has_error(reply, ErrorCode::kNotImplemented);
}

}  // namespace

Task<bool> does_coordinator_answer_large_request(NodeEnvironment environment) {
  const std::string absent_key = kClusterKey + std::string(kKeyPaddingBytes, '-');
  const auto entry = co_await run_with_timeout(environment.runtime, kCoordinatorCheckTimeout,
                                               environment.coordinator.poll_key(absent_key));
  co_return entry.has_value();
}

Task<Result<pb::ProbePeersResponse>> echo_peers(RpcTransport& transport, pb::ProbePeersRequest request) {
  pb::ProbePeersResponse response;
  TaskScope calls;
  for (const std::string& address : request.addresses()) {
    calls.spawn([&]() -> Task<> {
      if (co_await answers_echo(transport, address)) response.add_reached_addresses(address);
    });
  }
  co_await calls.join_tasks();
  co_return response;
}

void LargePacketMonitor::suspect_peer(const std::string& address) {
  if (!peers_.contains(address)) {
    if (peers_.size() >= kMaxMonitoredPeerCount || address == environment_.transport.get_address()) return;
    scope_.spawn(monitor_peer(address));
  }
  peers_[address].suspicion_time = environment_.runtime.get_time();
}

std::vector<std::string> LargePacketMonitor::get_unresponsive_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, peer] : peers_) {
    if (peer.is_unresponsive) addresses.push_back(address);
  }
  return addresses;
}

Task<> LargePacketMonitor::monitor_peer(std::string address) {
  Peer& peer = peers_[address];
  while (co_await answers_only_probes(address)) {
    // Otherwise this gateway's link may be the faulty one, and its vote could move the ranges to it.
    if (!co_await do_most_targets_echo()) break;
    if (!std::exchange(peer.is_unresponsive, true)) {
      log_warning("address={} answers probes, but no message of size={} bytes: check the MTU and loss rate of its link",
                  address, kEchoPayloadBytes);
      on_failure_();
    }
    if (environment_.runtime.get_time() >= peer.suspicion_time + kMonitoringDuration) break;
  }
  peer.is_unresponsive = false;
  co_await environment_.runtime.sleep_for(kMinCheckInterval);
  peers_.erase(address);
}

// PeerMonitor reports a peer that answers no probe.
Task<bool> LargePacketMonitor::answers_only_probes(std::string address) {
  for (int failure_count = 0;; ++failure_count) {
    if (!co_await call_rpc(environment_.transport, address, kProbeNode, {}, kCallTimeout)) co_return false;
    if (failure_count == kRequiredEchoFailureCount) co_return true;
    // A check only after the last echo would miss a fault of this gateway's link that has just ended.
    if (failure_count == 1 && !co_await do_most_targets_echo()) co_return false;
    const TimePoint deadline = environment_.runtime.get_time() + kCallTimeout;
    if (co_await answers_echo(environment_.transport, address)) co_return false;
    co_await environment_.runtime.sleep_until(deadline);
  }
}

Task<bool> LargePacketMonitor::do_most_targets_echo() {
  pb::ProbePeersRequest request;
  for (const TargetInfo& target : sample_targets_()) {
    if (target.is_up) request.add_addresses(target.address);
  }
  const auto echoes = co_await echo_peers(environment_.transport, request);
  const TimePoint now = environment_.runtime.get_time();
  // After a repair of the link, TCP's backoff stalls the connection to the peer for up to 2 s more.
  if (!echoes || 2 * echoes->reached_addresses_size() <= request.addresses_size())
    link_recovery_time_ = now + kMonitoringDuration;
  co_return now >= link_recovery_time_;
}

}  // namespace zonestore
