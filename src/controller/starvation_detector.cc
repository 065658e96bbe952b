#include "controller/starvation_detector.h"

#include <algorithm>
#include <cmath>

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
constexpr double kSampleWeight = 0.2;
constexpr double kSlowDelayRatio = 3;
constexpr double kSlowDelayExcessUs = 5000;

void mark_slow_threads(ClusterState& state) {
  std::vector<double> delays_us;
  for (const auto& [id, member] : state.members) {
    if (member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_excluded &&
        !member.is_starved)
      delays_us.push_back(member.get_delay_us());
  }
  if (delays_us.empty()) return;
  const auto median = delays_us.begin() + ((std::ssize(delays_us) - 1) / 2);
  std::ranges::nth_element(delays_us, median);
  for (auto& [id, member] : state.members)
    member.is_slow = member.get_delay_us() > (kSlowDelayRatio * *median) + kSlowDelayExcessUs;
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

void record_thread_delay(const ClusterState& state, Member& member, const pb::HeartbeatRequest& request) {
  // A thread that runs only in bursts may have short round trips.
  const TimePoint now = state.environment.runtime.get_time();
  const Duration lateness =
      std::clamp(now - member.heartbeat_due_time.value_or(now), Duration(), state.config.gateway_failure_timeout);
  // A single pause is no evidence of that, and would dominate the mean for seconds.
  const Duration repeated_lateness = std::min(lateness, std::exchange(member.last_lateness, lateness));
  member.lateness_us = std::lerp(member.lateness_us, static_cast<double>(repeated_lateness / 1us), kSampleWeight);
  member.heartbeat_due_time = now + state.get_base_interval(member.role) + member.interval_extension;
  if (const double round_trip_us = request.round_trip_us(); round_trip_us > 0) {
    if (member.round_trip_us == 0) member.round_trip_us = round_trip_us;
    member.round_trip_us *= std::pow(round_trip_us / member.round_trip_us, kSampleWeight);
  }
  if (!request.has_report()) return;
  const pb::NodeReport& report = request.report();
  member.utilization = report.utilization();
  member.late_owner_addresses.assign(report.late_owner_addresses().begin(), report.late_owner_addresses().end());
}

void detect_starved_threads(ClusterState& state, Duration elapsed) {
  mark_slow_threads(state);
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
