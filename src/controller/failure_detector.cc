#include "controller/failure_detector.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "base/probe.h"
#include "controller/cluster_summary.h"
#include "controller/starvation_detector.h"
#include "controller/target_map.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kDownMemberProbeInterval = 2s;
constexpr Duration kProbeTokenInterval = 20ms;
constexpr int kMaxProbeTokenCount = 64;
constexpr size_t kMaxSuspectCount = 16;
constexpr int kExtensionPerPhaseStep = 8;
// Peers need this long to clear their suspicion of a member that was paused or restarted.
constexpr Duration kPeerSuspicionGracePeriod = 600ms;

// With more overdue nodes than this, the controller is congested for kCongestionDuration.
constexpr size_t kMaxOverdueNodeCount = 24;
constexpr Duration kCongestionDuration = 10s;
constexpr double kCongestedIntervalFactor = 2;
constexpr size_t kWitnessCount = 4;
constexpr size_t kRequiredReporterCount = 2;

constexpr double kSampleWeight = 0.2;
constexpr double kSlowDelayRatio = 3;
constexpr double kSlowDelayExcessUs = 5000;

bool is_voter(const Member& member) {
  return member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_partitioned &&
         !member.is_starved;
}

void mark_slow_threads(ClusterState& state) {
  std::vector<double> delays_us;
  for (const auto& [id, member] : state.members) {
    if (is_voter(member)) delays_us.push_back(member.get_delay_us());
  }
  if (delays_us.empty()) return;
  const auto median = delays_us.begin() + ((std::ssize(delays_us) - 1) / 2);
  std::ranges::nth_element(delays_us, median);
  for (auto& [id, member] : state.members)
    member.is_slow = member.get_delay_us() > (kSlowDelayRatio * *median) + kSlowDelayExcessUs;
}

void record_round_trip(Member& member, double round_trip_us) {
  if (round_trip_us == 0) return;
  if (member.round_trip_us == 0) member.round_trip_us = round_trip_us;
  member.round_trip_us *= std::pow(round_trip_us / member.round_trip_us, kSampleWeight);
}

}  // namespace

bool FailureDetector::ProbeBudget::try_consume(Duration uptime) {
  if (refill_time_ >= uptime + kMaxProbeTokenCount * kProbeTokenInterval) return false;
  refill_time_ = std::max(refill_time_, uptime) + kProbeTokenInterval;
  return true;
}

void FailureDetector::record_heartbeat(Member& member, const pb::HeartbeatRequest& request) {
  state_.member_ids[member.address] = member.id;
  if (state_.is_silent(member, member.interval_extension) || member.failed_probe_time > member.heartbeat_time) {
    member.resumption_time = state_.uptime;
  }
  member.heartbeat_time = state_.uptime;
  member.interval_extension = compute_staggered_extension(member);
  // A thread that runs only in bursts may have short round trips.
  const TimePoint now = state_.environment.runtime.get_time();
  const Duration lateness =
      std::clamp(now - member.heartbeat_due_time.value_or(now), Duration(), state_.config.gateway_failure_timeout);
  // A single pause is no evidence of that, and would dominate the mean for seconds.
  const Duration repeated_lateness = std::min(lateness, std::exchange(member.last_lateness, lateness));
  member.lateness_us = std::lerp(member.lateness_us, static_cast<double>(repeated_lateness / 1us), kSampleWeight);
  member.heartbeat_due_time = now + state_.get_base_interval(member.role) + member.interval_extension;
  member.reporter_count = 0;
  member.incarnation = request.incarnation();
  member.is_departing = request.is_departing();
  if (request.has_report()) {
    const pb::NodeReport& report = request.report();
    member.utilization = report.utilization();
    member.late_owner_addresses.assign(report.late_owner_addresses().begin(), report.late_owner_addresses().end());
  }
  record_round_trip(member, request.round_trip_us());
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
    if (!peer.peer_suspicion_time) peer.peer_suspicion_time = state_.uptime;
    ProbeBudget& budget = peer.role == pb::NODE_ROLE_GATEWAY ? suspected_gateway_budget_ : general_budget_;
    if (!peer.is_probing && state_.uptime >= peer.next_probe_time && budget.try_consume(state_.uptime)) {
      start_probe(peer, /*requests_heartbeat=*/true);
    }
  }
}

