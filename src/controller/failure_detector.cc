#include "controller/failure_detector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/probe.h"
#include "controller/cluster_summary.h"
#include "controller/status_problem.h"
#include "controller/target_map.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr Duration kProbeTimeout = 400ms;
constexpr Duration kDownMemberProbeInterval = 2s;
constexpr Duration kProbeTokenInterval = 20ms;
constexpr int kMaxProbeTokenCount = 96;
constexpr int kReportedGatewayTokenCount = 32;  // Only a gateway that a peer misses may use the last tokens.
constexpr size_t kRequiredReporterCount = 2;
// A lossy link works at times. The hold is 0 for a node's first exclusion, and doubles when the exclusion repeats.
constexpr Duration kMinHoldDuration = 4s;
constexpr Duration kMaxHoldDuration = 32s;
constexpr Duration kExclusionMemory = 5min;
constexpr size_t kMaxNamedCount = 20;
constexpr Duration kCongestionDuration = 10s;
// Gateways may use this share of max_heartbeat_rate however many targets there are. Requests wait for the detection of
// a gateway's failure, and not for that of a target's.
constexpr double kGatewayRateShare = 0.4;

// The targets of the most affected failure domain do not count, because its loss says nothing about this controller.
size_t count_unexplained_overdue_nodes(const ClusterState& state) {
  std::map<std::string_view, size_t> domain_counts;
  size_t max_domain_count = 0;
  for (const auto& [id, member] : state.members) {
    if (member.role == pb::NODE_ROLE_TARGET && member.liveness != Liveness::kDown && state.is_overdue(member))
      max_domain_count = std::max(max_domain_count, ++domain_counts[state.nodes.at(id.node_id).failure_domain]);
  }
  return state.count_overdue_nodes() - max_domain_count;
}

void add_link_problem(pb::ClusterStatus& status, const char* code, std::string_view description,
                      const std::set<std::string>& names) {
  if (names.empty()) return;
  const auto end = std::next(names.begin(), static_cast<int>(std::min(names.size(), kMaxNamedCount)));
  add_degrading_problem(
      status,
      make_problem(code,
                   fmt::format("{}: {}{}", description, fmt::join(names.begin(), end, ", "),
                               end == names.end() ? "" : fmt::format(" ({} in all)", names.size())),
                   "Repair the network between them, in both directions. Check its MTU and its packet loss too."));
}

}  // namespace

void FailureDetector::record_heartbeat(Member& member, const pb::HeartbeatRequest& request) {
  state_.member_ids[member.address] = member.id;
  member.heartbeat_time = state_.uptime;
  // A pause of a suspect must be noticed at once, or it would look like a failure of its links.
  const bool is_suspect = member.is_excluded || std::exchange(member.is_reported, false);
  member.interval_extension = is_suspect ? Duration() : state_.get_interval_extension(member.role);
  member.reporter_count = 0;
  member.is_mounting = false;
  member.incarnation = request.incarnation();
  member.is_departing = request.is_departing();
  if (member.liveness == Liveness::kUnknown) member.liveness = Liveness::kUp;
  if (member.liveness == Liveness::kDown) start_probe(member, /*requests_heartbeat=*/false);

  const auto& addresses = request.unresponsive_addresses();
  member.unresponsive_addresses.assign(addresses.begin(), addresses.end());
  for (const std::string& address : addresses) {
    const Member* found = state_.find_member(address);
    if (found == nullptr || found->liveness == Liveness::kDown) continue;
    // A failed link between targets must not use up the probes that find failed members.
    if (member.role == pb::NODE_ROLE_TARGET && !state_.is_overdue(*found)) continue;
    Member& peer = state_.members.at(found->id);
    peer.is_reported = true;
    peer.interval_extension = {};
    start_limited_probe(peer, peer.role == pb::NODE_ROLE_GATEWAY ? 0 : kReportedGatewayTokenCount);
  }
}

void FailureDetector::check_members(Duration elapsed) {
  hears_most_nodes_ = hears_most_nodes();
  update_heartbeat_intervals();
  reported_links_.collect_reports(state_);
  cross_check_.check_suspects();
  probe_overdue_members();
  for (auto& [id, member] : state_.members) {
    if (member.liveness != Liveness::kDown && has_timed_out(member)) {
      ZS_PROBE("controller.heartbeat_timeout");
      set_liveness(member, Liveness::kDown, "its heartbeats stopped");
      // The other threads are overdue unless they were heard recently.
      for (Member* thread : state_.list_members(id.node_id)) thread->interval_extension = {};
    }
  }
  update_exclusions();
  unheard_targets_.update_members(/*may_be_own_fault=*/!hears_most_nodes_ || state_.is_congested);
  update_down_durations(elapsed);
  update_gateway_lists();
}

