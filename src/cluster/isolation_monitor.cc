#include "cluster/isolation_monitor.h"

#include <ranges>

#include "base/log.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "cluster/peer_monitor.h"
#include "format/record_limits.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr Duration kDecisionLifetime = 1s;
constexpr size_t kMaxSampleSize = 16;
constexpr Duration kProbeTimeout = 1s;  // Also the minimum interval between rounds.
constexpr Duration kIdleRoundDelay = 1500ms;

}  // namespace

void IsolationMonitor::record_response(const pb::HeartbeatResponse& response) {
  // Each renewal of the term changes the revision. A controller that cannot renew it may be partitioned itself.
  if (std::exchange(coordinator_revision_, response.coordinator_revision()) == response.coordinator_revision()) return;
  decision_expiry_time_ = environment_.runtime.get_time() + kDecisionLifetime + response.interval_extension_ms() * 1ms;
  down_gateway_ids_ = response.down_gateway_ids();
  has_failed_round_ = misses_owners_ = false;
  reached_owner_address_.clear();
  set_isolated(response.is_isolated());
  if (role_ == pb::NODE_ROLE_GATEWAY && scope_.empty()) scope_.spawn(monitor_connectivity());
}

void IsolationMonitor::fill_probe_response(pb::ProbeNodeResponse& response) const {
  response.set_misses_owners(misses_owners_);
  if (environment_.runtime.get_time() < decision_expiry_time_) *response.mutable_down_gateway_ids() = down_gateway_ids_;
}

Task<> IsolationMonitor::monitor_connectivity() {
  Runtime& runtime = environment_.runtime;
  while (true) {
    while (runtime.get_time() < decision_expiry_time_) co_await runtime.sleep_until(decision_expiry_time_);
    if (!is_isolated_ && !has_failed_round_) co_await late_request_.wait_for(runtime, kIdleRoundDelay);
    if (runtime.get_time() < decision_expiry_time_) continue;
    const TimePoint start_time = runtime.get_time();
    const bool is_connected = co_await check_connectivity();
    if (decision_expiry_time_ <= start_time) set_isolated(!is_connected);
    co_await runtime.sleep_until(start_time + kProbeTimeout);
  }
}

Task<bool> IsolationMonitor::check_connectivity() {
  const bool follows_failure = has_failed_round_;
  bool reaches_coordinator = false;
  TaskScope coordinator_check;
  if (follows_failure) {
    coordinator_check.spawn([&]() -> Task<> {
      const auto entry = co_await run_with_timeout(environment_.runtime, kCoordinatorCheckTimeout,
                                                   environment_.coordinator.read_key(kClusterKey));
      reaches_coordinator = entry.has_value();
    });
  }
  const std::vector<TargetInfo> targets = sample_targets();
  const auto [reply_count, is_declared_down, target_address] = co_await probe_targets(targets);
  // A controller on the minority's side declares the majority down, so down domains count unless the rest can write.
  const auto expected_count =
      reply_count < kReplicaCount ? std::ssize(targets) : std::ranges::count_if(targets, &TargetInfo::is_up) - 1;
  has_failed_round_ = is_declared_down || (!targets.empty() && 2 * reply_count <= expected_count);
  const bool is_partitioned =
      !has_failed_round_ && reply_count > 0 && co_await is_partitioned_from_owners(target_address);
  has_failed_round_ |= is_partitioned;
  if (!has_failed_round_) co_return true;
  // One failed round may be due to a pause of this process.
  if (!follows_failure) co_return !is_isolated_;
  if (reply_count == 0 || is_declared_down || is_partitioned) co_return false;
  // With etcd, one failure domain suffices for reads.
  co_await coordinator_check.join_tasks();
  co_return reaches_coordinator;
}

Task<bool> IsolationMonitor::is_partitioned_from_owners(std::string target_address) {
  RpcTransport& transport = environment_.transport;
  // While the same owner answers, a round needs only one more probe.
  if (const std::string address = reached_owner_address_; !address.empty()) {
    if (co_await call_rpc(transport, address, kProbeNode, {}, kProbeTimeout)) co_return false;
  }
  std::map<uint32_t, std::string_view> owners;  // By the distance from this node's id, which spreads the probes.
  for (const auto& [start_key, route] : map_.get_routes()) {
    if (!route.owner_address.empty()) owners.emplace(compute_node_id(route.owner_name) - node_id_, route.owner_address);
  }
  owners.erase(0);
  pb::ProbePeersRequest request;
  for (const auto& [distance, address] : owners | std::views::take(kMaxSampleSize))
    request.add_addresses(std::string(address));
  const pb::ProbePeersResponse direct = (co_await probe_peers(transport, request)).value_or(pb::ProbePeersResponse());
  reached_owner_address_ = direct.reached_addresses().empty() ? "" : direct.reached_addresses(0);
  misses_owners_ = !request.addresses().empty() && reached_owner_address_.empty();
  if (!misses_owners_) co_return false;
  const auto indirect = co_await call_rpc(transport, target_address, kProbePeers, request, kProbeTimeout);
  co_return indirect && !indirect->message.connected_addresses().empty();
}

// A gateway's threads select the same domains. A domain's target changes only after a failed probe, so repeated rounds
// open no further connections.
std::vector<TargetInfo> IsolationMonitor::sample_targets() {
  std::map<std::string_view, std::vector<const TargetInfo*>> domains;
  for (const auto& [target_id, target] : map_.get_targets()) {
    if (!target.is_evacuated && !target.is_declared_lost) domains[target.failure_domain].push_back(&target);
  }
  std::vector<TargetInfo> sample;
  size_t domain_index = node_id_;
  for (auto& [domain, targets] : domains) {
    // Evenly spaced, because adjacent names tend to share a network.
    if ((++domain_index * kMaxSampleSize) % domains.size() >= kMaxSampleSize) continue;
    if (std::ranges::any_of(targets, &TargetInfo::is_up)) std::erase_if(targets, std::not_fn(&TargetInfo::is_up));
    sample.push_back(*targets[(node_id_ + failed_probe_counts_[std::string(domain)]) % targets.size()]);
  }
  return sample;
}

Task<IsolationMonitor::ProbeRound> IsolationMonitor::probe_targets(std::span<const TargetInfo> targets) {
  ProbeRound round;
  TaskScope probes;
  for (const TargetInfo& target : targets) {
    probes.spawn([&]() -> Task<> {
      if (const auto reply = co_await call_rpc(environment_.transport, target.address, kProbeNode, {}, kProbeTimeout)) {
        if (++round.reply_count == 1) round.first_address = target.address;
        round.is_declared_down |= std::ranges::count(reply->message.down_gateway_ids(), node_id_) > 0;
      } else {
        ++failed_probe_counts_[target.failure_domain];
      }
    });
  }
  co_await probes.join_tasks();
  co_return round;
}

void IsolationMonitor::set_isolated(bool is_isolated) {
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  log_warning("{}", is_isolated ? kIsolatedGatewayReason : "the gateway is no longer partitioned");
}

}  // namespace zonestore
