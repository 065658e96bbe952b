#include "controller/starvation_detector.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "controller/load_model.h"
#include "controller/recovery_problems.h"

namespace zonestore {
namespace {

// An idle thread may only seem to have recovered, so the exclusion doubles when it repeats.
constexpr Duration kMinExclusionDuration = 30s;
constexpr Duration kMaxExclusionDuration = 16min;
// A thread with a processor of its own serves several times this load.
constexpr double kMinBusyLoad = 1000;
// Threads without spare capacity replace a starved one only if they are this many times as numerous.
constexpr size_t kBusyThreadsPerStarvedThread = 10;
constexpr Duration kPacketLossWindow = 5s;

// Marks a gateway's threads as slow if half of them have repeatedly had overdue heartbeats within kPacketLossWindow:
// retransmissions raise the mean delay only at times. Returns those gateways that also have a failed link to a peer.
std::set<uint32_t> mark_lossy_gateways(ClusterState& state) {
  std::map<uint32_t, int> late_thread_counts;
  for (auto& [id, member] : state.members) {
    auto& times = member.recent_resumption_times;
    if (times.front() != member.resumption_time) times = {member.resumption_time, times[0], times[1]};
    const Duration time = member.is_starved ? times.front() : times.back();
    if (member.role == pb::NODE_ROLE_GATEWAY && time > Duration() && state.uptime - time < kPacketLossWindow)
      ++late_thread_counts[id.node_id];
  }
  std::set<uint32_t> lossy_ids;
  for (const auto& [node_id, late_count] : late_thread_counts) {
    if (state.is_congested || 2 * late_count < state.nodes.at(node_id).record.addresses_size()) continue;
    for (Member* thread : state.list_members(node_id)) {
      thread->is_slow = true;
      if (thread->peer_suspicion_time || state.has_unreachable_target(*thread)) lossy_ids.insert(node_id);
    }
  }
  return lossy_ids;
}

// Only the balancer can relieve a busy thread: its range would saturate the next owner too.
bool is_busy(const ClusterState& state, const LoadModel& model, MemberId id) {
  const ResourceUsage* usage = find_value(model.get_threads(), id);
  return usage != nullptr &&
         usage->load > std::max(kMinBusyLoad, state.config.balancer.overload_ratio * model.get_mean().load);
}

void exclude_thread(ClusterState& state, Member& member) {
  ZS_PROBE("controller.thread_starved");
  if (state.uptime - member.starvation_time > 2 * kMaxExclusionDuration) member.exclusion_duration = {};
  member.exclusion_duration = std::clamp(2 * member.exclusion_duration, kMinExclusionDuration, kMaxExclusionDuration);
  member.starvation_time = state.uptime;
  member.starvation_evidence = {};
  member.is_starved = true;
  log_warning("node={} thread_index={} is starved, with heartbeat_delay_us={:.0f}, and gets no ranges for {} s",
              state.nodes.at(member.id.node_id).record.name(), member.id.thread_index, member.get_delay_us(),
              member.exclusion_duration / 1s);
}

}  // namespace

void detect_starved_threads(ClusterState& state, Duration elapsed) {
  const std::set<uint32_t> lossy_ids = mark_lossy_gateways(state);
  size_t available_count = 0;
  size_t spare_count = 0;
  std::set<std::string_view> late_addresses;
  for (const auto& [id, member] : state.members) {
    if (member.liveness != Liveness::kUp) continue;
    late_addresses.insert(member.late_owner_addresses.begin(), member.late_owner_addresses.end());
    if (!can_own_ranges(state, member) || member.lacks_coordinator || state.has_unreachable_target(member)) continue;
    ++available_count;
    if (!member.is_slow && member.utilization != pb::THREAD_UTILIZATION_HIGH) ++spare_count;
  }

  size_t starved_count = 0;
  std::vector<Member*> candidates;
  for (auto& [id, member] : state.members) {
    if (member.is_starved) {
      const Duration duration = member.is_slow ? kMaxExclusionDuration : member.exclusion_duration;
      member.is_starved = state.uptime - member.starvation_time < duration && starved_count < available_count;
      if (member.is_starved) ++starved_count;
    } else if (lossy_ids.contains(id.node_id)) {
      candidates.push_back(&member);
    } else if (member.is_slow && late_addresses.contains(member.address)) {
      member.starvation_evidence = std::min(member.starvation_evidence + elapsed, state.config.starvation_timeout);
      if (member.starvation_evidence == state.config.starvation_timeout) candidates.push_back(&member);
    } else {
      member.starvation_evidence = std::max(member.starvation_evidence - elapsed, Duration());
    }
  }

  // A thread that has recovered is a better owner than a starved one, and is a spare from the next tick on.
  if (!candidates.empty() && spare_count == 0) {
    for (auto& [id, member] : state.members) member.is_starved &= member.is_slow;
  }
  const size_t max_starved_count = std::max(spare_count, available_count / kBusyThreadsPerStarvedThread);
  if (candidates.empty() || starved_count >= max_starved_count || !can_commit_records(state)) return;
  const LoadModel model(state);
  for (Member* member : candidates) {
    if (is_busy(state, model, member->id)) continue;
    exclude_thread(state, *member);
    if (++starved_count == max_starved_count) return;
  }
}

}  // namespace zonestore