void FailureDetector::check_members(Duration elapsed) {
  isolation_time_ = hears_most_nodes() ? Duration() : isolation_time_ + elapsed;
  const bool is_silent =
      std::ranges::all_of(state_.members, [&](const auto& entry) { return state_.is_overdue(entry.second); });
  silence_time_ = is_silent ? silence_time_ + elapsed : Duration();
  update_heartbeat_interval();
  suspects_itself_ = isolation_time_ > Duration() && isolation_time_ - elapsed < get_isolation_timeout();
  count_reporters();
  probe_overdue_members();
  for (auto& [id, member] : state_.members) {
    // A gateway that this controller cannot call loses its ranges even if it runs.
    const bool is_running_target =
        member.role == pb::NODE_ROLE_TARGET && member.is_reached_by_standby && member.reporter_count == 0;
    if (member.liveness == Liveness::kDown) {
      if (!suspects_itself_ && !is_silent && !is_running_target) member.down_duration += elapsed;
    } else if (has_timed_out(member) && !is_running_target &&
               (state_.is_congested ? member.reporter_count >= kRequiredReporterCount : !suspects_itself_)) {
      ZS_PROBE("controller.heartbeat_timeout");
      set_liveness(member, Liveness::kDown, "its heartbeats stopped");
      // The other threads are overdue unless they were heard recently.
      for (Member* thread : state_.list_members(id.node_id)) thread->interval_extension = {};
    }
  }
  detect_partitioned_members();
  target_link_check_.check_targets(state_);
  isolation_detector_.check_gateways(state_, suspect_addresses_);
  mark_slow_threads(state_);
  detect_starved_threads(state_, elapsed);
}

// A congested controller has each overdue member probed by the nearest responsive nodes that precede it in id order.
std::vector<std::string> FailureDetector::list_suspect_addresses(const Member& witness) const {
  if (witness.id.thread_index != 0) return {};
  std::vector<std::string> addresses;
  auto entry = state_.members.find(witness.id);
  for (size_t nearer_count = 0;
       state_.is_congested && nearer_count < kWitnessCount && addresses.size() < kMaxSuspectCount;) {
    if (++entry == state_.members.end()) entry = state_.members.begin();
    const auto& [id, member] = *entry;
    if (id == witness.id) break;
    if (member.liveness == Liveness::kDown) continue;
    if (state_.is_overdue(member)) {
      addresses.push_back(member.address);
    } else if (id.thread_index == 0) {
      ++nearer_count;
    }
  }
  const bool is_gateway = witness.role == pb::NODE_ROLE_GATEWAY;
  std::ranges::copy(is_gateway ? suspect_addresses_ : target_link_check_.list_suspect_addresses(),
                    std::back_inserter(addresses));
  return addresses;
}

Duration FailureDetector::get_isolation_timeout() const {
  return state_.config.isolation_timeout + state_.get_interval_extension(pb::NODE_ROLE_TARGET);
}

void FailureDetector::update_heartbeat_interval() {
  if (const size_t overdue_count = state_.count_overdue_nodes(); overdue_count > kMaxOverdueNodeCount) {
    if (!state_.is_congested) log_warning("node_count={} are overdue; peers must confirm each failure", overdue_count);
    congestion_end_time_ = state_.uptime + kCongestionDuration;
  }
  state_.is_congested = state_.uptime < congestion_end_time_;
  double base_rate = 0;
  for (const auto& [id, member] : state_.members) base_rate += 1 / to_seconds(state_.get_base_interval(member.role));
  if (state_.is_congested) base_rate *= kCongestedIntervalFactor;
  state_.heartbeat_interval_factor = std::max(1.0, base_rate / state_.config.max_heartbeat_rate);
}

