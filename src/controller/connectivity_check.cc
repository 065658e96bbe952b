#include "controller/connectivity_check.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include "cluster/coordinator_keys.h"
#include "cluster/large_packet_monitor.h"
#include "controller/recovery_problems.h"
#include "protocol/controller_methods.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr Duration kRoundInterval = 250ms;
constexpr Duration kStandbyTimeout = 800ms;
constexpr size_t kMaxSuspectCount = 8;
constexpr size_t kMaxNamedNodeCount = 8;
constexpr Duration kStandbyAnswerLifetime = 1500ms;
constexpr Duration kEchoInterval = 1s;
constexpr size_t kEchoTargetCount = 3;  // Of different failure domains, so at most one shares this controller's host.

void add_problem(pb::ClusterStatus& status, const char* code, std::string_view description,
                 const std::set<std::string>& node_names) {
  if (node_names.empty()) return;
  const auto end = std::next(node_names.begin(), static_cast<int>(std::min(node_names.size(), kMaxNamedNodeCount)));
  pb::ClusterStatus::Problem& problem = *status.add_problems();
  problem.set_code(code);
  problem.set_description(fmt::format("{}: {}", description, fmt::join(node_names.begin(), end, ", ")));
  problem.set_remedy("Repair the network between them, in both directions, and compare their configurations.");
  if (status.health() == "ok") status.set_health("degraded");
}

// A target sends no heartbeat while it mounts its drives, and one of version 0.2.0 does not say whether it does.
bool should_send_heartbeats(const Member& member, const pb::ProbePeersResponse& probes) {
  return !member.is_departing && (member.role == pb::NODE_ROLE_GATEWAY || member.report_count > 0 ||
                                  absl::c_linear_search(probes.calling_addresses(), member.address));
}

bool misses_all_gateways(const ClusterState& state) {
  bool has_gateway = false;
  for (const auto& [id, member] : state.members) {
    if (member.role != pb::NODE_ROLE_GATEWAY) continue;
    if (!state.is_overdue(member)) return false;
    has_gateway = true;
  }
  return has_gateway;
}

bool misses_required_target(const ClusterState& state) {
  return !can_commit_records(state) && absl::c_any_of(state.members, [&](const auto& entry) {
    return entry.second.role == pb::NODE_ROLE_TARGET && state.is_overdue(entry.second);
  });
}

}  // namespace

void ConnectivityCheck::set_controllers(const std::vector<CoordinatorEntry>& entries) {
  auto previous = std::exchange(standbys_, {});
  int64_t revision = 0;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.value == state_.environment.transport.get_address()) continue;
    Standby& standby = standbys_.try_emplace(entry.value, previous[entry.value]).first->second;
    if (entry.revision > standby_revision_.value_or(entry.revision))
      standby.expiry_time = state_.uptime + kStandbyAnswerLifetime;
    revision = std::max(revision, entry.revision);
  }
  standby_revision_ = revision;
}

bool ConnectivityCheck::has_running_standby() const {
  return absl::c_any_of(standbys_, [&](const auto& entry) { return state_.uptime < entry.second.expiry_time; });
}

bool ConnectivityCheck::has_silent_standby() const {
  return absl::c_any_of(standbys_, [](const auto& entry) { return entry.second.is_silent; });
}

bool ConnectivityCheck::has_silent_running_standby() const {
  return absl::c_any_of(
      standbys_, [&](const auto& entry) { return entry.second.is_silent && state_.uptime < entry.second.expiry_time; });
}

bool ConnectivityCheck::are_failures_confirmed() const {
  return has_answer_ && !has_silent_running_standby() && disconnected_ids_.empty();
}

Duration ConnectivityCheck::get_node_loss_duration() const {
  return node_loss_time_ && has_silent_running_standby() ? state_.uptime - *node_loss_time_ : Duration();
}

Task<> ConnectivityCheck::check_links() {
  while (true) {
    co_await state_.environment.runtime.sleep_for(kRoundInterval);
    co_await check_suspects(standbys_.empty() ? std::vector<Member>() : select_suspects());
    if (disconnected_ids_.empty()) {
      state_.link_failure_time.reset();
    } else if (!state_.link_failure_time) {
      state_.link_failure_time = state_.uptime;
    }
  }
}

Task<> ConnectivityCheck::check_large_packets() {
  while (true) {
    co_await state_.environment.runtime.sleep_for(echo_failure_time_ ? kRoundInterval : kEchoInterval);
    // A congested controller loses echoes, and so would the next one.
    if (standbys_.empty() || state_.is_congested || !co_await are_large_packets_lost()) {
      echo_failure_time_.reset();
    } else if (!echo_failure_time_) {
      echo_failure_time_ = state_.uptime;
    }
  }
}

Duration ConnectivityCheck::get_echo_failure_duration() const {
  return state_.uptime - echo_failure_time_.value_or(state_.uptime);
}

Task<bool> ConnectivityCheck::are_large_packets_lost() {
  if (co_await do_targets_echo_only_to_standby()) co_return true;
  if (co_await does_coordinator_answer_large_request(state_.environment)) co_return false;
  // Otherwise etcd is unavailable, which the election handles.
  const auto entry = co_await run_with_timeout(state_.environment.runtime, kRoundInterval,
                                               state_.environment.coordinator.poll_key(kClusterKey));
  co_return entry.has_value();
}

