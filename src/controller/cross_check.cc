#include "controller/cross_check.h"

#include <algorithm>
#include <ranges>

#include "cluster/link_monitor.h"
#include "protocol/controller_methods.h"

namespace zonestore {
namespace {

constexpr size_t kGatewayWitnessCount = 5;
constexpr size_t kTargetWitnessCount = 3;
constexpr size_t kWitnessesPerSilentNode = 2;
constexpr size_t kMaxSuspectGatewayCount = 8;
constexpr size_t kMaxSuspectTargetCount = 24;
constexpr size_t kMaxProbedSilentCount = kMaxOverdueNodeCount;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kReportLifetime = 1s;  // Also the timeout of a poll.
// A link must still fail this long after its first report. A brief pause has then ended, and the other links of both
// ends have results.
constexpr Duration kConfirmationTime = 500ms;
constexpr Duration kMinTestDuration = 1200ms;
constexpr Duration kLossMemory = 3s;
constexpr Duration kTurnDuration = 3s;
constexpr Duration kTurnMemory = 10s;
// A suspect has confirmed results before its turn ends.
static_assert(kPollInterval < kConfirmationTime && kConfirmationTime < kMinTestDuration &&
              kMinTestDuration + kConfirmationTime < kTurnDuration);

}  // namespace

void CrossCheck::check_suspects() {
  const std::map<uint32_t, Suspect> suspects = find_suspects();
  has_suspects_ = !suspects.empty();
  select_silent_nodes();
  std::erase_if(participants_, [&](const auto& entry) {
    const auto& [node_id, participant] = entry;
    const Member* member = find_value(state_.members, participant.id);
    const bool is_needed =
        suspects.contains(node_id) || (participant.is_witness && (has_suspects_ || !silent_nodes_.empty()));
    return !is_needed || member == nullptr || member->boot_id != participant.boot_id || !state_.is_responsive(*member);
  });
  if (has_suspects_ || !silent_nodes_.empty()) select_witnesses(suspects);
  std::erase_if(check_times_, [&](const auto& entry) { return state_.uptime - entry.second > kTurnMemory; });
  select_suspects(suspects, pb::NODE_ROLE_GATEWAY, kMaxSuspectGatewayCount);
  select_suspects(suspects, pb::NODE_ROLE_TARGET, kMaxSuspectTargetCount);
  std::erase_if(links_, [&](const auto& entry) {
    return !participants_.contains(entry.first.first) || !participants_.contains(entry.first.second) ||
           state_.uptime - entry.second.report_time > kReportLifetime;
  });
  for (auto& [node_id, participant] : participants_) {
    if (state_.uptime < participant.next_poll_time) continue;
    // The uptime advances in ticks of slightly different lengths.
    participant.next_poll_time = state_.uptime + kPollInterval - kTickInterval / 2;
    if (PeerIds peer_ids = list_peers(participant); !peer_ids.empty())
      scope_.spawn(poll_participant(participant.id, state_.members.at(participant.id).address, std::move(peer_ids)));
  }
}

std::map<uint32_t, CrossCheck::Suspect> CrossCheck::find_suspects() const {
  std::map<uint32_t, Suspect> suspects;
  for (const auto& [node_ids, link] : reported_.get_links()) {
    const Member& reporter = state_.members.at(link.reporter_id);
    const Member& peer = state_.members.at(link.peer_id);
    if (reporter.role == pb::NODE_ROLE_TARGET) continue;  // Calls between targets are relayed instead.
    for (const MemberId id : {peer.id, reporter.id})
      suspects.try_emplace(id.node_id, id).first->second.link_count += reporter.is_excluded || peer.is_excluded ? 0 : 1;
  }
  for (const auto& [id, member] : state_.members) {
    if (member.is_excluded && state_.is_responsive(member)) suspects.try_emplace(id.node_id, id);
  }
  return suspects;
}

void CrossCheck::select_silent_nodes() {
  std::map<uint32_t, const Member*> members;  // The one of each node that has been silent for the longest time.
  for (const auto& [id, member] : state_.members) {
    if (member.liveness == Liveness::kDown || !state_.is_overdue(member)) continue;
    const Member*& oldest = members.try_emplace(id.node_id, &member).first->second;
    if (member.heartbeat_time < oldest->heartbeat_time) oldest = &member;
  }
  std::erase_if(silent_nodes_, [&](const auto& entry) { return !members.contains(entry.first); });
  std::vector<std::tuple<bool, std::optional<Duration>, uint32_t>> order;
  for (const auto& [node_id, member] : members) {
    SilentNode& node = silent_nodes_[node_id];
    node.address = member->address;
    node.boot_id = member->boot_id;
    node.is_probed = false;
    order.emplace_back(member->reporter_count == 0, std::max(node.answer_time, node.failure_time), node_id);
  }
  std::ranges::sort(order);
  for (const auto& entry : order | std::views::take(kMaxProbedSilentCount))
    silent_nodes_.at(std::get<uint32_t>(entry)).is_probed = true;
}

// A witness stays one until it is excluded or unresponsive. Suspects are the last choice.
void CrossCheck::select_witnesses(const std::map<uint32_t, Suspect>& suspects) {
  size_t gateway_count = 0;
  std::set<std::string_view> domains;
  const auto try_add_witness = [&](const Member& member) {
    if (member.is_excluded || !state_.is_responsive(member)) return false;
    if (member.role == pb::NODE_ROLE_GATEWAY) return gateway_count++ < kGatewayWitnessCount;
    return domains.size() < kTargetWitnessCount &&
           domains.insert(state_.nodes.at(member.id.node_id).failure_domain).second;
  };
  for (auto& [node_id, participant] : participants_)
    participant.is_witness = participant.is_witness && try_add_witness(state_.members.at(participant.id));
  for (const bool accepts_suspect : {false, true}) {
    for (const auto& [id, member] : state_.members) {
      if (gateway_count >= kGatewayWitnessCount && domains.size() == kTargetWitnessCount) return;
      const Participant* participant = find_value(participants_, id.node_id);
      const Suspect* suspect = find_value(suspects, id.node_id);
      if ((participant != nullptr && participant->is_witness) ||
          (suspect != nullptr && (!accepts_suspect || suspect->id != id)))
        continue;
      if (try_add_witness(member)) add_participant(id).is_witness = true;
    }
  }
}

void CrossCheck::select_suspects(const std::map<uint32_t, Suspect>& suspects, pb::NodeRole role, size_t max_count) {
  // Those within their turn are first, then those that have waited longest, then those with the most failed links.
  std::vector<std::tuple<bool, Duration, int64_t, MemberId>> order;
  for (const auto& [node_id, suspect] : suspects) {
    const Participant* participant = find_value(participants_, node_id);
    if (state_.members.at(suspect.id).role != role || (participant != nullptr && participant->is_witness)) continue;
    const bool has_turn = participant != nullptr && state_.uptime - participant->start_time < kTurnDuration;
    const Duration* check_time = find_value(check_times_, node_id);
    order.emplace_back(!has_turn, check_time == nullptr ? Duration() : *check_time,
                       -static_cast<int64_t>(suspect.link_count), suspect.id);
  }
  std::ranges::sort(order);
  for (size_t index = 0; index < order.size(); ++index) {
    const MemberId id = std::get<MemberId>(order[index]);
    if (index < max_count) {
      add_participant(id);
      check_times_[id.node_id] = state_.uptime;
    } else {
      participants_.erase(id.node_id);
    }
  }
}

CrossCheck::Participant& CrossCheck::add_participant(MemberId id) {
  return participants_.try_emplace(id.node_id, id, state_.members.at(id).boot_id, state_.uptime).first->second;
}

CrossCheck::PeerIds CrossCheck::list_peers(const Participant& participant) const {
  const auto is_gateway = [&](const Participant& other) {
    const Member* member = find_value(state_.members, other.id);
    return member != nullptr && member->role == pb::NODE_ROLE_GATEWAY;
  };
  const uint32_t node_id = participant.id.node_id;
  PeerIds peer_ids;
  // Only gateways know whether a target is of use. Targets probe the silent nodes while no gateway can.
  std::vector<uint32_t> witness_ids;
  for (const bool needs_gateway : {true, false}) {
    for (const auto& [other_id, other] : participants_) {
      if (other.is_witness && is_gateway(other) == needs_gateway) witness_ids.push_back(other_id);
    }
    if (!witness_ids.empty()) break;
  }
  if (const auto witness = std::ranges::find(witness_ids, node_id); witness != witness_ids.end()) {
    for (const auto& [silent_id, node] : silent_nodes_) {
      const size_t rank = (silent_id + (witness - witness_ids.begin())) % witness_ids.size();
      if (node.is_probed && silent_id != node_id && rank < kWitnessesPerSilentNode) peer_ids[node.address] = silent_id;
    }
  }
  if (!has_suspects_ || !is_gateway(participant)) return peer_ids;
  for (const auto& [peer_id, peer] : participants_) {
    const Member* member = find_value(state_.members, peer.id);
    if (member != nullptr && peer_id != node_id &&
        (participant.is_witness || peer.is_witness || reported_.get_links().contains({node_id, peer_id})))
      peer_ids[member->address] = peer_id;
  }
  return peer_ids;
}

std::vector<std::string> CrossCheck::list_unpolled_addresses(const Member& member) const {
  const Participant* participant = find_value(participants_, member.id.node_id);
  if (participant == nullptr || participant->answers_polls || participant->id != member.id) return {};
  std::vector<std::string> addresses;
  for (const auto& [address, peer_id] : list_peers(*participant)) addresses.push_back(address);
  return addresses;
}

Task<> CrossCheck::poll_participant(MemberId id, std::string address, PeerIds peer_ids) {
  pb::TestLinksRequest request;
  for (const auto& [peer_address, peer_id] : peer_ids) request.add_addresses(peer_address);
  const auto reply = co_await call_rpc(state_.environment.transport, address, kTestLinks, request, kReportLifetime);
  Participant* participant = find_value(participants_, id.node_id);
  const Member* member = find_value(state_.members, id);
  if (participant == nullptr || member == nullptr) co_return;
  if (reply) {
    for (const pb::LinkReport& report : reply->message.links()) {
      if (const uint32_t* peer_id = find_value(peer_ids, report.address())) record_report(id.node_id, *peer_id, report);
    }
  } else if (has_error(reply, ErrorCode::kNotImplemented)) {
    participant->answers_polls = false;
    for (const auto& [peer_address, peer_id] : peer_ids) {
      pb::LinkReport report;
      report.set_is_failed(std::ranges::count(member->unresponsive_addresses, peer_address) > 0);
      report.set_probe_count(1);
      report.set_failure_count(report.is_failed() ? 1 : 0);
      record_report(id.node_id, peer_id, report);
    }
  }
}

void CrossCheck::record_report(uint32_t node_id, uint32_t peer_id, const pb::LinkReport& report) {
  if (report.probe_count() == 0) return;
  if (SilentNode* node = find_value(silent_nodes_, peer_id)) {
    const bool is_other_boot = report.peer_boot_id() != 0 && report.peer_boot_id() != node->boot_id;
    if (report.has_answered() && report.address() == node->address && !is_other_boot) node->answer_time = state_.uptime;
    if (is_failing(report) || is_other_boot) node->failure_time = state_.uptime;
    // The probes of one stuck thread say nothing about the links of its process.
    const Participant* peer = find_value(participants_, peer_id);
    const Member* member = peer == nullptr ? nullptr : find_value(state_.members, peer->id);
    if (member == nullptr || (report.address() == node->address && member->address != node->address)) return;
  }
  Link& link = links_[{node_id, peer_id}];
  if (!report.is_failed()) link = {.loss_time = link.loss_time};
  if (report.failure_count() > 0) link.loss_time = state_.uptime;
  link.report = report;
  link.report_time = state_.uptime;
  if (!is_failing(report)) return;
  if (!link.failure_time) link.failure_time = state_.uptime;
  link.is_confirmed |= state_.uptime - *link.failure_time >= kConfirmationTime;
}

CrossCheck::Verdict CrossCheck::get_verdict(uint32_t node_id) const {
  const SilentNode* node = find_value(silent_nodes_, node_id);
  if (node == nullptr || (!node->answer_time && !node->failure_time)) return Verdict::kUnknown;
  // One witness suffices, and each of them reports within two poll intervals.
  const bool is_reached = node->answer_time && *node->answer_time + 2 * kPollInterval > node->failure_time;
  return is_reached ? Verdict::kReached : Verdict::kFailed;
}

std::vector<GraphLink> CrossCheck::list_links() const {
  std::map<ReportedLinks::NodePair, GraphLink> merged;  // Of both directions.
  for (const auto& [node_ids, link] : links_) {
    const auto [first_id, second_id] = std::minmax(node_ids.first, node_ids.second);
    GraphLink& edge = merged.try_emplace({first_id, second_id}, first_id, second_id).first->second;
    edge.loss = std::max(edge.loss, static_cast<double>(link.report.failure_count()) / link.report.probe_count());
    edge.is_failed |= link.is_confirmed;
    edge.had_loss |= link.loss_time && state_.uptime - *link.loss_time < kLossMemory;
  }
  std::vector<GraphLink> links;
  std::ranges::copy(merged | std::views::values, std::back_inserter(links));
  return links;
}

bool CrossCheck::has_results(uint32_t node_id) const {
  const Participant* participant = find_value(participants_, node_id);
  if (participant == nullptr || state_.uptime - participant->start_time < kMinTestDuration) return false;
  return std::ranges::none_of(links_, [&](const auto& entry) {
    const auto& [node_ids, link] = entry;
    return (node_ids.first == node_id || node_ids.second == node_id) && is_failing(link.report) && !link.is_confirmed;
  });
}

}  // namespace zonestore