void FailureDetector::update_down_durations(Duration elapsed) {
  if (std::ranges::all_of(state_.members, [&](const auto& entry) { return state_.is_overdue(entry.second); })) return;
  for (auto& [id, member] : state_.members) {
    if (member.is_out_of_service()) {
      member.down_duration = std::min(member.down_duration + elapsed, get_restart_grace_period(state_, id.node_id));
    } else if (member.liveness == Liveness::kUp) {
      member.down_duration = std::max(member.down_duration - elapsed, Duration());
    }
  }
}

// Keeps the heartbeats below max_heartbeat_rate, and below half of that during congestion.
void FailureDetector::update_heartbeat_intervals() {
  const size_t overdue_count = count_unexplained_overdue_nodes(state_);
  // Every term starts with overdue nodes. That congestion ends with their first heartbeats.
  const size_t unheard_count =
      state_.count_nodes([](const Member& member) { return member.liveness == Liveness::kUnknown; });
  if (overdue_count > kMaxOverdueNodeCount + unheard_count) {
    if (!state_.is_congested) log_warning("node_count={} are overdue; peers must confirm each failure", overdue_count);
    state_.congestion_end_time = state_.uptime + kCongestionDuration;
  }
  state_.is_congested = overdue_count > kMaxOverdueNodeCount || state_.uptime < state_.congestion_end_time;
  const bool has_process_members = is_feature_enabled(state_.cluster_version, Feature::kProcessMembers);
  double gateway_rate = 0;
  double target_rate = 0;
  for (const auto& [node_id, node] : state_.nodes) {
    (node.is_target() ? target_rate : gateway_rate) += (has_process_members ? 1 : node.record.addresses_size()) /
                                                       to_seconds(state_.get_base_interval(node.record.role()));
  }
  const double max_rate = state_.config.max_heartbeat_rate / (state_.is_congested ? 2 : 1);
  const double common_factor = (gateway_rate + target_rate) / max_rate;
  state_.gateway_interval_factor = std::max(1.0, std::min(common_factor, gateway_rate / kGatewayRateShare / max_rate));
  state_.target_interval_factor =
      std::max(1.0, target_rate / std::max(1.0, max_rate - (gateway_rate / state_.gateway_interval_factor)));
}

// Nodes that have been down for long, or that announced their departure, say nothing about this controller's network.
bool FailureDetector::hears_most_nodes() const {
  const auto is_expected = [&](const Member& member) {
    return !member.is_departing && !has_exceeded_grace_period(state_, member);
  };
  const auto is_heard = [&](const Member& member) { return is_expected(member) && !state_.is_overdue(member); };
  return 2 * state_.count_nodes(is_heard) >= state_.count_nodes(is_expected);
}

bool FailureDetector::is_running_unheard(const Member& member) const {
  return member.liveness != Liveness::kDown && !member.is_mounting &&
         cross_check_.get_verdict(member.id.node_id) == CrossCheck::Verdict::kReached;
}

bool FailureDetector::has_timed_out(const Member& member) const {
  const Duration silence = state_.uptime - member.heartbeat_time.value_or(Duration());
  const bool is_target = member.role == pb::NODE_ROLE_TARGET;
  Duration timeout = is_target ? state_.config.target_failure_timeout : state_.config.gateway_failure_timeout;
  if (silence < timeout) return false;
  const bool is_missed_by_witness = cross_check_.get_verdict(member.id.node_id) == CrossCheck::Verdict::kFailed;
  if (state_.is_congested && !is_missed_by_witness && member.reporter_count < kRequiredReporterCount) return false;
  // A target still serves its replicas, whereas the ranges of a gateway need the controller. See also is_unheard.
  if (is_target && is_running_unheard(member)) return false;
  const bool has_failed_probes =
      (is_missed_by_witness || member.reporter_count > 0) && member.failed_probe_time > member.heartbeat_time;
  if (!has_failed_probes)
    timeout += 2 * std::max(member.interval_extension, state_.get_interval_extension(member.role));
  const bool may_be_own_fault = !hears_most_nodes_ || (is_running_unheard(member) && member.reporter_count == 0);
  return silence >= std::max(timeout, may_be_own_fault ? state_.config.isolation_timeout : Duration());
}

