#include "cluster/readiness.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "cluster/node_id.h"
#include "format/record_limits.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr Duration kDecisionLifetime = 1s;
constexpr Duration kIdleDelay = 1500ms;
constexpr Duration kCheckInterval = 500ms;  // Every second check starts probes.
constexpr Duration kResultPollInterval = 100ms;
constexpr int kRequiredCheckCount = 3;
constexpr size_t kMaxSampleSize = 8;
constexpr size_t kTargetsPerDomain = 2;

struct DomainSample {
  std::vector<std::string> addresses;
  bool is_up = false;
};

// The threads of a gateway select the same targets each time, so repeated checks open no further connections.
std::vector<DomainSample> sample_domains(const ClusterMap& map, uint32_t node_id) {
  std::map<std::string_view, std::vector<const TargetInfo*>> domains;
  for (const auto& [target_id, target] : map.get_targets()) {
    if (!target.is_evacuated && !target.is_declared_lost) domains[target.failure_domain].push_back(&target);
  }
  std::vector<DomainSample> samples;
  size_t domain_index = node_id;
  for (auto& [domain, targets] : domains) {
    // Evenly spaced, because adjacent names tend to share a network.
    if ((++domain_index * kMaxSampleSize) % domains.size() >= kMaxSampleSize) continue;
    DomainSample& sample = samples.emplace_back();
    sample.is_up = std::ranges::any_of(targets, &TargetInfo::is_up);
    if (sample.is_up) std::erase_if(targets, std::not_fn(&TargetInfo::is_up));
    for (size_t index = 0; index < std::min(kTargetsPerDomain, targets.size()); ++index)
      sample.addresses.push_back(targets[(node_id + index) % targets.size()]->address);
  }
  return samples;
}

}  // namespace

void Readiness::record_response(const pb::HeartbeatResponse& response) {
  // Each renewal of the term changes the revision. A controller that cannot renew it may be partitioned itself.
  if (std::exchange(coordinator_revision_, response.coordinator_revision()) == response.coordinator_revision()) return;
  decision_expiry_time_ = environment_.runtime.get_time() + kDecisionLifetime + response.interval_extension_ms() * 1ms;
  down_gateway_ids_ = response.down_gateway_ids();
  misses_owners_ = false;
  down_expiry_time_ = {};
  set_isolated(response.is_isolated());
  if (role_ == pb::NODE_ROLE_GATEWAY && scope_.empty()) scope_.spawn(monitor_links());
}

void Readiness::fill_probe_response(pb::ProbeNodeResponse& response) const {
  response.set_misses_owners(misses_owners_);
  if (environment_.runtime.get_time() < decision_expiry_time_) *response.mutable_down_gateway_ids() = down_gateway_ids_;
}

void Readiness::record_probe_response(const pb::ProbeNodeResponse& response) {
  if (std::ranges::count(response.down_gateway_ids(), node_id_) > 0)
    down_expiry_time_ = environment_.runtime.get_time() + 3 * kCheckInterval;
}

Task<> Readiness::monitor_links() {
  Runtime& runtime = environment_.runtime;
  while (true) {
    while (runtime.get_time() < decision_expiry_time_) co_await runtime.sleep_until(decision_expiry_time_);
    co_await late_request_.wait_for(runtime, kIdleDelay);
    // The first checks have no evidence yet, so they cannot end an isolation that the controller has decided.
    for (int check_count = 0; runtime.get_time() >= decision_expiry_time_; ++check_count) {
      if (!share_result()) {
        check_count = -1;
        co_await runtime.sleep_for(kResultPollInterval);
        continue;
      }
      const bool is_connected = co_await check_links(/*starts_probes=*/check_count % 2 == 0);
      if (runtime.get_time() >= decision_expiry_time_ && check_count > (is_connected ? kRequiredCheckCount : 0))
        set_isolated(!is_connected);
      share_result();
      co_await runtime.sleep_for(kCheckInterval);
    }
  }
}

