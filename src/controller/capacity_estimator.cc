#include "controller/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/log.h"
#include "base/probe.h"
#include "controller/load_model.h"

namespace zonestore {
namespace {

constexpr double kSampleWeight = 0.2;
constexpr int kMaxDelayRatio = 3;
constexpr Duration kMaxDelayExcess = 50ms;
constexpr Duration kMinBusyLinkDelay = 20ms;  // See journal/overload-after-a-restart.md.
constexpr Duration kMaxStall = 500ms;         // A longer one is due to failed targets, and shows no capacity.
// A thread with a processor of its own serves several times this load.
constexpr double kMinBusyLoad = 1000;
constexpr double kBackloggedLoadFraction = 0.01;
constexpr double kUsableCapacityFraction = 0.85;
// A saturated thread gets so much less than its capacity that its backlog ends in this time, but at least half.
constexpr Duration kDrainTime = 1s;
constexpr double kMinLoadShare = 0.02;
// Only more load shows whether a thread has recovered, so the estimate grows. It doubles in the time for which the
// thread has been slow, within these bounds.
constexpr Duration kMinDoublingTime = 1min;
constexpr Duration kMaxDoublingTime = 5min;
// If delayed threads have this much of a gateway's load, the limit is one that all its threads share.
constexpr double kSharedLimitLoadFraction = 2.0 / 3;

struct ThreadSample {
  Member* member = nullptr;
  double load = 0;
  bool has_ranges = false;
  bool is_changing = false;  // Its load is not yet measured, and its queue predates the change.
  bool is_stalled = false;   // Its queue waits for targets or zones, as another owner's would.
};

// Heartbeats wait in the same queues as requests, whether the processor or the link is the limit. A write needs two
// round trips.
Duration get_delay(const Member& member) {
  const Duration heartbeat_delay = 2 * static_cast<int64_t>(member.round_trip_us + member.lateness_us) * 1us;
  // The queue of a thread whose processor and link are both free waits for targets, as that of another owner would.
  const bool waits_for_targets = member.has_spare_cpu && heartbeat_delay < kMinBusyLinkDelay;
  return heartbeat_delay + (waits_for_targets ? 0s : member.queue_delay);
}

// Returns the samples in the order of their members' ids.
std::vector<ThreadSample> sample_threads(ClusterState& state) {
  std::vector<ThreadSample> threads;
  for (auto& [id, member] : state.members) {
    if (can_own_ranges(state, member)) threads.push_back({&member});
  }
  for (const auto& [range_id, range] : state.ranges) {
    const auto thread = std::ranges::lower_bound(threads, range.get_owner_id(), {},
                                                 [](const ThreadSample& sample) { return sample.member->id; });
    if (thread == threads.end() || thread->member != state.find_owner(range)) continue;
    thread->load += range.meter.get_load();
    thread->has_ranges = true;
    thread->is_changing |=
        range.is_changing || range.meter.get_measured_time() < state.config.balancer.min_measurement_time;
    thread->is_stalled |=
        !state.is_serving(range) || range.report.stalled_ms() * 1ms > kMaxStall || range.report.awaits_zones();
  }
  return threads;
}

// Returns the mean load of the owners that have their full share, or of all owners if none has.
double compute_full_load(std::span<const ThreadSample> threads) {
  for (const double min_share : {1, 0}) {
    double total_load = 0;
    double owner_count = 0;
    for (const ThreadSample& thread : threads) {
      if (!thread.has_ranges || thread.member->capacity.load_share < min_share) continue;
      total_load += thread.load;
      ++owner_count;
    }
    if (owner_count > 0) return total_load / owner_count;
  }
  return 0;
}

// Returns whether the thread has been delayed for long enough.
bool track_delay(const ThreadSample& thread, Duration max_delay, Duration elapsed, const BalancerConfig& config) {
  const Member& member = *thread.member;
  // A backlog shows demand that the load does not include.
  const double min_load = config.min_thread_load * (member.queue_delay > 0s ? kBackloggedLoadFraction : 1);
  const bool is_delayed = get_delay(member) > max_delay && !thread.is_stalled && thread.load > min_load;
  Duration& duration = thread.member->capacity.delayed_duration;
  duration = std::clamp(duration + (is_delayed ? elapsed : -elapsed), Duration(), config.saturation_duration);
  if (thread.is_changing) duration = {};
  return duration == config.saturation_duration;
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
  member.has_spare_cpu = report.has_spare_cpu();
  member.queue_delay = report.queue_delay_us() * 1us;
}

void estimate_capacities(ClusterState& state, Duration elapsed) {
  const BalancerConfig& config = state.config.balancer;
  const std::vector<ThreadSample> threads = sample_threads(state);
  if (threads.empty()) return;
  std::vector<Duration> delays;
  delays.reserve(threads.size());
  for (const ThreadSample& thread : threads) delays.push_back(get_delay(*thread.member));
  const auto median = delays.begin() + ((std::ssize(delays) - 1) / 2);
  std::ranges::nth_element(delays, median);
  const Duration max_delay = (kMaxDelayRatio * *median) + kMaxDelayExcess;
  const double full_load = std::max(compute_full_load(threads), 1.0);
  // More load than the others' explains a saturation, and would saturate the next owner too.
  const double busy_load = std::max(kMinBusyLoad, config.saturated_overload_ratio * full_load);

  struct GatewaySample {
    double thread_count = 0;
    double load = 0;
    double delayed_load = 0;
    bool is_saturated = false;
    Duration delay{};
  };
  std::map<uint32_t, GatewaySample> gateways;
  for (const ThreadSample& thread : threads) {
    GatewaySample& gateway = gateways[thread.member->id.node_id];
    ++gateway.thread_count;
    gateway.load += thread.load;
    thread.member->capacity.is_saturated = track_delay(thread, max_delay, elapsed, config);
    if (thread.member->capacity.delayed_duration == 0s || thread.load > busy_load) continue;
    gateway.delayed_load += thread.load;
    gateway.is_saturated |= thread.member->capacity.is_saturated;
    gateway.delay = std::max(gateway.delay, get_delay(*thread.member));
  }

  for (const ThreadSample& thread : threads) {
    ThreadCapacity& capacity = thread.member->capacity;
    const GatewaySample& gateway = gateways.at(thread.member->id.node_id);
    const bool has_shared_limit =
        gateway.is_saturated && gateway.delayed_load > kSharedLimitLoadFraction * gateway.load;
    const bool was_unlimited = capacity.load_share == 1;
    capacity.is_saturated |= has_shared_limit && !thread.is_changing;
    if (!capacity.is_saturated) {
      capacity.load *= std::exp2(to_seconds(elapsed) / to_seconds(std::max(capacity.doubling_time, kMinDoublingTime)));
      if (capacity.delayed_duration == 0s && !thread.is_changing) capacity.load = std::max(capacity.load, thread.load);
      capacity.load_share = std::clamp(kUsableCapacityFraction * capacity.load / full_load, kMinLoadShare, 1.0);
      continue;
    }
    if (was_unlimited) capacity.limit_time = state.uptime;
    capacity.doubling_time = std::min(state.uptime - capacity.limit_time, kMaxDoublingTime);
    capacity.load =
        std::max(has_shared_limit ? gateway.load / gateway.thread_count : thread.load, kMinLoadShare * full_load);
    const Duration delay = std::min(has_shared_limit ? gateway.delay : get_delay(*thread.member), kDrainTime);
    const double fraction = std::min(kUsableCapacityFraction, to_seconds(kDrainTime) / to_seconds(kDrainTime + delay));
    capacity.load_share =
        capacity.load > busy_load ? 1 : std::clamp(fraction * capacity.load / full_load, kMinLoadShare, 1.0);
    if (!was_unlimited || capacity.load_share == 1) continue;
    ZS_PROBE("controller.thread_saturated");
    log_info("address={} is saturated at load={:.0f}, with queue_delay_ms={} and delay_ms={}: load_share={:.2f}",
             thread.member->address, thread.load, thread.member->queue_delay / 1ms, get_delay(*thread.member) / 1ms,
             capacity.load_share);
  }
}

}  // namespace zonestore
