#include "controller/connectivity_check.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include "controller/recovery_problems.h"
#include "protocol/controller_methods.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr Duration kRoundInterval = 250ms;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kStandbyTimeout = 800ms;
constexpr size_t kMaxSuspectCount = 8;
constexpr size_t kMaxNamedNodeCount = 8;
constexpr Duration kStandbyAnswerLifetime = 1500ms;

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

// A target sends no heartbeat while it mounts its drives.
bool should_send_heartbeats(const Member& member) {
  return !member.is_departing && (member.role == pb::NODE_ROLE_GATEWAY || member.report_count > 0);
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

}  // namespace

Task<Result<pb::ProbePeersResponse>> probe_peers(RpcTransport& transport, pb::ProbePeersRequest request) {
  pb::ProbePeersResponse response;
  TaskScope scope;
  for (const std::string& address : request.addresses()) {
    scope.spawn([&, address]() -> Task<> {
      if (co_await call_rpc(transport, address, kProbeNode, {}, kProbeTimeout)) response.add_reached_addresses(address);
    });
  }
  co_await scope.join_tasks();
  co_return response;
}

void ConnectivityCheck::set_controllers(const std::vector<CoordinatorEntry>& entries) {
  standby_addresses_.clear();
  int64_t revision = 0;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.value == state_.environment.transport.get_address()) continue;
    standby_addresses_.push_back(entry.value);
    revision = std::max(revision, entry.revision);
  }
  if (revision > standby_revision_.value_or(revision)) standby_expiry_time_ = state_.uptime + kStandbyAnswerLifetime;
  standby_revision_ = revision;
}

Task<> ConnectivityCheck::check_links() {
  while (true) {
    co_await state_.environment.runtime.sleep_for(kRoundInterval);
    co_await check_suspects(has_standby() ? select_suspects() : std::vector<Member>());
    if (disconnected_ids_.empty()) {
      state_.link_failure_time.reset();
    } else if (!state_.link_failure_time) {
      state_.link_failure_time = state_.uptime;
    }
  }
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
    are_failures_confirmed_ = are_standbys_silent_ = false;
    node_loss_time_.reset();
    co_return;
  }
  RpcTransport& transport = state_.environment.transport;
  pb::ProbePeersRequest request;
  for (const Member& suspect : suspects) request.add_addresses(suspect.address);
  std::set<std::string> standby_reached_addresses;
  bool has_answer = false;
  bool has_silent_standby = false;
  TaskScope scope;
  for (const std::string& address : standby_addresses_) {
    scope.spawn([&, address]() -> Task<> {
      const auto reply = co_await call_rpc(transport, address, kProbePeers, request, kStandbyTimeout);
      has_answer |= reply.has_value();
      has_silent_standby |= !reply && !has_error(reply, ErrorCode::kUnreachable);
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
    const bool loses_heartbeats = should_send_heartbeats(*member) && state_.is_overdue(*member) &&
                                  member->heartbeat_time == suspect.heartbeat_time && !state_.is_congested;
    if (is_reached || !is_running) member->has_failed_call = false;
    member->is_reached_by_standby = is_running && !is_reached;
    if (is_running && (!is_reached || loses_heartbeats)) disconnected_ids_.push_back(suspect.id);
  }
  are_failures_confirmed_ = has_answer && !has_silent_standby && disconnected_ids_.empty();
  are_standbys_silent_ = has_silent_standby && !has_answer;
  const bool misses_required_nodes = misses_all_gateways(state_) || (!has_answer && !can_commit_records(state_));
  if (!has_silent_standby || !misses_required_nodes) {
    node_loss_time_.reset();
  } else if (!node_loss_time_) {
    node_loss_time_ = state_.uptime;
  }
}

bool ConnectivityCheck::is_isolated(bool hears_most_nodes) const {
  return are_standbys_silent_ && (misses_all_gateways(state_) || (!hears_most_nodes && !can_commit_records(state_)));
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
