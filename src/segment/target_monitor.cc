#include "segment/target_monitor.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>
#include <vector>

#include "base/probe.h"
#include "segment/placement.h"

namespace zonestore {
namespace {

constexpr Duration kFirstProbeDelay = 20ms;
constexpr size_t kMaxEagerlyReportedCount = 8;
constexpr Duration kMaxProbeDelay = 250ms;
constexpr Duration kMaxExpectedProbeLatency = 20ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMinSilenceTimeout = 150ms;
constexpr Duration kMaxSilenceTimeout = 2s;
constexpr int kSilenceTimeoutFactor = 10;
constexpr Duration kLatencyComparisonInterval = 50ms;
constexpr Duration kMinHedgeDelay = 25ms;
constexpr Duration kMaxHedgeDelay = 1s;
// A thread thus has fewer than two false suspicions per second, until the delay is at its maximum. Each moves data to
// other triples, which adds to the load that caused it. See journal/load-aware-choices.md.
constexpr Duration kFalseSuspicionDecayTime = 10s;
constexpr double kFalseSuspicionsPerDoubling = 2;
constexpr double kToleratedFalseSuspicionCount = 4;  // A fault causes a few, and must not delay its own failover.
constexpr double kMaxFalseSuspicionCount = 16;
constexpr size_t kMaxSpaceRequestCount = 16;
constexpr size_t kMaxSmallClusterTargetCount = 32;
// Bounds a thread's mean request rate at any target count. The cluster map supplies the counts that are not recent.
constexpr Duration kMinSpaceRequestInterval = 8ms;

// An allocation of no replicas changes nothing and returns the target's space.
pb::AllocateZoneRequest make_probe_request(uint32_t target_id) {
  pb::AllocateZoneRequest request;
  request.set_target_id(target_id);
  return request;
}

}  // namespace

void TargetMonitor::suspect_target(uint32_t target_id) {
  if (std::exchange(states_[target_id].is_suspected, true)) return;
  ZS_PROBE("target_monitor.target_suspected");
  ++suspected_count_;
  scope_.spawn(probe_target(target_id));
}

double TargetMonitor::get_false_suspicion_count() const {
  return false_suspicion_count_ *
         std::exp(-to_seconds(runtime_.get_time() - false_suspicion_time_) / to_seconds(kFalseSuspicionDecayTime));
}

Duration TargetMonitor::get_hedge_delay() const {
  const double excess_count = std::max(0.0, get_false_suspicion_count() - kToleratedFalseSuspicionCount);
  const double factor = std::exp2(excess_count / kFalseSuspicionsPerDoubling);
  return std::min(std::max(4 * mean_round_trip_, std::chrono::duration_cast<Duration>(factor * kMinHedgeDelay)),
                  kMaxHedgeDelay);
}

bool TargetMonitor::is_suspected(uint32_t target_id) const {
  const TargetInfo* target = view_.find_target(target_id);
  if (target == nullptr || !target->is_up) return true;
  const auto state = states_.find(target_id);
  return state != states_.end() && state->second.is_suspected;
}

TimePoint TargetMonitor::get_last_reply_time(uint32_t target_id) const {
  const auto state = states_.find(target_id);
  return state == states_.end() ? TimePoint() : state->second.reply_time;
}

void TargetMonitor::request_reply_since(uint32_t target_id, TimePoint time) {
  TargetState& state = states_[target_id];
  if (is_suspected(target_id) || std::max(state.reply_time, state.space_request_time) >= time) return;
  state.space_request_time = runtime_.get_time();
  notify_target(target_id, kAllocateZone, make_probe_request(target_id));
}

bool TargetMonitor::has_unanswered_probe(uint32_t target_id) const {
  const auto entry = states_.find(target_id);
  if (entry == states_.end()) return false;
  const TargetState& state = entry->second;
  return state.reply_time < state.space_request_time &&
         runtime_.get_time() - state.space_request_time >= kMaxExpectedProbeLatency;
}

void TargetMonitor::detect_silent_targets() {
  if (view_.get_targets().size() > kMaxSmallClusterTargetCount) return;
  scope_.spawn([this]() -> Task<> {
    const TimePoint start_time = runtime_.get_time();
    const auto keys = std::views::keys(view_.get_targets());
    std::vector target_ids(keys.begin(), keys.end());
    for (const uint32_t target_id : target_ids) request_reply_since(target_id, start_time);
    co_await runtime_.sleep_for(kMaxExpectedProbeLatency);
    co_await runtime_.yield();  // If this thread was the slow one, the replies are already in its sockets.
    const size_t reply_count =
        std::erase_if(target_ids, [&](uint32_t id) { return get_last_reply_time(id) >= start_time; });
    if (reply_count <= target_ids.size()) co_return;  // The cause is more likely this gateway's link.
    for (const uint32_t target_id : target_ids) suspect_target(target_id);
  });
}

void TargetMonitor::record_space(uint32_t target_id, const pb::TargetSpace& space) {
  TargetState& state = states_[target_id];
  state.space_time = runtime_.get_time();
  state.space = space;
  if (space.write_latency_ms() * 1ms < kSlowWriteLatency) {
    state.is_slow = false;
  } else if (runtime_.get_time() >= state.next_comparison_time) {
    state.next_comparison_time = runtime_.get_time() + kLatencyComparisonInterval;
    state.is_slow = has_faster_alternatives(target_id, space.write_latency_ms());
    if (!state.is_slow) return;
    ZS_PROBE("target_monitor.target_slow");
    suspect_target(target_id);
  }
}

bool TargetMonitor::is_slow(uint32_t target_id) const {
  const auto state = states_.find(target_id);
  return state != states_.end() && state->second.is_slow;
}

bool TargetMonitor::is_slow(const pb::Replica& replica) const {
  const auto entry = states_.find(replica.target_id());
  if (entry == states_.end()) return false;
  return entry->second.is_slow || (std::ranges::count(entry->second.space.slow_drive_ids(), replica.drive_id()) > 0 &&
                                   find_recent_space(replica.target_id()) != nullptr);
}

bool TargetMonitor::has_faster_alternatives(uint32_t target_id, uint32_t latency_ms) const {
  std::set<std::string_view> domains;
  size_t faster_count = 0;
  size_t writable_count = 0;
  for (const auto& [other_id, other] : view_.get_targets()) {
    if (!is_writable(other)) continue;
    ++writable_count;
    if (other_id == target_id || is_suspected(other_id)) continue;
    const pb::TargetSpace* space = find_recent_space(other_id);
    if (space != nullptr && space->write_latency_ms() > latency_ms / kSlowLatencyRatio) continue;
    ++faster_count;
    if (get_free_zone_count(other) > zones_.get_zone_floor(other, pb::ZONE_CLASS_LOG))
      domains.insert(other.failure_domain);
  }
  return 2 * faster_count > writable_count && domains.size() >= kReplicaCount;
}

const pb::TargetSpace* TargetMonitor::find_recent_space(uint32_t target_id) const {
  constexpr Duration kMaxSpaceAge = 3s;
  const auto entry = states_.find(target_id);
  if (entry == states_.end()) return nullptr;
  const TargetState& state = entry->second;
  return state.space_time && runtime_.get_time() - *state.space_time < kMaxSpaceAge ? &state.space : nullptr;
}

Duration TargetMonitor::get_write_latency(uint32_t target_id) const {
  const pb::TargetSpace* space = find_recent_space(target_id);
  return space == nullptr ? 0ms : space->write_latency_ms() * 1ms;
}

uint32_t TargetMonitor::get_free_zone_count(const TargetInfo& target) const {
  const pb::TargetSpace* space = find_recent_space(target.target_id);
  return space == nullptr ? target.free_zone_count : std::min(space->free_zone_count(), target.total_zone_count);
}

void TargetMonitor::refresh_space(Duration max_age) {
  max_age = std::max(max_age, kMinSpaceRequestInterval * std::ssize(view_.get_targets()));
  const TimePoint now = runtime_.get_time();
  std::vector<std::pair<TimePoint, uint32_t>> outdated;
  for (const auto& [target_id, target] : view_.get_targets()) {
    const TargetState& state = states_[target_id];
    const TimePoint time = std::max(state.space_request_time, state.space_time.value_or(TimePoint()));
    if (target.is_up && !state.is_suspected && now - time > max_age) outdated.emplace_back(time, target_id);
  }
  std::ranges::sort(outdated);
  for (const auto& [time, target_id] : outdated | std::views::take(kMaxSpaceRequestCount)) {
    states_[target_id].space_request_time = now;
    notify_target(target_id, kAllocateZone, make_probe_request(target_id));
  }
}

Result<void> TargetMonitor::check_responsiveness(const pb::Replica& replica, TimePoint start_time) {
  const uint32_t target_id = replica.target_id();
  if (is_slow(replica) && runtime_.get_time() - start_time >= kMinSilenceTimeout) {
    return make_error(ErrorCode::kTimeout, "drive_id={:016x} of target_id={} is slow", replica.drive_id(), target_id);
  }
  const Duration silence = runtime_.get_time() - std::max(start_time, get_last_reply_time(target_id));
  // A cluster that is slow everywhere must not cancel, and then repeat, its copies.
  const Duration timeout =
      std::clamp(kSilenceTimeoutFactor * mean_supervised_duration_, kMinSilenceTimeout, kMaxSilenceTimeout);
  if (silence >= timeout && is_suspected(target_id)) {
    record_supervised_duration(kMinSilenceTimeout);
    return make_error(ErrorCode::kTimeout, "target_id={} has sent no reply for {}s", target_id, to_seconds(silence));
  }
  if (silence >= kSupervisionInterval) request_reply_since(target_id, runtime_.get_time() - silence + 1ns);
  if (silence >= timeout - kSupervisionInterval) suspect_target(target_id);
  return {};
}

Result<void> TargetMonitor::check_urgent_call(uint32_t target_id, TimePoint start_time) {
  const TimePoint probe_time = std::max(start_time, get_last_reply_time(target_id)) + kUrgentSupervisionInterval;
  if (runtime_.get_time() < probe_time) return {};
  request_reply_since(target_id, probe_time);
  if (runtime_.get_time() < probe_time + kMaxExpectedProbeLatency) return {};
  if (!is_suspected(target_id) && !has_unanswered_probe(target_id)) return {};
  suspect_target(target_id);
  return make_error(ErrorCode::kTimeout, "target_id={} has not answered a probe", target_id);
}

void TargetMonitor::send_request(RpcCall& call, uint32_t target_id, const CallOptions& options, RpcMessage&& request) {
  if (const TargetInfo* target = view_.find_target(target_id)) {
    transport_.start_call(call, target->address, options, std::move(request));
    return;
  }
  view_.request_refresh();
  unsent_calls_.send_reply(unsent_calls_.add_call(call, /*address=*/"", options),
                           make_error(ErrorCode::kUnreachable, "target_id={} is not in the cluster map", target_id));
}

void TargetMonitor::record_outcome(uint32_t target_id, const Result<RpcMessage>& reply) {
  if (has_error(reply, ErrorCode::kUnreachable) || has_error(reply, ErrorCode::kConnectionLost) ||
      has_error(reply, ErrorCode::kTimeout)) {
    suspect_target(target_id);
  } else if (!has_error(reply, ErrorCode::kOverloaded)) {
    TargetState& state = states_[target_id];
    state.reply_time = runtime_.get_time();
    if (!has_error(reply, ErrorCode::kNoSpace)) return;
    state.space_time = state.reply_time;
    state.space.set_free_zone_count(reply.error().detail);
  }
}

Task<> TargetMonitor::probe_target(uint32_t target_id) {
  for (Duration delay = kFirstProbeDelay;; delay = std::min(2 * delay, kMaxProbeDelay)) {
    co_await runtime_.sleep_for(delay);
    // While the view has the target down, is_suspected() is true without probes.
    const TargetInfo* target = view_.find_target(target_id);
    if (target == nullptr || !target->is_up) break;
    const std::string address = target->address;
    const TimePoint start_time = runtime_.get_time();
    // A lossy link passes this small request too. But if many targets are late, large probes would add to an overload.
    if (suspected_count_ <= kMaxEagerlyReportedCount) view_.report_unresponsive_peer(address);
    const auto reply = co_await call_target(target_id, kAllocateZone, make_probe_request(target_id), kProbeTimeout);
    if (reply && !is_slow(target_id)) {
      if (delay == kFirstProbeDelay) {
        false_suspicion_count_ = std::min(get_false_suspicion_count() + 1, kMaxFalseSuspicionCount);
        false_suspicion_time_ = runtime_.get_time();
      }
      break;
    }
    if (get_last_reply_time(target_id) < start_time) view_.report_unresponsive_peer(address);
  }
  --suspected_count_;
  states_[target_id].is_suspected = false;
  states_[target_id].is_slow = false;
}

}  // namespace zonestore
