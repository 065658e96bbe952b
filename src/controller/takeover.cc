#include "controller/takeover.h"

#include <algorithm>
#include <ranges>

namespace zonestore {
namespace {

constexpr size_t kMaxSuspectCount = 4;
constexpr size_t kSampledTargetCount = 2;  // Of different failure domains, so at most one shares the controller's host.
constexpr Duration kRotationInterval = 5s;
// A small cluster sends too few heartbeats to exceed these limits, so its lossy controller is still replaced.
constexpr Duration kMaxPromptRoundTrip = 100ms;
constexpr int kToleratedLateRequestsPerTick = 2;
constexpr int kOverloadRequestCount = 50;
constexpr Duration kTestDuration = 1s;
// After a pause of a node, the active controller needs two renewals to withdraw its report.
constexpr int kRequiredRenewalCount = 3;
// The next controller may fare no better, for example with a slow etcd. The required count therefore doubles with each
// consecutive term that is shorter than kStableTermDuration.
constexpr Duration kStableTermDuration = 1min;
constexpr int kMaxDoublings = 5;
constexpr Duration kMissedLinkLifetime = 5min;  // The node may have been removed since.

bool is_healthy(const pb::LinkReport& link) { return link.probe_count() > 0 && link.failure_count() == 0; }

}  // namespace

void LinkSampler::record_heartbeat(const pb::HeartbeatRequest& request) {
  record_request(request.round_trip_us() == 0 || request.round_trip_us() * 1us > kMaxPromptRoundTrip);
}

void LinkSampler::record_request(bool is_late) {
  late_request_count_ = std::clamp(late_request_count_ + (is_late ? 1 : -1), 0, 2 * kOverloadRequestCount);
}

std::vector<std::string> LinkSampler::sample_addresses(ClusterState& state, const LinkMonitor& links) {
  late_request_count_ = std::max(late_request_count_ - kToleratedLateRequestsPerTick, 0);
  if (late_request_count_ > kOverloadRequestCount) return {};
  std::vector<std::string> addresses;
  std::map<uint32_t, const Member*> suspects;
  std::set<std::string_view> domains;
  bool has_gateway = false;
  for (auto& [id, member] : state.members) {
    if (member.has_failed_call && is_healthy(links.get_report(member.address))) member.has_failed_call = false;
    // Its links fail anyway. If it shares this controller's host, the link to it would count against every standby.
    if (member.is_excluded && member.liveness == Liveness::kUp) continue;
    if (member.has_failed_call || member.liveness != Liveness::kUp || state.is_overdue(member)) {
      suspects.try_emplace(id.node_id, &member);
    } else if (member.role == pb::NODE_ROLE_GATEWAY
                   ? !std::exchange(has_gateway, true)
                   : domains.size() < kSampledTargetCount &&
                         domains.insert(state.nodes.at(id.node_id).failure_domain).second) {
      addresses.push_back(member.address);
    }
  }
  // Members that are not yet down are first. The order within both groups changes at kRotationInterval.
  const auto multiplier = static_cast<uint32_t>(((2 * (state.uptime / kRotationInterval)) + 1) * 0x9e3779b1);
  std::vector<std::tuple<bool, uint32_t, std::string_view>> order;
  for (const auto& [node_id, member] : suspects)
    order.emplace_back(member->liveness == Liveness::kDown, node_id * multiplier, member->address);
  std::ranges::sort(order);
  for (const auto& entry : order | std::views::take(kMaxSuspectCount))
    addresses.emplace_back(std::get<std::string_view>(entry));
  return addresses;
}

void Takeover::store_links(pb::LeaderRecord& record, std::vector<std::string> addresses, bool is_load_overdue) {
  record_term(record.term());
  renewal_time_ = runtime_.get_time();
  pb::ControllerLinks links;
  links.set_term(record.term());
  if (!addresses.empty()) addresses.emplace_back(kCoordinatorAddress);
  for (std::string& address : addresses) {
    links_.test_link(address);
    const bool has_failed = is_failing(links_.get_report(address));
    (has_failed ? links.mutable_failed_addresses() : links.mutable_working_addresses())->Add(std::move(address));
  }
  if (is_load_overdue) links.add_failed_addresses(kCoordinatorAddress);
  missed_addresses_ = {links.failed_addresses().begin(), links.failed_addresses().end()};
  record.clear_links();
  if (!missed_addresses_.empty()) *record.mutable_links() = std::move(links);
}

bool Takeover::is_better_connected(const pb::LeaderRecord& leader) {
  record_term(leader.term());
  const auto test_link = [&](const std::string& address) {
    links_.test_link(address, kTestDuration);
    return is_healthy(links_.get_report(address));
  };
  const auto& failed_addresses = leader.links().failed_addresses();
  const auto gain = leader.links().term() == leader.term() ? std::ranges::count_if(failed_addresses, test_link) : 0;
  advantage_count_ = gain > 0 ? advantage_count_ + 1 : 0;
  if (gain == 0) return false;
  if (runtime_.get_time() > renewal_time_ + kMissedLinkLifetime) missed_addresses_.clear();
  std::set<std::string> other_addresses = missed_addresses_;
  other_addresses.insert(leader.links().working_addresses().begin(), leader.links().working_addresses().end());
  for (const std::string& address : failed_addresses) other_addresses.erase(address);
  return gain > std::ranges::count_if(other_addresses, std::not_fn(test_link)) &&
         advantage_count_ >= kRequiredRenewalCount << std::min(short_term_count_, kMaxDoublings);
}

void Takeover::record_term(uint64_t term) {
  const bool is_short = term_ != 0 && runtime_.get_time() < term_start_time_ + kStableTermDuration;
  if (!is_short) short_term_count_ = 0;
  if (std::exchange(term_, term) == term) return;
  if (is_short) ++short_term_count_;
  term_start_time_ = runtime_.get_time();
  advantage_count_ = 0;
}

}  // namespace zonestore