bool Readiness::share_result() {
  if (group_ == nullptr) return true;
  const TimePoint now = environment_.runtime.get_time();
  const ThreadGroup::LinkCheck check =
      group_->share_link_check({thread_index_, now + 2 * kCheckInterval, is_isolated_, misses_owners_}, now);
  misses_owners_ = check.misses_owners;
  set_isolated(check.is_isolated);
  return check.thread_index == thread_index_;
}

Task<bool> Readiness::check_links(bool starts_probes) {
  const std::vector<DomainSample> domains = sample_domains(map_, node_id_);
  std::vector<std::string> reached_addresses;
  bool is_any_in_doubt = false;
  for (const DomainSample& domain : domains) {
    is_any_in_doubt |= links_.get_report(domain.addresses.front()).failure_count() > 0;
    std::string address = find_working_address(domain.addresses, starts_probes);
    if (!address.empty()) reached_addresses.push_back(std::move(address));
  }
  if (is_any_in_doubt) links_.test_link(kCoordinatorAddress);
  if (environment_.runtime.get_time() < down_expiry_time_) co_return false;
  if (reached_addresses.empty()) co_return domains.empty();
  // A controller on the minority's side declares the majority down, so down domains count unless the rest can write.
  const auto expected_count = reached_addresses.size() < kReplicaCount
                                  ? std::ssize(domains)
                                  : std::ranges::count_if(domains, &DomainSample::is_up) - 1;
  // With etcd, one failure domain suffices for reads.
  if (2 * std::ssize(reached_addresses) <= expected_count)
    co_return !links_.get_report(kCoordinatorAddress).is_failed();
  // When an owner returns, the target may reach it before this thread does.
  const bool is_partitioned = co_await is_partitioned_from_owners(reached_addresses.front(), starts_probes);
  partitioned_check_count_ = is_partitioned ? partitioned_check_count_ + 1 : 0;
  co_return partitioned_check_count_ < (is_isolated_ ? 1 : kRequiredCheckCount);
}

Task<bool> Readiness::is_partitioned_from_owners(std::string target_address, bool starts_probes) {
  std::map<uint32_t, std::string_view> owners;  // By the distance from this node's id, which spreads the probes.
  for (const auto& [start_key, route] : map_.get_routes()) {
    if (!route->owner_address.empty())
      owners.emplace(compute_node_id(route->owner_name) - node_id_, route->owner_address);
  }
  owners.erase(0);
  std::vector<std::string> addresses;
  for (const auto& [distance, address] : owners | std::views::take(kMaxSampleSize)) addresses.emplace_back(address);
  misses_owners_ = !addresses.empty() && find_working_address(addresses, starts_probes).empty();
  if (!misses_owners_) co_return false;
  // A lossy link keeps the present state.
  const auto has_answered = [&](const std::string& address) { return links_.get_report(address).has_answered(); };
  if (!is_isolated_ && std::ranges::any_of(addresses, has_answered)) co_return false;
  pb::TestLinksRequest request;
  request.mutable_addresses()->Add(addresses.begin(), addresses.end());
  const auto reply = co_await call_rpc(environment_.transport, target_address, kTestLinks, request, kCheckInterval);
  co_return reply&& std::ranges::any_of(reply->message.links(), [](const pb::LinkReport& link) {
    return link.has_answered() && !link.peer_misses_owners();
  });
}

// The other addresses are probed only while the first has a recent failure.
std::string Readiness::find_working_address(const std::vector<std::string>& addresses, bool starts_probes) {
  const bool is_first_in_doubt = links_.get_report(addresses.front()).failure_count() > 0;
  for (const std::string& address : addresses) {
    if (is_first_in_doubt || (starts_probes && address == addresses.front())) links_.test_link(address);
  }
  const auto working =
      std::ranges::find_if(addresses, [&](const auto& address) { return !links_.get_report(address).is_failed(); });
  return working == addresses.end() ? "" : *working;
}

void Readiness::set_isolated(bool is_isolated) {
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  log_warning("{}", is_isolated ? kIsolatedGatewayReason : "the gateway is no longer partitioned");
}

}  // namespace zonestore