Task<bool> ConnectivityCheck::do_targets_echo_only_to_standby() {
  pb::ProbePeersRequest request;
  std::set<std::string> domains;
  for (const auto& [id, member] : state_.members) {
    if (member.role == pb::NODE_ROLE_TARGET && member.liveness == Liveness::kUp && domains.size() < kEchoTargetCount &&
        domains.insert(state_.nodes.at(id.node_id).failure_domain).second)
      request.add_addresses(member.address);
  }
  RpcTransport& transport = state_.environment.transport;
  const int own_count =
      (co_await echo_peers(transport, request)).value_or(pb::ProbePeersResponse()).reached_addresses_size();
  if (2 * own_count >= request.addresses_size()) co_return false;
  int standby_count = 0;
  TaskScope scope;
  for (const auto& [address, standby] : standbys_) {
    scope.spawn([&, address]() -> Task<> {
      if (const auto reply = co_await call_rpc(transport, address, kEchoPeers, request, kStandbyTimeout))
        standby_count = std::max(standby_count, reply->message.reached_addresses_size());
    });
  }
  co_await scope.join_tasks();
  co_return 2 * standby_count > request.addresses_size();
}

// Selects one member of a node at most. Half of the capacity rotates, however many links have failed.
std::vector<Member> ConnectivityCheck::select_suspects() {
  // A replaced node's successor answers the probes of its address.
  std::set<std::string_view> heard_addresses;
  for (const auto& [id, member] : state_.members) {
    if (!state_.is_overdue(member)) heard_addresses.insert(member.address);
  }
  std::map<uint32_t, const Member*> candidates;
  for (auto& [id, member] : state_.members) {
    if (state_.is_overdue(member) ? !heard_addresses.contains(member.address) : member.has_failed_call) {
      candidates.try_emplace(id.node_id, &member);
    } else {
      member.is_reached_by_standby = false;
    }
  }
  std::vector<Member> suspects;
  for (const MemberId id : disconnected_ids_) {
    if (suspects.size() == kMaxSuspectCount / 2) break;
    if (const auto candidate = candidates.extract(id.node_id)) suspects.push_back(*candidate.mapped());
  }
  while (!candidates.empty() && suspects.size() < kMaxSuspectCount) {
    auto candidate = candidates.upper_bound(last_suspect_node_id_);
    if (candidate == candidates.end()) candidate = candidates.begin();
    last_suspect_node_id_ = candidate->first;
    suspects.push_back(*candidate->second);
    candidates.erase(candidate);
  }
  return suspects;
}

Task<> ConnectivityCheck::check_suspects(std::vector<Member> suspects) {
  if (suspects.empty()) {
    disconnected_ids_.clear();
    has_answer_ = false;
    for (auto& [address, standby] : standbys_) standby.is_silent = false;
    node_loss_time_.reset();
    co_return;
  }
  RpcTransport& transport = state_.environment.transport;
  pb::ProbePeersRequest request;
  for (const Member& suspect : suspects) request.add_addresses(suspect.address);
  std::set<std::string> standby_reached_addresses;
  bool has_answer = false;
  std::set<std::string> silent_addresses;
  TaskScope scope;
  for (const auto& [address, standby] : standbys_) {
    scope.spawn([&, address]() -> Task<> {
      const auto reply = co_await call_rpc(transport, address, kProbePeers, request, kStandbyTimeout);
      has_answer |= reply.has_value();
      if (!reply && !has_error(reply, ErrorCode::kUnreachable)) silent_addresses.insert(address);
      if (!reply) co_return;
      for (const std::string& reached : reply->message.reached_addresses()) standby_reached_addresses.insert(reached);
    });
  }
  const pb::ProbePeersResponse own = (co_await probe_peers(transport, request)).value_or(pb::ProbePeersResponse());
  co_await scope.join_tasks();

  disconnected_ids_.clear();
  for (const Member& suspect : suspects) {
    Member* member = find_value(state_.members, suspect.id);
    if (member == nullptr || member->boot_id != suspect.boot_id) continue;
    const bool is_reached = absl::c_linear_search(own.reached_addresses(), suspect.address);
    const bool is_running = standby_reached_addresses.contains(suspect.address);
    // A congested controller loses heartbeats, and so would the next one.
    const bool loses_heartbeats = should_send_heartbeats(*member, own) && state_.is_overdue(*member) &&
                                  member->heartbeat_time == suspect.heartbeat_time && !state_.is_congested;
    if (is_reached || !is_running) member->has_failed_call = false;
    member->is_reached_by_standby = is_running && !is_reached;
    if (is_running && (!is_reached || loses_heartbeats)) disconnected_ids_.push_back(suspect.id);
  }
  has_answer_ = has_answer;
  for (auto& [address, standby] : standbys_) standby.is_silent = silent_addresses.contains(address);
  if (!misses_all_gateways(state_) && !misses_required_target(state_)) {
    node_loss_time_.reset();
  } else if (!node_loss_time_) {
    node_loss_time_ = state_.uptime;
  }
}

void ConnectivityCheck::add_problems(pb::ClusterStatus& status) const {
  std::set<std::string> disconnected_names;
  const bool has_lasting_failure = state_.link_failure_time && state_.uptime > *state_.link_failure_time;
  std::set<std::string> gateway_names;
  for (const auto& [id, member] : state_.members) {
    const std::string& name = state_.nodes.at(id.node_id).record.name();
    if (has_lasting_failure && absl::c_linear_search(disconnected_ids_, id)) disconnected_names.insert(name);
    if (member.lacks_coordinator && member.liveness == Liveness::kUp) gateway_names.insert(name);
  }
  add_problem(status, "controller_unreachable",
              fmt::format("controller {} is not connected to nodes that another one reaches", state_.config.name),
              disconnected_names);
  add_problem(status, "etcd_unreachable", "gateways cannot reach etcd, and get no ranges", gateway_names);
}

}  // namespace zonestore