// Moves each member's heartbeats toward its own phase, so that those of a gateway's threads are evenly spaced. One of
// them is then overdue soon after the process ends, however long the interval is. The mean rate does not change.
Duration FailureDetector::compute_staggered_extension(const Member& member) const {
  const Duration extension = state_.get_interval_extension(member.role);
  const Duration interval = state_.get_base_interval(member.role) + extension;
  const double thread_count = state_.nodes.at(member.id.node_id).record.addresses_size();
  const double phase = std::ldexp(member.id.node_id, -32) + (member.id.thread_index / thread_count);
  const Duration now = state_.environment.runtime.get_time().time_since_epoch();
  const double phase_error = std::remainder((to_seconds(now) / to_seconds(interval)) - phase, 1);
  const Duration max_step = extension / kExtensionPerPhaseStep;
  return extension - std::clamp(std::chrono::round<Duration>(interval * phase_error), -max_step, max_step);
}

void FailureDetector::count_reporters() {
  std::map<MemberId, std::set<uint32_t>> reporters;
  for (const auto& [id, member] : state_.members) {
    if (member.liveness != Liveness::kUp) continue;
    for (const std::string& address : member.unresponsive_addresses) {
      const Member* peer = state_.find_member(address);
      if (peer == nullptr) continue;
      std::set<uint32_t>& node_ids = reporters[peer->id];
      if (id.node_id != peer->id.node_id && member.heartbeat_time > peer->heartbeat_time) node_ids.insert(id.node_id);
    }
  }
  for (auto& [id, member] : state_.members) {
    const std::set<uint32_t>* node_ids = find_value(reporters, id);
    member.reporter_count = node_ids == nullptr ? 0 : node_ids->size();
    if (node_ids == nullptr) member.peer_suspicion_time.reset();
  }
}

bool FailureDetector::has_timed_out(const Member& member) const {
  Duration timeout = member.role == pb::NODE_ROLE_TARGET ? state_.config.target_failure_timeout
                                                         : state_.config.gateway_failure_timeout;
  const bool has_failed_probes = member.reporter_count > 0 && member.failed_probe_time > member.heartbeat_time;
  if (!has_failed_probes)
    timeout += 2 * std::max(member.interval_extension, state_.get_interval_extension(member.role));
  return state_.uptime - member.heartbeat_time.value_or(Duration()) >= timeout;
}

// Nodes that have been down for long, or that announced their departure, say nothing about this controller's network.
bool FailureDetector::hears_most_nodes() const {
  std::set<uint32_t> expected_nodes;
  std::set<uint32_t> responsive_nodes;
  for (const auto& [id, member] : state_.members) {
    if (member.is_departing || has_exceeded_grace_period(state_, member)) continue;
    expected_nodes.insert(id.node_id);
    if (!state_.is_overdue(member)) responsive_nodes.insert(id.node_id);
  }
  return 2 * responsive_nodes.size() >= expected_nodes.size();
}

// Returns the gateways that miss etcd, more targets than may fail, or too many to write, unless all gateways do. Their
// own network is the likelier cause, and following their votes would disable the nodes that can serve.
std::set<uint32_t> FailureDetector::find_isolated_gateways() const {
  std::map<std::string_view, size_t> domain_sizes;
  std::map<uint32_t, std::map<std::string_view, std::set<uint32_t>>> missed_targets;  // By gateway and domain.
  std::set<uint32_t> isolated_ids;
  const auto is_heard_target = [&](const Member* member) {
    return member != nullptr && member->role == pb::NODE_ROLE_TARGET && member->liveness == Liveness::kUp &&
           !state_.is_overdue(*member);
  };
  for (const auto& [id, member] : state_.members) {
    if (is_heard_target(&member)) ++domain_sizes[state_.nodes.at(id.node_id).failure_domain];
    if (member.role != pb::NODE_ROLE_GATEWAY || member.liveness != Liveness::kUp) continue;
    if (member.lacks_coordinator) isolated_ids.insert(id.node_id);
    auto& domains = missed_targets[id.node_id];
    for (const std::string& address : member.unresponsive_addresses) {
      if (const Member* peer = state_.find_member(address); is_heard_target(peer))
        domains[state_.nodes.at(peer->id.node_id).failure_domain].insert(peer->id.node_id);
    }
  }
  for (const auto& [node_id, domains] : missed_targets) {
    const size_t lost_count = std::ranges::count_if(
        domains, [&](const auto& domain) { return domain.second.size() == domain_sizes.at(domain.first); });
    const bool cannot_write = lost_count > 0 && domain_sizes.size() - lost_count < kRequiredFailureDomainCount;
    if (cannot_write || domains.size() >= kRequiredFailureDomainCount) isolated_ids.insert(node_id);
  }
  if (isolated_ids.size() == missed_targets.size()) isolated_ids.clear();
  return isolated_ids;
}

