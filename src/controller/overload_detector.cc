#include "controller/overload_detector.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"

namespace zonestore {
namespace {

constexpr double kSevereOverloadRatio = 2;
// A load that is averaged over a few seconds of Poisson arrivals has a standard deviation of half its square root.
constexpr double kNoiseFactor = 1.5;

// After an abrupt change of the load, the moving averages of the ranges that lost it are too high for this long.
constexpr Duration kSettlingTime = 4s;
constexpr int kSpareCapacityDurationFactor = 3;
constexpr double kUndelayedRoundCount = 3;
constexpr double kMaxRecentRoundCount = 11;
constexpr Duration kRoundLifetime = 5min;

constexpr double kPenaltyStep = 0.25;
constexpr double kMaxPenalty = 0.75;
constexpr Duration kPenaltyStepLifetime = 10min;

// Load counts only the requests that reach an owner, so it hides the demand that waits in other gateways. This returns
// the owners for which over a tenth of the threads have such a backlog, or none if a quarter of all owners do.
std::set<std::string> find_backlogged_addresses(const ClusterState& state, const LoadModel& model) {
  const size_t thread_count = model.get_threads().size();
  std::map<std::string_view, size_t> report_counts;
  std::set<std::string> addresses;
  for (const auto& [id, usage] : model.get_threads()) {
    for (const std::string& address : state.members.at(id).backlogged_addresses) {
      if (10 * ++report_counts[address] > thread_count) addresses.insert(address);
    }
  }
  if (4 * addresses.size() > thread_count) addresses.clear();
  return addresses;
}

}  // namespace

bool OverloadDetector::detect_owner_change() {
  const size_t owner_count =
      std::ranges::count_if(state_.members, [&](const auto& entry) { return can_own_ranges(state_, entry.second); });
  if (std::exchange(owner_count_, owner_count) == owner_count) return false;
  recent_round_count_ = 0;
  return true;
}

std::vector<Overload> OverloadDetector::find_overloads(const LoadModel& model) {
  const Duration elapsed = std::min(state_.uptime - std::exchange(update_time_, state_.uptime), 2 * config_.interval);
  recent_round_count_ = std::max(0.0, recent_round_count_ - (to_seconds(elapsed) / to_seconds(kRoundLifetime)));
  std::erase_if(threads_, [&](const auto& entry) { return !state_.members.contains(entry.first); });

  std::set<MemberId> growing_threads;
  for (const auto& [range_id, range] : state_.ranges) {
    if (range.meter.has_ascending_keys()) growing_threads.insert(range.get_owner_id());
  }
  std::vector<Overload> overloads;
  for (const auto& [id, usage] : model.get_threads()) {
    const std::optional<Overload::Cause> cause = classify_thread(model, id, elapsed);
    const bool has_spare_capacity = state_.members.at(id).utilization == pb::THREAD_UTILIZATION_LOW;
    if (cause != Overload::Cause::kSevere && growing_threads.contains(id) && is_overloaded(model, id)) {
      overloads.push_back({id, Overload::Cause::kAscendingKeys, has_spare_capacity});
    } else if (cause) {
      overloads.push_back({id, *cause, has_spare_capacity && cause != Overload::Cause::kSaturation});
    }
  }
  std::ranges::sort(overloads, std::greater(),
                    [&](const Overload& overload) { return model.get_threads().at(overload.thread).load; });
  if (state_.uptime >= settled_time_) update_penalties(model, elapsed);
  return overloads;
}

bool OverloadDetector::is_overloaded(const LoadModel& model, MemberId thread) const {
  const double mean = model.get_mean().load;
  return model.get_threads().at(thread).load >
         std::max({config_.min_thread_load, config_.overload_ratio * mean, mean + (kNoiseFactor * std::sqrt(mean))});
}

void OverloadDetector::record_round(const std::set<Overload::Cause>& causes) {
  if (causes.contains(Overload::Cause::kSevere)) {
    recent_round_count_ = 0;
    settled_time_ = state_.uptime + kSettlingTime;
  } else if (causes.contains(Overload::Cause::kPersistent)) {
    recent_round_count_ = std::min(recent_round_count_ + 1, kMaxRecentRoundCount);
  }
}

std::optional<Overload::Cause> OverloadDetector::classify_thread(const LoadModel& model, MemberId id,
                                                                 Duration elapsed) {
  ThreadState& thread = threads_[id];
  if (!is_overloaded(model, id)) {
    thread.overload_duration = {};
    thread.evidence_seconds = std::max(0.0, thread.evidence_seconds - to_seconds(elapsed));
    return std::nullopt;
  }
  const double ratio = model.get_threads().at(id).load / model.get_mean().load;
  thread.overload_duration += elapsed;
  thread.evidence_seconds += to_seconds(elapsed) * std::pow((ratio - 1) / (config_.overload_ratio - 1), 2);
  if (ratio >= kSevereOverloadRatio) return Overload::Cause::kSevere;
  if (state_.uptime < settled_time_) return std::nullopt;
  if (thread.has_new_penalty) return Overload::Cause::kSaturation;
  const double required_seconds =
      to_seconds(config_.overload_duration) * std::exp2(recent_round_count_ - kUndelayedRoundCount);
  const int duration_factor =
      state_.members.at(id).utilization == pb::THREAD_UTILIZATION_LOW ? kSpareCapacityDurationFactor : 1;
  if (thread.overload_duration < duration_factor * config_.overload_duration ||
      thread.evidence_seconds < required_seconds)
    return std::nullopt;
  return Overload::Cause::kPersistent;
}

void OverloadDetector::update_penalties(const LoadModel& model, Duration elapsed) {
  double common_penalty = kMaxPenalty;  // It changes no thread's share.
  for (const auto& [id, usage] : model.get_threads()) {
    common_penalty = std::min(common_penalty, state_.members.at(id).load_penalty);
  }
  const std::set<std::string> backlogged_addresses = find_backlogged_addresses(state_, model);
  for (const auto& [id, usage] : model.get_threads()) {
    Member& member = state_.members.at(id);
    ThreadState& thread = threads_[id];
    member.load_penalty = std::max(0.0, member.load_penalty - common_penalty -
                                            (kPenaltyStep * to_seconds(elapsed) / to_seconds(kPenaltyStepLifetime)));
    // Saturation shows a lower capacity only once the thread has no more than its share of the load.
    const bool is_saturated = usage.load > config_.min_thread_load && !is_overloaded(model, id) &&
                              (member.is_slow || backlogged_addresses.contains(member.address));
    thread.saturation_duration = is_saturated ? thread.saturation_duration + elapsed : Duration();
    if (thread.saturation_duration < config_.overload_duration || member.load_penalty + kPenaltyStep > kMaxPenalty)
      continue;
    member.load_penalty += kPenaltyStep;
    thread = {.has_new_penalty = true};
    log_info("address={} is saturated, with heartbeat_delay_us={:.0f}: load_penalty={:.2f}", member.address,
             member.get_delay_us(), member.load_penalty);
  }
}

}  // namespace zonestore