LinkGraph FailureDetector::make_link_graph() const {
  LinkGraph graph{.nodes = {}, .links = cross_check_.list_links()};
  if (graph.links.empty() && std::ranges::none_of(exclusions_ | std::views::values, &Exclusion::is_active)) return {};
  for (const auto& [id, member] : state_.members) {
    if (member.liveness != Liveness::kUp || graph.nodes.contains(id.node_id)) continue;
    const NodeEntry& node = state_.nodes.at(id.node_id);
    const Exclusion* exclusion = find_value(exclusions_, id.node_id);
    const bool was_excluded = exclusion != nullptr && exclusion->is_active;
    graph.nodes[id.node_id] = {
        .is_target = node.is_target(),
        .failure_domain = node.failure_domain,
        .is_usable = !member.is_departing && (!node.is_target() || count_writable_zones(node).zone_count > 0),
        .lacks_coordinator = member.lacks_coordinator,
        .was_excluded = was_excluded,
        .is_held = was_excluded && (!cross_check_.has_results(id.node_id) ||
                                    state_.uptime - exclusion->fault_time < exclusion->hold_duration)};
  }
  for (const auto& [range_id, range] : state_.ranges) {
    if (GraphNode* owner = find_value(graph.nodes, range.get_owner_id().node_id)) owner->owns_ranges = true;
  }
  std::erase_if(graph.links, [&](const GraphLink& link) {
    return !graph.nodes.contains(link.first_id) || !graph.nodes.contains(link.second_id);
  });
  return graph;
}

void FailureDetector::update_exclusions() {
  std::erase_if(exclusions_, [&](const auto& entry) {
    const auto& [node_id, exclusion] = entry;
    const NodeEntry* node = find_value(state_.nodes, node_id);
    return node == nullptr || node->record.boot_id() != exclusion.boot_id ||
           (!exclusion.is_active && state_.uptime - exclusion.fault_time > kExclusionMemory);
  });
  const LinkGraph graph = make_link_graph();
  const auto [excluded_ids, faulty_ids] = select_exclusions(graph);
  for (const auto& [node_id, node] : graph.nodes) {
    const bool is_excluded = excluded_ids.contains(node_id);
    if (!is_excluded && !node.was_excluded) continue;
    const pb::NodeRecord& record = state_.nodes.at(node_id).record;
    const auto [entry, is_first] = exclusions_.try_emplace(node_id, record.boot_id());
    Exclusion& exclusion = entry->second;
    if (faulty_ids.contains(node_id)) exclusion.fault_time = state_.uptime;
    exclusion.is_active = is_excluded;
    for (Member* member : state_.list_members(node_id)) {
      if (!std::exchange(member->is_excluded, is_excluded)) revoke_incarnation(*member);
    }
    if (!is_excluded) log_info("node={} is no longer excluded", record.name());
    if (node.was_excluded) continue;
    ZS_PROBE("controller.node_excluded");
    log_warning("node={} is excluded, because its links to other nodes fail", record.name());
    if (!is_first)
      exclusion.hold_duration = std::clamp(2 * exclusion.hold_duration, kMinHoldDuration, kMaxHoldDuration);
  }
}

void FailureDetector::update_gateway_lists() {
  down_gateway_ids_.clear();
  relay_addresses_.clear();
  for (const auto& [id, member] : state_.members) {
    if (member.role != pb::NODE_ROLE_GATEWAY) continue;
    if (id.thread_index == 0) down_gateway_ids_.insert(id.node_id);
    if (member.liveness != Liveness::kDown) down_gateway_ids_.erase(id.node_id);
    if (state_.is_responsive(member) && !member.is_excluded && !member.is_departing)
      relay_addresses_.push_back(member.address);
  }
  // Load balancers must be left with a gateway.
  if (relay_addresses_.empty()) down_gateway_ids_.clear();
}

void FailureDetector::fill_response(const Member& member, pb::HeartbeatResponse& response) const {
  for (std::string& address : cross_check_.list_unpolled_addresses(member))
    response.add_suspect_addresses(std::move(address));
  response.set_is_isolated(member.is_excluded && member.role == pb::NODE_ROLE_GATEWAY);
  if (member.role != pb::NODE_ROLE_TARGET) return;
  // A gateway that is down but still runs gets no reply, and learns of its state from the targets.
  response.mutable_down_gateway_ids()->Add(down_gateway_ids_.begin(), down_gateway_ids_.end());
  for (const std::string& address : reported_links_.get_missed_target_addresses())
    response.add_suspect_addresses(address);
  if (!relay_addresses_.empty())
    response.set_relay_address(relay_addresses_[member.id.node_id % relay_addresses_.size()]);
}

void FailureDetector::add_problems(pb::ClusterStatus& status) const {
  std::set<std::string> unheard_names;
  std::set<std::string> gateway_names;
  for (const auto& [id, member] : state_.members) {
    const std::string& name = state_.nodes.at(id.node_id).record.name();
    if (is_running_unheard(member) && !state_.is_responsive(member) && !state_.is_congested) unheard_names.insert(name);
    if (member.lacks_coordinator && member.liveness == Liveness::kUp) gateway_names.insert(name);
  }
  add_link_problem(status, "controller_unreachable",
                   fmt::format("controller {} does not hear nodes that others reach", state_.config.name),
                   unheard_names);
  add_link_problem(status, "etcd_unreachable", "gateways cannot reach etcd, and get no ranges", gateway_names);
  add_link_problem(status, "peer_unreachable", "links between running nodes fail",
                   reported_links_.describe_links(state_));
}