// Each gateway process has one vote, and none about its own threads. An isolated one is still asked to probe the
// members that it reports, or its suspicions would expire and its vote would return.
void FailureDetector::detect_partitioned_members() {
  const std::set<uint32_t> isolated_ids = find_isolated_gateways();
  std::set<uint32_t> partitioned_ids;
  for (const auto& [id, member] : state_.members) {
    if (member.is_partitioned) partitioned_ids.insert(id.node_id);
  }
  std::set<uint32_t> voters;
  std::map<MemberId, std::set<uint32_t>> votes;
  for (const auto& [id, member] : state_.members) {
    const bool is_isolated = isolated_ids.contains(id.node_id) && member.liveness == Liveness::kUp;
    if ((!is_voter(member) || partitioned_ids.contains(id.node_id)) && !is_isolated) continue;
    if (!is_isolated) voters.insert(id.node_id);
    for (const std::string& address : member.unresponsive_addresses) {
      const Member* peer = state_.find_member(address);
      if (peer != nullptr && peer->id.node_id != id.node_id) votes[peer->id].insert(id.node_id);
    }
  }
  suspect_addresses_.clear();
  const Duration grace_period = kPeerSuspicionGracePeriod + state_.get_interval_extension(pb::NODE_ROLE_GATEWAY);
  for (auto& [id, member] : state_.members) {
    const std::set<uint32_t>* reporters = find_value(votes, id);
    if (reporters == nullptr || member.liveness != Liveness::kUp) {
      member.is_partitioned = false;
      continue;
    }
    if (state_.is_overdue(member)) continue;  // The failure timeout decides.
    if (!member.is_partitioned && state_.uptime - member.resumption_time < grace_period) continue;
    if (suspect_addresses_.size() < kMaxSuspectCount) suspect_addresses_.push_back(member.address);
    const size_t vote_count = std::ranges::count_if(*reporters, [&](uint32_t node) { return voters.contains(node); });
    const bool is_partitioned = 2 * vote_count > voters.size() - voters.count(id.node_id);
    if (is_partitioned && !member.is_partitioned) {
      ZS_PROBE("controller.member_partitioned");
      log_warning("address={} is unreachable from gateway_count={}", member.address, vote_count);
      revoke_incarnation(member);
      voters.erase(id.node_id);  // Of two gateways that suspect each other, one remains.
    }
    member.is_partitioned = is_partitioned;
  }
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
  for (Member* member : members) {
    if (general_budget_.try_consume(state_.uptime)) start_probe(*member, /*requests_heartbeat=*/true);
  }
}

void FailureDetector::start_probe(Member& member, bool requests_heartbeat) {
  if (std::exchange(member.is_probing, true)) return;
  member.next_probe_time = state_.uptime + kTickInterval;
  if (member.liveness == Liveness::kDown) {
    member.next_probe_time += std::chrono::round<Duration>(kDownMemberProbeInterval * state_.heartbeat_interval_factor);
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
  // On a congested link, a connection also fails by its timeout.
  const bool is_conclusive = state_.is_congested ? member->peer_suspicion_time.has_value() : !suspects_itself_;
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
  member.down_duration = {};
  if (liveness == Liveness::kDown) revoke_incarnation(member);
  if (liveness == Liveness::kUp) member.next_probe_time = state_.uptime;
  log_info("node={} thread_index={} is {}: {}", state_.nodes.at(member.id.node_id).record.name(),
           member.id.thread_index, liveness == Liveness::kUp ? "up" : "down", reason);
  state_.assignment_needed.notify_all();
}

}  // namespace zonestore
