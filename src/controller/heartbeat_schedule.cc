#include "controller/heartbeat_schedule.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"

namespace zonestore {

void update_heartbeat_interval(ClusterState& state) {
  constexpr Duration kCongestionDuration = 10s;
  constexpr double kCongestedIntervalFactor = 2;
  if (const size_t overdue_count = state.count_overdue_nodes(); overdue_count > kMaxOverdueNodeCount) {
    if (!state.is_congested) log_warning("node_count={} are overdue; peers must confirm each failure", overdue_count);
    state.congestion_end_time = state.uptime + kCongestionDuration;
  }
  state.is_congested = state.uptime < state.congestion_end_time;
  double base_rate = 0;
  for (const auto& [id, member] : state.members) base_rate += 1 / to_seconds(state.get_base_interval(member.role));
  if (state.is_congested) base_rate *= kCongestedIntervalFactor;
  state.heartbeat_interval_factor = std::max(1.0, base_rate / state.config.max_heartbeat_rate);
}

Duration compute_staggered_extension(const ClusterState& state, const Member& member) {
  constexpr int kExtensionPerPhaseStep = 8;
  const Duration extension = state.get_interval_extension(member.role);
  const Duration interval = state.get_base_interval(member.role) + extension;
  const double thread_count = state.nodes.at(member.id.node_id).record.addresses_size();
  const double phase = std::ldexp(member.id.node_id, -32) + (member.id.thread_index / thread_count);
  const Duration now = state.environment.runtime.get_time().time_since_epoch();
  const double phase_error = std::remainder((to_seconds(now) / to_seconds(interval)) - phase, 1);
  const Duration max_step = extension / kExtensionPerPhaseStep;
  return extension - std::clamp(std::chrono::round<Duration>(interval * phase_error), -max_step, max_step);
}

}  // namespace zonestore