void FailureDetector::probe_overdue_members() {
  std::vector<Member*> members;
  for (auto& [id, member] : state_.members) {
    if (state_.is_overdue(member) && !member.is_probing && state_.uptime >= member.next_probe_time) {
      members.push_back(&member);
    }
  }
  std::ranges::sort(members, {}, [](const Member* member) {
    return std::tuple(member->liveness == Liveness::kDown, member->next_probe_time, member->id);
  });
  if (state_.is_congested && !members.empty()) members.resize(1);
  for (Member* member : members) start_limited_probe(*member, kReportedGatewayTokenCount);
}

void FailureDetector::start_limited_probe(Member& member, int reserved_count) {
  if (member.is_probing || state_.uptime < member.next_probe_time ||
      refill_time_ >= state_.uptime + (kMaxProbeTokenCount - reserved_count) * kProbeTokenInterval)
    return;
  refill_time_ = std::max(refill_time_, state_.uptime) + kProbeTokenInterval;
  start_probe(member, /*requests_heartbeat=*/true);
}

void FailureDetector::start_probe(Member& member, bool requests_heartbeat) {
  if (std::exchange(member.is_probing, true)) return;
  member.next_probe_time = state_.uptime + kTickInterval;
  if (member.liveness == Liveness::kDown) {
    member.next_probe_time +=
        std::chrono::round<Duration>(kDownMemberProbeInterval * state_.get_interval_factor(member.role));
  }
  pb::ProbeNodeRequest request;
  if (requests_heartbeat) request.set_controller_address(state_.environment.transport.get_address());
  request.set_term(state_.term);
  scope_.spawn(probe_member(member.id, member.boot_id, member.address, std::move(request)));
}

Task<> FailureDetector::probe_member(MemberId id, uint64_t boot_id, std::string address, pb::ProbeNodeRequest request) {
  RpcTransport& transport = state_.environment.transport;
  const Duration start_time = state_.uptime;
  auto reply = co_await call_rpc(transport, address, kProbeNode, request, kProbeTimeout);
  // If the process has exited, a second connection is refused.
  if (has_error(reply, ErrorCode::kConnectionLost)) {
    reply = co_await call_rpc(transport, address, kProbeNode, request, kProbeTimeout);
  }
  Member* member = find_value(state_.members, id);
  if (member == nullptr || member->boot_id != boot_id) co_return;
  member->is_probing = false;
  member->failed_probe_time = reply ? std::nullopt : std::optional(start_time);
  member->is_mounting = reply ? !reply->message.calls_controller() : has_error(reply, ErrorCode::kUnavailable);
  // On a congested or failed link, a connection also fails by its timeout.
  const bool is_reached_target = member->role == pb::NODE_ROLE_TARGET && is_running_unheard(*member);
  const bool is_conclusive = !is_reached_target && (state_.is_congested ? member->is_reported : hears_most_nodes_);
  if (has_error(reply, ErrorCode::kUnreachable) && is_conclusive) {
    ZS_PROBE("controller.connection_refused");
    if (member->liveness == Liveness::kDown) co_return;
    // The process has exited, so its other threads must not receive the ranges.
    for (Member* thread : state_.list_members(id.node_id))
      set_liveness(*thread, Liveness::kDown, reply.error().message);
  } else if (reply && reply->message.boot_id() != boot_id) {
    set_liveness(*member, Liveness::kDown, "another process has its address");
  } else if (reply && !state_.is_overdue(*member)) {
    set_liveness(*member, Liveness::kUp, "it sends heartbeats and answers probes");
  }
}

// Owners then reject the mutations that the gateway thread has received so far.
void FailureDetector::revoke_incarnation(const Member& member) {
  if (member.incarnation == 0) return;
  pb::MapEntry entry;
  entry.mutable_revoked_incarnation()->set_member_id((uint64_t{member.id.node_id} << 32) | member.id.thread_index);
  entry.mutable_revoked_incarnation()->set_incarnation(member.incarnation);
  state_.map.publish_entry(std::move(entry));
}

void FailureDetector::set_liveness(Member& member, Liveness liveness, std::string_view reason) {
  if (std::exchange(member.liveness, liveness) == liveness) return;
  if (liveness == Liveness::kDown) revoke_incarnation(member);
  if (liveness == Liveness::kUp) member.next_probe_time = state_.uptime;
  log_info("node={} thread_index={} is {}: {}", state_.nodes.at(member.id.node_id).record.name(),
           member.id.thread_index, liveness == Liveness::kUp ? "up" : "down", reason);
  publish_target(state_, member.id.node_id);
  state_.assignment_needed.notify_all();
}

}  // namespace zonestore
