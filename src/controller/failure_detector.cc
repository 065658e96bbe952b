#include "controller/failure_detector.h"

#include "base/log.h"
#include "base/probe.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kDownMemberProbeInterval = 2s;
// Each probe causes a heartbeat. Without a limit, probes would keep an overloaded controller overloaded.
constexpr int64_t kProbesPerTick = 32;
constexpr size_t kMaxSuspectCount = 16;
// Peers need this long to clear their suspicion of a member that was paused or restarted.
constexpr Duration kPeerSuspicionGracePeriod = 600ms;

bool is_voter(const Member& member) {
  return member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_partitioned;
}

}  // namespace

void FailureDetector::record_heartbeat(Member& member, const pb::HeartbeatRequest& request) {
  state_.member_ids[member.address] = member.id;
  if (state_.is_overdue(member)) member.resumption_time = state_.uptime;
  member.heartbeat_time = state_.uptime;
  member.is_departing = request.is_departing();
  if (member.liveness == Liveness::kUnknown) member.liveness = Liveness::kUp;
  const bool may_probe =
      probe_interval_ == kTickInterval || state_.uptime >= member.next_probe_time - kDownMemberProbeInterval;
  if (member.liveness == Liveness::kDown && may_probe) start_probe(member);

  const auto& addresses = request.unresponsive_addresses();
  member.unresponsive_addresses.assign(addresses.begin(), addresses.end());
  for (const std::string& address : addresses) {
    const Member* peer = state_.find_member(address);
    if (peer != nullptr && state_.uptime >= peer->next_probe_time) start_probe(state_.members.at(peer->id));
  }
}

void FailureDetector::check_members(Duration elapsed) {
  isolation_time_ = hears_most_nodes() ? Duration() : isolation_time_ + elapsed;
  suspects_itself_ = isolation_time_ > Duration() && isolation_time_ - elapsed < state_.config.isolation_timeout;
  const int64_t probed_count = std::ranges::count_if(state_.members, [&](const auto& entry) {
    return state_.is_overdue(entry.second) || entry.second.liveness == Liveness::kDown;
  });
  probe_interval_ = kTickInterval * std::max<int64_t>(1, probed_count / kProbesPerTick);
  for (auto& [id, member] : state_.members) {
    if (state_.is_overdue(member) && state_.uptime >= member.next_probe_time) start_probe(member);
    if (suspects_itself_) continue;
    const Duration timeout = member.role == pb::NODE_ROLE_TARGET ? state_.config.target_failure_timeout
                                                                 : state_.config.gateway_failure_timeout;
    if (member.liveness == Liveness::kDown) {
      member.down_duration += elapsed;
    } else if (state_.uptime - member.heartbeat_time.value_or(Duration()) >= timeout) {
      ZS_PROBE("controller.heartbeat_timeout");
      set_liveness(member, Liveness::kDown, "its heartbeats stopped");
    }
  }
  detect_partitioned_members();
}

// Nodes that have been down for long, or that announced their departure, say nothing about this controller's network.
bool FailureDetector::hears_most_nodes() const {
  std::set<uint32_t> expected_nodes;
  std::set<uint32_t> responsive_nodes;
  for (const auto& [id, member] : state_.members) {
    if (member.is_departing || member.down_duration >= state_.config.restart_grace_period) continue;
    expected_nodes.insert(id.node_id);
    if (!state_.is_overdue(member)) responsive_nodes.insert(id.node_id);
  }
  return 2 * responsive_nodes.size() >= expected_nodes.size();
}

// Each gateway process has one vote, and none about its own threads.
void FailureDetector::detect_partitioned_members() {
  std::set<uint32_t> voters;
  std::map<MemberId, std::set<uint32_t>> votes;
  for (const auto& [id, member] : state_.members) {
    if (!is_voter(member)) continue;
    voters.insert(id.node_id);
    for (const std::string& address : member.unresponsive_addresses) {
      const Member* peer = state_.find_member(address);
      if (peer != nullptr && peer->id.node_id != id.node_id) votes[peer->id].insert(id.node_id);
    }
  }
  suspect_addresses_.clear();
  for (auto& [id, member] : state_.members) {
    const std::set<uint32_t>* accusers = find_value(votes, id);
    if (accusers == nullptr || member.liveness != Liveness::kUp) {
      member.is_partitioned = false;
      continue;
    }
    if (state_.is_overdue(member)) continue;  // The failure timeout decides.
    if (!member.is_partitioned && state_.uptime - member.resumption_time < kPeerSuspicionGracePeriod) continue;
    if (suspect_addresses_.size() < kMaxSuspectCount) suspect_addresses_.push_back(member.address);
    const size_t vote_count = std::ranges::count_if(*accusers, [&](uint32_t node) { return voters.contains(node); });
    const bool is_partitioned = 2 * vote_count > voters.size() - voters.count(id.node_id);
    if (is_partitioned && !member.is_partitioned) {
      ZS_PROBE("controller.member_partitioned");
      log_warning("address={} is unreachable from gateway_count={}", member.address, vote_count);
      voters.erase(id.node_id);  // Of two gateways that accuse each other, one remains.
    }
    member.is_partitioned = is_partitioned;
  }
}

void FailureDetector::start_probe(Member& member) {
  if (std::exchange(member.is_probing, true)) return;
  member.next_probe_time =
      state_.uptime + probe_interval_ + (member.liveness == Liveness::kDown ? kDownMemberProbeInterval : Duration());
  scope_.spawn(probe_member(member.id, member.boot_id, member.address));
}

Task<> FailureDetector::probe_member(MemberId id, uint64_t boot_id, std::string address) {
  RpcTransport& transport = state_.environment.transport;
  pb::ProbeNodeRequest request;
  request.set_controller_address(transport.get_address());
  request.set_term(state_.term);
  auto reply = co_await call_rpc(transport, address, kProbeNode, request, kProbeTimeout);
  // If the process has exited, a second connection is refused.
  if (has_error(reply, ErrorCode::kConnectionLost)) {
    reply = co_await call_rpc(transport, address, kProbeNode, request, kProbeTimeout);
  }
  Member* member = find_value(state_.members, id);
  if (member == nullptr || member->boot_id != boot_id) co_return;
  member->is_probing = false;
  if (has_error(reply, ErrorCode::kUnreachable) && !suspects_itself_) {
    ZS_PROBE("controller.connection_refused");
    set_liveness(*member, Liveness::kDown, reply.error().message);
  } else if (reply && reply->message.boot_id() != boot_id) {
    set_liveness(*member, Liveness::kDown, "another process has its address");
  } else if (reply && !state_.is_overdue(*member)) {
    set_liveness(*member, Liveness::kUp, "it sends heartbeats and answers probes");
  }
}

void FailureDetector::set_liveness(Member& member, Liveness liveness, std::string_view reason) {
  if (std::exchange(member.liveness, liveness) == liveness) return;
  member.down_duration = {};
  if (liveness == Liveness::kUp) member.next_probe_time = state_.uptime;
  log_info("node={} thread_index={} is {}: {}", state_.nodes.at(member.id.node_id).record.name(),
           member.id.thread_index, liveness == Liveness::kUp ? "up" : "down", reason);
  state_.assignment_needed.notify_all();
}

}  // namespace zonestore
